# Datagrams are not authenticated (open)

**Found by** the design: the README of 0.3.0 listed it as a limit.

**Symptom.** Any program that can send from a configured address can start a later feed session, and its prices are fresh on every host. It can forge
the cluster's own datagrams in the same way.

**Cause.** A datagram has a checksum and a source address, but no key.

**Not fixed.** It needs keys, their distribution and rotation, replay protection and a new live feed format for every firm's sender. None of that was attempted.

**Test.** tests/cli/test_unauthenticated_feed.py, which is expected to fail.
