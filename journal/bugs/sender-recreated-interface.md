# A sender did not follow a recreated interface

**Found by** independent model-run tests: `connectors/sender_does_not_follow_recreated_interface.py`.

**Symptom.** Every reader was blind until the sender was restarted.

**Cause.** `IP_MULTICAST_IF` kept the old index.

**Fix.** After a failed send, `LineSender` looks its interfaces up again, at most every 100 ms.

**Cost.** None.

**Test.** `test_sender_follows_an_interface_that_is_created_again` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
