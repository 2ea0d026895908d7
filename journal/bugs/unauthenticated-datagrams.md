# Datagrams were not authenticated

**Found by** the design: the README of 0.3.0 listed it as a limit.

**Symptom.** Any program that can send from a configured address can start a later feed session, and its prices are fresh on every host. It can forge
the cluster's own datagrams in the same way.

**Cause.** A datagram has a checksum and a source address, but no key.

**Fix.** [A tag in every datagram](../authentication.md), under a key that a cluster outside loopback needs unless it declines.

**Test.** `test_other_program_at_the_senders_address_publishes_nothing` in tests/cli/test_authentication.py.
