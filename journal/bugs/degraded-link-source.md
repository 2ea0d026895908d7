# A remote site keeps a degraded gateway (partly open)

**Symptom.** In the simulation of two sites 35 ms apart, with a `max_age` of 100 ms, all remote readers were live at once for at most 7% of the time while one of these lasted. The other gateway at that end had no fault.

1. 40% of the datagrams from the selected home gateway to the remote site are lost.
2. The stream reaches the selected home gateway 80 ms late.
3. 40% of those from the home site to the active remote gateway are lost. This one is open.

No price was wrongly fresh.

**Cause.** `LinkSelector` replaced a source that is silent for 100 ms, is 100 ms behind another, or has sent no live data for 500 ms. None of these depends on `max_age` or on the readers' state, and a degraded source meets none.

**Fix.** The gateway adds up the time in which it is stale while another source announces newer data, and tries that source at 500 ms. A change costs a round trip of stale prices,
so two equally bad sources cost at most a seventh more stale time, and no backoff is needed. In cases 1 and 2, readers are live throughout from 1.5 s after the fault's start.

| Other option | Why not |
|---|---|
| Compare the sources' mean lag | Announcements are 10 ms apart, so their phases differ by more than 40% loss adds |
| Count the announcements that each one loses | It misses a late source, and needs a threshold for a loss that parity still hides |

**What is left.** In case 3 the other remote gateway would have to displace the active one. It takes the stream from that one, so it has no evidence that its own link is better. Stop the lossy gateway's receiver.

**Tests.** `DegradedLinkSource.*`; `LossyRemoteGatewayIsReplaced` is expected to fail.
