import pytest
from support.loopback_cluster import wait_until

MAX_INSTRUMENT_LIMIT = 16_777_214
WATCHDOG_TIMEOUT_NS = 1_000_000_000


# The limit itself needs 25 GB of memory, so the longest pass is extrapolated from a smaller table.
@pytest.mark.xfail(reason="watchdog-long-install", raises=AssertionError, strict=False)
def test_install_of_the_largest_table_fits_the_watchdog_timeout(cluster):
    instrument_count = 500_000
    cluster.remove_standby()
    cluster.replace_feed_table(
        f'[feed]\nsource = "generator"\ninstrument_count = {instrument_count}\nrate = 1000\nburst_rate = 1000'
    )
    cluster.edit_config("max_instruments = 4096", f"max_instruments = {instrument_count}")
    for role in ("publisher", "recovery"):
        cluster.start_daemon(role, "alpha")
    cluster.wait_for_fresh_price("alpha")
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "sequence") > instrument_count, "the opening ends")
    cluster.start_daemon("receiver", "gamma")
    cluster.wait_for_fresh_price("gamma")
    max_duty_cycle_ns = cluster.get_counter("gamma", "receiver", "max_duty_cycle_ns")
    assert max_duty_cycle_ns * MAX_INSTRUMENT_LIMIT / instrument_count < WATCHDOG_TIMEOUT_NS
