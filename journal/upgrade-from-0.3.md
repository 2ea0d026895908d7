# The upgrade from 0.3.0

**Problem.** 0.4.0 changes the wire, the segment, the live feed and a part of the publishing API. A program that follows the docs of 27ef8a3 must work, or fail at compile time or start-up with a
step in the changelog. Reading the diff cannot show that, so its examples, snippets and cluster files were built and run against an installation of 0.4.0.

| Of 27ef8a3 | Result |
|---|---|
| `find_package(furlong 0.3)` | Refused by CMake |
| `strategy`, `reader`, `event_loop`, `backtest`, `feed_sender`, `monitor.py`, and the whole C and Python programs of the docs | Work unchanged |
| `feed_handler`, the ITCH example | Do not compile: `publish_restatement` |
| `examples/cluster.toml` with `up`, `tail`, `top`, `handover`, `record`, `convert` and `events` | Works unchanged |
| `examples/example.toml` with a linked handler | Refused at start-up, with both remedies |
| An unsequenced handler without feed times | Works alone with `age_from = "arrival"`. With a standby or `max_clock_error`, its first call is refused and logged |
| Its `furlong tail` on a new segment | Refused, with both versions |
| Its options, counters and scenarios | All exist, but for `reset-feed --clock` |
| A generated file of 600,000 updates, and a recording of 4 s with a handover and a pause, from builds of 7e4c913, ff4d157 and 27ef8a3 | The same rows as in that build's own CSV, apart from `definition` rows and `update_flags`, which were not compared. `StoredFiles.*` holds smaller ones |

## What is kept for old files

| Code | Decision |
|---|---|
| A message for `feed.session_id`, which 27ef8a3 refused too | Deleted. It is an unknown key |
| `network.mirror_source`, which has one value | Deleted in 97eada97, and restored: 27ef8a3 documents it, and refusing it gains users nothing |
| The role `"relay"`, which only asserts the default | Kept. Nearly every unicast file has it, and refusing it gains users nothing. The scenario tool also treats a host with any role differently |
| The messages for `feed.max_delay` and `feed.clock_tolerance` | Kept, because deleting those lines changes what is fresh |
| The start time of a CSV range without `scheduled_time_ns` | Kept, because users have stored such files |

## Found as a new user

No text input was misread. These were fixed:

- A subnet's wrong `site` was reported at the first `[[hosts]]` table.
- `furlong record OUTPUT IBM,BAC` recorded nothing, without a word.
- The error for a misspelled `feed.source` did not list `"linked"`.
- `furlong top` printed addresses as integers.
- A scenario file with a byte order mark was refused.
- The documented commands for Java and Rust needed `JAVA_HOME`, and a library in a system directory.

A publisher can still warn of a late feed once at its start, before the first reply to a clock probe.
