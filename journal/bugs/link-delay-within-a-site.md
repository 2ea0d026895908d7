# `min_link_delay` could apply to a probe within a site

**Symptom.** Found by reading. A remote host's clock bound could be too tight by `min_link_delay`, so that prices looked younger than they were.

**Cause.** The prober took a host with another `site` for one across the link, and the entry of a host that has joined from a subnet has no site. Such a host is probed if it takes the index of a server that a reload has just removed.
A pause of the prober's thread then passes for the link's round trip.

**Fix.** Only the link's view applies the delay.

**Test.** `ClockProberTest.AppliesMinLinkDelayToNoReplyFromItsOwnSite`.
