import furlong
from furlong.backtest import ScriptedBacktest


def test_reading_a_batch_deadline_leaves_a_quiet_period_live():
    script = ScriptedBacktest(["IBM"])
    for bid in range(1, 4):
        script.add_quote("IBM", bid, bid + 1)
        script.add_delay(5_000_000)
    events, deadlines_ns = [], set()
    while script.advance_clock():
        batch = script.subscriber.read_batch()
        deadlines_ns.add(batch.fresh_until_ns)
        events.append(batch.event)
    assert len(deadlines_ns - {furlong.NEVER_FRESH_NS}) >= 3
    assert furlong.Status.STALE not in events
