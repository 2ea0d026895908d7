# The ITCH example's repair never caught up

**Found by** independent model-run tests: `connectors/itch_repair_never_catches_up.py`.

**Symptom.** After an outage of 5 s at 15,000 messages/s, with a round trip of 5 ms, the backlog grew and readers stayed blind.

**Cause.** One request was outstanding, which gave 6,000 messages/s.

**Fix.** `RequestWindow` keeps up to 64 requests of 25 messages outstanding. It grows by one for each reply, and is 1 after a timeout: a fixed window
would repeat 64 requests every 10 ms to a server that is already behind. A full sequencer drops its highest packet, and not a reply.

**Cost.** Bursts of requests to the exchange's server.

**Test.** `test_repair_has_several_requests_outstanding`, which fails without the fix. The other tests need a rewind that outlasts an election, so the
test exchange now also spaces its replies by 4 ms, which keeps their former pace. The script exits with 0 in 5 of 5 runs, and with `--control`.
