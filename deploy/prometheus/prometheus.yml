# Scrapes the cluster of examples/cluster.toml:
#   prometheus --config.file=deploy/prometheus/prometheus.yml --web.listen-address=127.0.0.1:9090
# A host's publisher or receiver listens on metrics.base_port, and its recovery server on the next port.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: furlong
    static_configs:
      - targets: [127.0.0.1:14600, 127.0.0.1:14601, 127.0.0.2:14600, 127.0.0.2:14601, 127.0.0.3:14600]
