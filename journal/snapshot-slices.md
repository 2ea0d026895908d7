# Snapshots without a build

**Problem.** A server copied its whole table for a snapshot, on the thread that serves repairs: 130 ms for 1.5M instruments, and 310 to 390 ms for 4M. Its ring lasted 210 ms at 10M updates/s,
so the copy was lapped, the host turned to the next server, and other hosts' holes left the rings unrepaired. One paused host blinded two healthy ones for as long as the load lasted.
A symbol that moved during the copy aborted it, so 100 moves a second prevented any snapshot of 1.5M instruments. Each server also kept two private tables.

## Options

| Option | Verdict |
|---|---|
| Build on a second thread | Repairs go on, but the copy is still lapped, and a thread more for each stream |
| Build in steps, replaying the ring between them | Completes, but keeps two tables, their sharing and their renewal. Too much memory for a server on every host |
| Send entries as they are, with a lower and an upper bound of their sequence | No replay at the server, but two more fields, and torn user values that the host must overwrite |
| **Chosen: each send is a slice of about 1,300 entries that is exact at its own position** | The replay is at most a checkpoint interval of 512 records. A chunk means what it did before |

The host could already mix chunks of several snapshots, for transfers over narrow links. Now that is the only case. The build, its announcement, the two shared tables, their renewal, and a host's
tie to one server are deleted. A server's state for snapshots is one slice, so with unicast every forwarding host [serves them](peer-repairs.md).

Three things had to change for that:

| Fault | Change |
|---|---|
| Each chunk has a later position, whose table can have more instruments and former symbols. Under steady listings the host would never have all of them | The first chunk fixes the ids, since later ones follow from the updates. Only chunks of those ids advance the position. Former symbols never change, and come last |
| The former symbols' indexes followed the instruments, and so moved with every listing | They start at 2^31 |
| No server knows a checksum of the whole table | A chunk that leaves entries out has a checksum of its own range. That still finds a host whose table is not the epoch's, and finds it at the first such chunk |

The whole-table checksum also guarded the host's own combining of chunks. That is now checked only by tests, and by the simulation's and the scenarios' oracles.

**What failed.** A server limited a request to the instruments at its arrival, while the slice had more. The host then waited a whole timeout for the rest.
Snapshot requests at first did not wait at an upstream host that was still in the old epoch, so each level of the tree cost timeouts. They now wait as repairs do.

## The install

With slices, a new host of `large-table-recovery` still never became live on a busy machine. Its install took 1.2 s, mostly in first touches of memory, during which it missed 12M updates.
That hole had left every ring, so the next snapshot followed. The install now proceeds in parts of 65,536 instruments, and the host reads and repairs live data between them.

A recovery host's default ring also grows with `max_instruments`, by less than the two tables took.

## The entry codec

Entries are encoded once and decoded twice, for validation and for use. A byte shuffle for each word replaced a loop over bytes, with the same format.
200,000 entries of 51 bytes, in chunks of 25; three alternating runs on one core, best of seven passes each:

| ns for each entry | Before | After |
|---|---|---|
| Encoding | 91; 91; 88 | 21; 26; 26 |
| Decoding | 53; 54; 51 | 19; 28; 27 |

## Faults and misses

- A standby that took over between two parts of an install finished that install when it stepped down, and its segment went back. A simulation seed found it; the install is now dropped.
- With 60 simulated hosts, the last one is live 631 ms after an overload of three times the burst rate, with one snapshot each. That is within 1 s, but it was 419 ms with three
  servers that built snapshots. The cause was not traced.

## Results

At 7554ab9f on an idle guest with 32 vCPUs. The target of each recovery is 1 s. The earlier figures are single runs of 27ef8a3 on another machine, and were not alternated with these.

| Scenario | Measure | Before | Runs |
|---|---|---|---|
| `large-table-paused-host` | Recovery, ms | Never | 427; 365 |
| | Gaps | | 0; 0 |
| `large-table-recovery` | Slowest recovery, ms | 2,800 | 930; 1,049; 1,216 |
| | Failover, ms | 67 | 46; 42; 69 |
| | Violations | | 0; 0; 2 |
| `symbol-moves` | Recovery, ms | | 464 |

The paused host needs no snapshot any more, because the larger default ring has its hole. So that scenario no longer shows a snapshot of 4M instruments.
The new host of `large-table-recovery` takes one snapshot, and misses the target in two of three runs. Its time was not divided into phases.
