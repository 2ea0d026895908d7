# The checker misplaced a reader after messages whose updates a handler dropped

**Found by** simulation seed 980055635, which also fails at 81d5521. The fault was the checker's, and the product is unchanged.

**Symptom.** "P2: the snapshot's feed position does not match its sequence".

**Cause.** A handler reported a loss at feed sequence 217, passed messages 217 to 235 without their updates, and reported a loss again. The stream had a feed gap at
sequence 217, a placeholder for each message at 218 to 236, and a feed gap at 237. One host had only the sequences up to 235 when its reader subscribed to another symbol.
That snapshot's feed position, 235, was right: 18 messages follow 217. The first gap had invalidated every field.

The checker keeps a reader's position as an index into the feed's true updates. It never advanced that index for a placeholder, which is right only if the message has no
update. So it expected position 217. The second gap sets the index again, and normally arrives before any snapshot.

**Fix.** The simulated handler records each message that it passes without its updates. The checker counts placeholders from the last feed gap or snapshot, and moves the
index past a message's updates only if the handler of the publisher that wrote the placeholder has dropped them. No comparison was relaxed: the feed position must still
be exact, and a placeholder that replaces any other message's updates still fails.

**Test.** `Simulation/OpenSeeds.KeepEveryPromise/980055635` failed before.
With the snapshot's position changed by hand to 217, which the checker used to expect, or to 234, the seed fails again.
3,000 seeds from 981000001, and 3,000 from 982000001 with `--with reported_losses,changing_subscriptions --without udp_feed,unsequenced_feed`, had no wrong answer.
Seven needed both forms of the reset, and one a second reset.
