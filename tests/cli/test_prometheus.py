"""Metrics and alert rules, against Prometheus's own server and promtool."""

import json
import re
import shutil
import socket
import subprocess
import urllib.parse

import pytest

from support.loopback_cluster import fetch_text, wait_for_output, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="the Debian package prometheus is not installed")


def start_prometheus(cluster, deploy_directory):
    """Starts it with the shipped configuration, and returns a function that evaluates a query."""
    text = (deploy_directory / "prometheus.yml").read_text().replace(": 5s", ": 250ms")
    (cluster.directory / "targets.json").write_text(cluster.run_command("targets", cluster.config_path).stdout)
    (cluster.directory / "prometheus.yml").write_text(text)
    shutil.copy(deploy_directory / "alerts.yml", cluster.directory)
    endpoint = f"127.0.0.1:{cluster.base_port + 9}"
    cluster.start_program(
        [
            "prometheus",
            f"--config.file={cluster.directory}/prometheus.yml",
            f"--storage.tsdb.path={cluster.directory}/tsdb",
            f"--web.listen-address={endpoint}",
        ]
    )

    def run_query(query):
        response = fetch_text(f"http://{endpoint}/api/v1/query?" + urllib.parse.urlencode({"query": query}))
        return json.loads(response)["data"]["result"] if response else []

    return run_query


def test_alert_rules(source_directory):
    subprocess.run(["promtool", "test", "rules", source_directory / "tests/cli/alerts_test.yml"], check=True)


def test_prometheus_scrapes_every_daemon_and_alerts_on_failover(cluster, source_directory):
    deploy_directory = source_directory / "deploy" / "prometheus"
    run_query = start_prometheus(cluster, deploy_directory)
    cluster.start_cluster()
    cluster.start_tail("gamma", "--interval", "1000s")
    _, standby_host = cluster.wait_for_standby()
    for query in (
        "sum(up) == 5",
        'furlong_reader_status{host="gamma", reader="furlong tail"} == 0',
        "histogram_quantile(0.5, rate(furlong_reader_latency_seconds_bucket[5s])) > 0",
        'furlong_host_requests_total{requesting_host="gamma"}',
        f'count_over_time(furlong_takeovers_total{{host="{standby_host}"}}[1m]) > 1',
        *set(re.findall(r"furlong_\w+", (deploy_directory / "alerts.yml").read_text()))
        - {"furlong_standby_not_ready"},  # It has a sample only during a fault; tests/incidents checks it.
    ):
        wait_until(lambda: run_query(query), f"Prometheus has a result for {query}")
    for target in (f"1:{cluster.base_port}", f"1:{cluster.base_port + 1}", f"3:{cluster.base_port}"):
        text = fetch_text(f"http://127.0.0.{target}/metrics")
        own_lines = "".join(line for line in text.splitlines(keepends=True) if "furlong_" in line)
        assert own_lines
        subprocess.run(["promtool", "check", "metrics"], input=own_lines, text=True, check=True)

    cluster.run_command("handover", cluster.config_path)
    alert_query = f'ALERTS{{alertname="FurlongFailover", alertstate="firing", host="{standby_host}"}}'
    wait_until(lambda: run_query(alert_query), "the failover alert fires")


def test_separate_exporter_reports_writer_in_another_process(cluster):
    url = f"http://127.0.0.1:{cluster.base_port}/metrics"
    sample = 'furlong_process_id{stream="demo",host="alpha",role="publisher"} '
    original_text = cluster.config_path.read_text()
    cluster.replace_feed_table("")
    cluster.start_command("up", cluster.config_path)
    wait_until(lambda: sample + "0\n" in fetch_text(url), "the exporter reports no publisher")
    publisher_config_path = cluster.directory / "publisher.toml"
    publisher_config_path.write_text(original_text + "[metrics]\nbase_port = 0\n")
    publisher = cluster.start_command("publisher", publisher_config_path, "--host", "alpha")
    wait_until(lambda: f"{sample}{publisher.pid}\n" in fetch_text(url), "the exporter reports the publisher")


def test_readers_with_one_name_in_one_process_have_separate_series(cluster):
    import furlong  # The sanitizer build has no Python module, and it also collects this file.

    cluster.start_cluster()
    options = {"directory": cluster.directory / "gamma", "name": '<b>"\n\x1b[2J'}
    with furlong.Subscriber("demo", **options) as first, furlong.Subscriber("demo", **options) as second:
        first.poll()
        second.poll()
        text = fetch_text(f"http://127.0.0.3:{cluster.base_port}/metrics")
    series = [line.rpartition(" ")[0] for line in text.splitlines() if line.startswith("furlong_")]
    assert len(series) == len(set(series))
    assert sum(name.startswith("furlong_reader_status{") for name in series) == 2
    assert r'reader="<b>\\\"\\n\\x1b[2J"' in text


def test_daemon_runs_while_metrics_port_is_in_use(cluster):
    with socket.create_server(("127.0.0.3", cluster.base_port)):
        daemon = cluster.start_daemon("receiver", "gamma")
        wait_for_output(daemon, "cannot serve metrics")
    wait_until(lambda: "furlong_readers" in fetch_text(f"http://127.0.0.3:{cluster.base_port}/metrics"), "it serves")


def test_targets_use_the_hosts_addresses(cluster):
    cluster.edit_config('address = "127.0.0.', 'address = "10.202.0.')
    assert "only on loopback" in cluster.run_command("targets", cluster.config_path, expected_status=78).stderr
    cluster.edit_config("[network]", '[metrics]\naddress = "0.0.0.0"\nbase_port = 9000\n[network]')
    expected_targets = [f"10.202.0.{suffix}" for suffix in ("1:9000", "1:9001", "2:9000", "2:9001", "3:9000")]
    assert json.loads(cluster.run_command("targets", cluster.config_path).stdout) == [{"targets": expected_targets}]


@pytest.mark.thread_sanitize
@pytest.mark.parametrize("last_status, expected_value", [("closed", 1), ("trading", 0)])
def test_silent_feed_gives_the_stale_reason_and_the_market_status(cluster, last_status, expected_value):
    rows = ["time_ns,symbol,kind,status", "1,IBM,status,closed", "2,AIG,status,closed", f"3,BAC,status,{last_status}"]
    (cluster.directory / "ticks.csv").write_text("\n".join(rows) + "\n")
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "file"\npath = "ticks.csv"')
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.start_daemon("recovery", "alpha")
    receiver = cluster.start_daemon("receiver", "gamma")
    cluster.start_tail("gamma")
    wait_until(lambda: (cluster.get_counter("gamma", "reader", "sequence") or 0) >= 6, "the reader has every row")
    publisher.kill()
    wait_until(lambda: cluster.get_counter("gamma", "reader", "reader_status") == 2, "the reader is blind")
    text = fetch_text(f"http://127.0.0.3:{cluster.base_port}/metrics")
    assert re.search(rf"^furlong_is_market_closed\S* {expected_value}$", text, re.MULTILINE)
    assert re.search(r'furlong_build_info{.*version="[\d.]+",wire_format="\d+",segment_format="\d+"} 1', text)
    assert re.search(r'furlong_reader_stale_reason{.*reason="publisher"} 1', text)
    assert float(re.search(r"furlong_stale_seconds_total{.*} (.*)", text)[1]) > 0.9
    receiver.kill()
    receiver.wait()
    report = cluster.run_command("top", "--config", cluster.config_path, "--once", "--interval", "10ms").stdout
    assert re.search("furlong tail .* no_writer", report)
