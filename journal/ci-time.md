# The time of the CI, and a check for each commit

`.ci/run` took 16 to 18 minutes on 32 cores with a warm compiler cache. Its limit is 20 minutes with a cold one, and there was no shorter check.

## Where the time goes

Each step was run once and alone, on a 32-core machine with a load average of 20 to 60. **The whole CI was not timed:** its totals are sums of these rows.
The builds' rows are CPU time, the tests' rows are sums of the tests' durations, and both are higher than on an idle machine.

| Work without a deadline | Core-seconds | Source |
|---|---|---|
| clang-tidy | 2,900 | 16 sampled files average 5.6 s, of 485 |
| Deterministic tests under ASan and UBSan | 2,750 | Measured; the simulation has 2,710 |
| The sanitizer build | 2,300 | Measured |
| The release build with benchmarks | 1,650 | Estimated from a cold `scripts/check` |
| The Clang build and its deterministic tests | 1,950 | Assumed close to the release build |
| Deterministic tests of the release build | 1,180 | Measured; the models have 720 |
| The ThreadSanitizer build | 700 | Measured, with its tests |
| The aarch64 build | 400 | Assumed |
| Sum | 13,800 | 430 s on 32 cores, or 230 s if every compilation is cached |

| Timed tests, 8 at once on 4 cores each | Sum | Elapsed | Source |
|---|---|---|---|
| Release, C++ | 129 s | 20 s | Measured |
| Release, Python | 1,066 s | 150 s | An eighth of the sum, and a tail |
| Sanitizers, C++ | 718 s | 127 s | Measured, 7 at once |
| Sanitizers, Python | | 25 s | Measured |
| ThreadSanitizer | | 35 s | Measured for Python, estimated for C++ |
| Clang | | 35 s | Assumed close to the release build |

That predicts 14 minutes cold and 10 minutes warm. The aim of 12 minutes is missed when cold.

## Changes

| Change | Before | After |
|---|---|---|
| The exhaustive search `symbol_changed_filtered` runs in shards | 409 s on one core, after the release build | 51 s for the slowest of 24 |
| Deterministic tests start when their build ends | In the serial phase: 3,650 core-seconds, and three tails of up to 49 s | Beside the other builds and the lint |
| Python tests that share a fixture start first | The 98 s of `test_installation.py` started in the middle | First; not timed alone |
| `scripts/build` sets ccache's base directory, and omits the working directory from the hash | The paths of another checkout are part of the hash | 42 hits of 42 in a second clone |

**Shards.** Executions that share their first 16 choices form a subtree, and the subtrees go to the shards in turn. The shards' executions sum to 48,726,199, exactly
those of the whole search, and a test checks that equality on a small race. The subtrees alternate in size, so with 24 shards the even ones had nearly all the work.
The counts are therefore odd, 23 and 3; their gain was not timed.

## Options that lost

| Option | Reason |
|---|---|
| Optimizing the model check | Its largest function has 30% of the samples, so no local change gives the factor of 8 that shards do |
| Bounding that search's deviations | It would no longer be exhaustive |
| clang-tidy without the static analyzer | It saves 48% of the samples' time, but drops checks. Parsing alone is 33% |
| A cache of clang-tidy's results | At most 90 s, and nothing in a cold run |
| Tuning ASan's allocator | Its library has 5% of the simulation's samples. The rest is instrumented code |
| The builds' timed tests at once, on disjoint cores | It saves only their tails, and two pytest sessions would choose ports from the same ranges |
| The lint beside the timed tests, at idle priority | It still shares caches and takes time slices from threads with deadlines. Not tried |
| Shortening the slowest Python tests | They wait for real faults and timeouts (80, 62 and 43 s) or compile the pip package (59 s). None exceeds a worker's share of 133 s |

Two gains remain. The feed's tests hold four cores each for 505 s under sanitizers; a deterministic directory for those without sockets would save up to 50 s.
About 20 of its test files contain the checkout's path, so ccache misses them in another checkout.

## The check for each commit

`scripts/check` with one changed source file took 131 s on 28 cores at a load average of 58, and 1,000 core-seconds. After a change to widely included headers it took 258 s.
The timed C++ tests are included because they add only 20 s, and the client and the feed have no others.
clang-tidy checks a changed header by itself, not through every file that includes it, so the CI can still find more.

## A margin for the limit

A cold run on the CI's machine took 1,113 s of 1,200. Here a cold one took 1,222 s: 714 s with every core busy, and 508 s of timed tests, which leave most of their cores idle.

| Change | Gain | Source |
|---|---|---|
| The lint runs at idle priority on half of the cores, and the timed tests do not wait for it | About 120 s | Estimated: it is about 4,000 core-seconds, and alone it ran for the last 98 s of the first phase |
| About 100 tests of the feed, the client and the backtest without deadlines take one core instead of four | About 70 s | Estimated from their sums: 640 s under ASan and 135 s in each other build |
| Each accelerator mock runs the node tests in four shards | About 30 s | Their 32 s were the whole step in two builds; the longest shard takes 14 s |
| ccache's depend mode | About 20 s | Estimated: 0.2 s of preprocessing for each of 3,500 files |

The first was rejected above untried. The Python tests have since passed with two cores for each worker at a load average of 50 to 130, except for [the causes that were then fixed](intermittent-tests.md). A thread at idle
priority disturbs them far less.

With all four, one cold run here took 900 s, and all its 7,089 tests passed: 546 s for the builds and the deterministic tests, 328 s for the timed tests, and 25 s more for the lint.
The guess that the lint would end before the sanitizers' timed tests was wrong.

| Option that lost | Reason |
|---|---|
| A precompiled header of GoogleTest and the standard library | 12 to 22% of three files' CPU time, and a false `-Wstringop-overflow` in a fourth |
| Unity builds of the tests | Names in anonymous namespaces collide, and the batches change with each new file |
| A smaller quarantine for ASan | 28.5 s against 28.5 s for one simulation test |

`scripts/check` with one changed source file now takes 1,593 core-seconds, or 50 s of 32 cores before its tails and its timed tests. That one run took 326 s on 20 cores at a load average of about 110.
