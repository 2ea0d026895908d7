"""The reference pages against the program."""

import os
import re


def test_every_configuration_key_is_documented(cluster, source_directory):
    text = "".join((source_directory / "docs" / name).read_text() for name in ("configuration.md", "feeds.md"))
    for header in ("", "[network]", "[recovery]", "[failover]", "[feed]", "[metrics]", "[[hosts]]"):
        cluster.config_path.write_text(f'stream = "s"\n{header}\nunknown = 1\n')
        error = cluster.run_command("up", cluster.config_path, expected_status=os.EX_CONFIG).stderr
        for key in error.partition("unknown key; expected one of ")[2].strip().split(", "):
            assert key and re.search(rf"`\[*{key}\]*`", text), f"{header} {key}"


def test_documented_example_is_valid(cluster, source_directory):
    text = (source_directory / "docs" / "configuration.md").read_text()
    cluster.config_path.write_text(re.search(r"```toml\n(.*?)```", text, re.DOTALL)[1])
    assert cluster.run_command("top", "--config", cluster.config_path, "--host", "trade2", "--json").stdout[0] == "["


def test_every_alert_is_documented_and_tested(source_directory):
    alerts = set(re.findall(r"alert: (\w+)", (source_directory / "deploy/prometheus/alerts.yml").read_text()))
    for path, prefix in (("docs/runbook.md", "### "), ("tests/cli/alerts_test.yml", "")):
        assert set(re.findall(prefix + r"(Furlong[A-Z]\w+)", (source_directory / path).read_text())) == alerts
