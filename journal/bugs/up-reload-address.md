# `furlong up` blinded a host when another was removed

**Found by** independent model-run tests: `operations/up_reload_blinds_other_host.py`.

**Symptom.** With default addresses, the removal of one host left the next one's readers blind.

**Cause.** Its default address changed. The daemons compare hosts by address, and `up` compared them by name.

**Fix.** `up` restarts the daemons of a host whose address has changed.

**Cost.** That host's readers are stale for the restart.

**Test.** `test_up_restarts_a_receiver_whose_default_address_changes`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
