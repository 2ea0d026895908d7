# A unicast line on another network got nothing

**Found by** an independent model-run test: `connectors/unicast_line_with_interface_gets_nothing.py`.

**Symptom.** With `line_b = "0.0.0.0:PORT"` and a `line_b_interface` other than the host's, readers were blind as soon as line A failed.

**Cause.** The publisher listens at that interface's address. The sender knows only the host's `address`, and sent there.

**Fix.** A sender refuses the file if the line has an interface with one of `sender_addresses`, and the route to a publisher's `address` leaves by another. A line on the host's own network keeps working.

**Test.** `test_sender_refuses_a_unicast_line_on_another_network_than_its_publisher`.

**Cost.** None for a line that worked. A sender whose machine has no interface of that name cannot tell; `furlong doctor` and `feed_line_b_datagrams` show the dead line.

**Options that lost.** A publisher that listens at every address would get line B over line A's network, which hides that the feed has no redundancy.
