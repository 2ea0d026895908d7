# Model-checking epochs, and fuzzing the parsers

## Problem

The simulation runs the real protocol, but samples schedules, and only ever sends datagrams that the product built. Two
questions were left: whether any order of takeovers, restarts and late datagrams breaks the epoch rules, and what
arbitrary bytes do to the state machines.

## The Spin model

`tests/model/epoch_protocol.pml` has two publishers, a receiver, and a recovery server on each of the three hosts.

It has no channels. While faults last, any datagram that an epoch could ever have caused may arrive anywhere at any time.
That is a superset of loss, reordering, duplication, partitions and pauses, and adds no state. Once faults stop, a step
is enabled only if it changes something, and a takeover waits for Spin's `timeout`. Convergence is then an assertion at
the end and a bound on takeovers, with no fairness or cycle search.

| Search | States | Time |
|---|---|---|
| Safety, 2 takeovers, 2 updates each, first version | 2,791,146 | 62 s |
| The same without the receiver, whose code a standby also runs, with equivalent states merged and a smaller clock step | 38,238 | 0.3 s |
| Safety, 3 takeovers, 1 update each | 465,222 | 4.3 s |
| Convergence after 2 takeovers under faults | 1,052,224 | 1.6 s |

It found no error in the protocol. Its one counterexample was the model's own: it revived a dead publisher without the
fence that a restart takes from the segment.

Each of eight rules is needed, since the search fails without it: the incarnation, dropping old epochs' data, the minimum
sequence of a snapshot, the fence from the segment at a restart, a counter above everything heard, stepping down,
fencing through the recovery servers, and the takeover from a publisher whose host serves no snapshot.

The model is written by hand, so it can drift from the code. It assumes that the takeover timeout exceeds the delays once
faults stop, and that one publisher's host is whole. It leaves out a sole publisher, handover, back-off, and the contents
of snapshots.

## Fuzzing

A checksum, a cookie, a nonce and the current epoch and sequence all stand between raw bytes and the state machines. So
each target in `tests/fuzz` builds a message that the host would accept, patches bytes or extreme words into it, and
then writes the checksum. Random bytes are therefore useful input too, and the tests run 1,500 seeds of each target and
require a tenth of them to reach a live subscriber or an installed table.

| Target | Requires, besides no sanitizer report |
|---|---|
| Datagrams, into `Receiver`, `RecoveryServer`, `Sender` and `PublisherCore` | A corrupt, truncated, foreign or unconfigured datagram is counted once by each process and changes no epoch, sequence or role, and causes no send. A segment never goes back. Sends fit the MTU and go to configured addresses |
| Snapshots | Chunks of several snapshots, in any order, install one of them whole or nothing |
| Segments | Readers of a damaged segment stay inside it and return. A new writer makes it exact again |

libFuzzer under ASan and UBSan found no bug in the product in 1.9M datagram inputs (36 core-minutes), 1.8M snapshot inputs
(19) and 0.4M segment inputs (15). Edge coverage had stopped growing by the end of each run.

One expectation was wrong. The segment target first required recovery from any damage, and failed within seconds; it has
not failed since the requirement excludes a damaged cursor. Every ring position derives from the cursor, and only the
writer's user can write the file, so the product does not defend against that. Removing the file recovers.

Of five mutants of the decoder, the seeded run first caught three. Nothing required a quote with an impossible id to be
dropped, which is now one kind of invalid datagram. The fifth, a missing address comparison, is repeated by the check of
the source's port and role.
