# Generate the targets beside this file, and again after each change of hosts; Prometheus notices the change:
#   furlong targets cluster.toml > targets.json
#   prometheus --config.file=prometheus.yml --web.listen-address=127.0.0.1:9090
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: furlong
    file_sd_configs:
      - files: [targets.json]
