# The documented installation let every reader read the key

**Found by** independent model-run tests: `open-operators/documented_installation_gives_readers_the_key.py`.

**Symptom.** Every user who ran a strategy could read the cluster's key, and so forge any price.

**Cause.** One page gave the key to the group `furlong`, and another added each reader's user to that group.

**Fix.** The documented key belongs to the daemons' user, with mode 400. A writer refuses to start, and every daemon refuses a reload, if the segment's group can read the cluster's or the feed's key, by the mode or
by an access control list. `doctor` applies the same rule to the group of the existing segment, so it finds an unsafe installation before the upgrade restarts anything. A warning was rejected, because the key is then already exposed.

**Cost.** An installation that followed the former page does not start until the key's mode is changed. The rule cannot see a reader who has access as a named user or through another group.

**Test.** `test_documented_commands_give_the_key_to_the_daemons_user_alone`, and `test_daemons_and_doctor_refuse_a_key_that_readers_can_read`, which fails without the fix.
