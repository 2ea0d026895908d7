"""A strategy that counts trades, and saves its totals together with its position.

Usage: counting_strategy.py DIRECTORY CHECKPOINT_PATH [RECORDING]
"""

import json
import os
import sys
from pathlib import Path

import furlong

SYMBOL_PREFIX = "SYM1"


def run_strategy(directory, checkpoint_path, recording=None):
    state = {"position": None, "trade_count": 0, "volume": 0, "notional": 0, "gaps": []}
    if checkpoint_path.exists():
        state = json.loads(checkpoint_path.read_text())
    start_after = state["position"] and (tuple(state["position"][0]), state["position"][1])
    subscriber = furlong.Subscriber("demo", prefixes=[SYMBOL_PREFIX], directory=directory, replay_until_lapped=True,
                                    start_after=start_after, recording=recording)
    has_snapshot = False
    while True:
        batch = subscriber.read_batch()
        assert has_snapshot or not (len(batch.updates) and batch.is_fresh())
        has_snapshot |= isinstance(batch.event, furlong.Snapshot)
        trades = batch.unmasked_updates[batch.unmasked_updates["kind"] == furlong.UpdateKind.TRADE]
        state["trade_count"] += len(trades)
        state["volume"] += int(trades["size"].sum())
        state["notional"] += sum(price * size for price, size in trades[["price", "size"]].tolist())
        state["gaps"] += [repr(batch.event)] if isinstance(batch.event, furlong.Gap) else []
        if has_snapshot or start_after:
            state["position"] = subscriber.get_resume_position()
            checkpoint_path.with_suffix(".new").write_text(json.dumps(state))
            os.replace(checkpoint_path.with_suffix(".new"), checkpoint_path)


if __name__ == "__main__":
    run_strategy(sys.argv[1], Path(sys.argv[2]), *sys.argv[3:])
