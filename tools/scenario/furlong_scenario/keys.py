"""Scenarios run with authentication, as deployments do."""

import hashlib
from pathlib import Path
from typing import Any

# Every machine of a run must make the same file, so this key is no secret. Set cluster.network.key_file for a real one.
SCENARIO_KEY = hashlib.sha256(b"scenario").hexdigest()


def add_key_file(config: dict[str, Any], directory: Path) -> dict[str, Any]:
    """Writes the key file in `directory`, unless the scenario has its own or turns authentication off."""
    network = config.get("network", {})
    if network.keys() & {"key_file", "authentication"}:
        return config
    key_path = directory.resolve() / "cluster.key"
    key_path.touch(mode=0o600)
    key_path.write_text(f"{SCENARIO_KEY}\n")
    return config | {"network": network | {"key_file": str(key_path)}}


def make_feeder_key_options(config: dict[str, Any]) -> list[str]:
    feed = config.get("feed", {})
    key_path = feed.get("key_file", config.get("network", {}).get("key_file"))
    return [f"--key-file={key_path}"] if key_path and feed.get("authentication") != "none" else []
