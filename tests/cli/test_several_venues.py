"""examples/best_price.cpp, with one stream of real daemons for each venue."""

import pytest

from support.loopback_cluster import LoopbackCluster, wait_until


@pytest.fixture
def start_venue(cluster):
    venues = []

    def start(name, bid_price, ask_price):
        """Starts its daemons, and returns a function that starts its feed."""
        directory = cluster.directory / name
        directory.mkdir()
        venue = LoopbackCluster(cluster.furlong_binary, cluster.example_path, directory)
        venues.append(venue)
        venue.edit_config('stream = "demo"', f'stream = "{name}"')
        venue.edit_config('directory = "gamma"', f'directory = "{cluster.directory / "reader"}"')
        venue.remove_standby()
        for role, host in [("publisher", "alpha"), ("recovery", "alpha"), ("receiver", "gamma")]:
            venue.start_daemon(role, host)
        quote_path = directory / "quote.csv"
        quote_path.write_text(f"time_ns,symbol,bid_price,ask_price\n0,IBM,{bid_price},{ask_price}\n")
        return lambda: venue.start_command("feed", venue.config_path, "--file", quote_path, "--sleep")

    yield start
    for venue in venues:
        venue.stop_processes()


def test_best_price_drops_a_dead_venue_until_it_returns(cluster, build_directory, start_venue):
    def wait_for_prices(text):
        wait_until(lambda: program.log_path.read_text().endswith(f"{text}\n"), f"the last output is {text}")

    program = cluster.start_program([build_directory / "bin" / "best_price", "IBM", "nyse", "arca"],
                                    {"FURLONG_DIRECTORY": str(cluster.directory / "reader")})
    start_nyse_feed = start_venue("nyse", 101, 104)
    nyse_feed = start_nyse_feed()
    wait_for_prices("bid 101@nyse ask 104@nyse")
    arca_feed = start_venue("arca", 100, 103)()
    wait_for_prices("bid 101@nyse ask 103@arca")
    nyse_feed.kill()
    wait_for_prices("bid 100@arca ask 103@arca")
    arca_feed.kill()
    wait_for_prices("bid @none ask @none")
    start_nyse_feed()
    wait_for_prices("bid 101@nyse ask 104@nyse")
