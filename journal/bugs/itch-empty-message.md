# An empty message stopped every ITCH handler

**Found by** independent model-run tests: `connectors/itch_empty_message_stops_every_handler.py`.

**Symptom.** Each handler exited at a message of length 0, which MoldUDP64 allows, and again after each restart.

**Cause.** The session, its discovery and the test for repeats read a timestamp from every message.

**Fix.** It is published without updates, at its predecessor's time, and the discovery skips it. Directly after a snapshot that time is unknown, so
the snapshot is restated one sequence later instead.

**Cost.** None.

**Test.** `test_empty_message_is_published_without_updates`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
