# A remote site stayed blind after the home site lost its generation

**Found by** an independent model-run test: `core-remote-site-blind-after-home-reboot.py`.

**Symptom.** After any earlier `reset-feed`, the home site restarted without its segments. It was live, and the remote site was blind until another reset.

**Cause.** The remote segments refused generation 0, and said so in their probes. Gateways passed on only the highest epoch, so the publishers never heard it.

**Fix.** A gateway passes on the highest generation too, in its own receiver's clock probes.

**What stays.** A host's report of a stated loss, or of an unfollowed epoch, does not cross a gateway.

**Test.** `RestartedHomeSite.*`, with the generation at the remote gateways, and only at the plain hosts behind them.
