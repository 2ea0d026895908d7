# A past reset made a new publisher refuse its first messages

**Found by** independent model-run tests: `cluster/old_reset_refuses_opening_after_reboot.py`.

**Symptom.** After any earlier `furlong reset-feed`, a publisher with a new segment returned `kOutOfSequence` for a session's opening that had waited in
its handler's socket. Readers got a feed gap.

**Cause.** Admission dated a reset by when it learned of it, and refuses what arrived before a reset.

**Fix.** A process that has had no session dates the reset by the reset's own time. One that has had a session still uses the present, because a wrong
wall clock must not revive what the reset ended.

**Cost.** None known.

**Test.** `AmbiguousFeed.PastResetRefusesOnlyWhatArrivedBeforeIt`. The script exits with 0 in 5 of 5 runs, and with `--control`.
