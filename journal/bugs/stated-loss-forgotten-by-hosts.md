# A stated loss that no host of the publishers' site knows keeps readers blind (open)

**Found by** the simulation, as a cost of [ordering states by their stated loss](../stated-losses.md).

**Symptom.** After `publish_feed_gap()`, every host of that site loses its segment, and the handler rewinds. Surviving readers and remote sites refuse its table, which has the prices from before the loss, until `furlong reset-feed`.

**Cause.** Neither has a way to tell a publisher. Following that table would make those prices fresh.

**Options,** not built. A reader could invalidate every field by itself, and a gateway could relay the loss as it does the generation.

**Test.** Expected to fail: `EitherCase/StatedLossOfOne.ThatOnlyAReaderKnowsAdmitsNoEarlierPrice/0`. In the random simulation, the operator resets the feed in exactly this case.
