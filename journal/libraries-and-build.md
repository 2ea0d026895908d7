# Which libraries are installed, and how long a first build takes

## Libraries

A trading program must be able to link the subscriber with nothing else, and a feed handler should not need the
development packages of the third-party libraries behind the publisher.

| Option | Consequence |
|---|---|
| Export every static library | `find_package` needs each third-party package, and its list must follow every component's |
| One shared library for everything | Every reader loads spdlog, toml++ and the rest |
| Static subscriber; shared C subscriber; shared publisher with an export list | Chosen. No consumer needs another package, and a C project needs no C++ link flags |

The C API returns errors in a caller's struct, since a thread-local "last error" would exist once in each shared library.

The Debian package was installed once under a real systemd in an emulated machine: a killed publisher restarted, a stopped
one was killed by the watchdog and restarted, a running reader recovered from both, a bad configuration did not loop, and
a user outside the group was refused. The tests install into a scratch root and do not start systemd. Shared settings
first went into a `furlong-.service.d` drop-in; that would also have applied the watchdog to a user's own
`furlong-strategy.service`, so the three units are generated from one template.

## Build time

On a minimal Debian 12 with 2 cores, an early `scripts/build` took 217 s, and `src/cli` was 46% of the compile time, because
each subcommand instantiated CLI11 again.

| `src/cli` | CPU seconds |
|---|---|
| 19 files at -O3 | About 130 |
| One of them (`metrics.cpp`) at -O3, -O2, -O1, -O0, parsing only | 10.0, 8.3, 6.2, 4.7, 2.3 |
| All as one translation unit at -O2 | About 30 |

Lower optimization or a precompiled header could not have saved half, so that directory alone is a unity build.

## What the sanitizer build found

`escape_text` turned the byte 0xff into `\x7f`, only in the sanitizer build and never in a small test program. It looked
like a read of uninitialized stack, but `LD_DEBUG=bindings` showed libfmt's `vformat_to` binding to a copy in Debian's
libspdlog, which decodes invalid UTF-8 differently. `FMT_COMPILE` avoids that symbol. Its first use, into a `std::string`,
truncated the result in fmt 9.1, so `format_escaped_literal` writes to a `memory_buffer`.

## A fresh clone on two cores

At a3b7996, on two cores of a busy machine, the build took 6.5 minutes and the scaled-down demo 7 s. The release tests took 21 minutes after 9.5 more
of building, and skipped four tests whose sample data is not in the repository. Five of 1,396 failed, for three reasons:

| Failure | Cause | Fix |
|---|---|---|
| A needless snapshot under the Onload mock, in 6 of 150 runs | One falsely empty live socket let another host's repair in, beyond the reorder window | An unrequested repair far ahead is dropped; 0 of 400 |
| `starvation` of a correct conflating reader | A repeated change is queued before the updates that it then merges | It no longer counts as having overtaken |
| Three ITCH tests | The reader sampled a state between a trade and its quote | It samples between messages |

The first failure recurred once under load. We could not reproduce that in 3,700 runs with contention and pauses. By reading, a falsely empty socket
after 15 ms of silence still lets a status reveal the backlog as a loss.

The sanitizer build took 22 minutes, and we stopped its C++ tests near their end, 70 minutes after the start. One had exceeded its 120 s, because it forks for
each 70 µs of writing.

So `scripts/test` now omits the sanitizer build with fewer than 8 cores, and says so. It no longer builds the benchmarks, which CI does. CTest had four cores
for every test; the simulation, the models, the fuzz targets and the configuration's tests now take one. Compiling the tests with -O1 saved 39% on one file, and was rejected because
the subscriber's inline code would no longer be tested as it ships.

Each column is one run on a shared machine. The load average was 45 to 70 in the last, whose builds had a compiler cache.

| Step | 2 cores, 0900c26 | 2 cores, 4b2f9cd | 32 cores, 1c5754f |
|---|---|---|---|
| `scripts/demo` with its build | Not run | 316 s | 62 s |
| Building the tests | Cached | 434 s | 129 s |
| C++ tests | 548 s | 268 s | 142 s |
| Python tests | 1,131 s | 943 s | 135 s |
| The sanitizer build and its tests | Not run | Skipped | 247 s |
| Failed tests | 9 | 1 | 1 |

| Failure | Cause |
|---|---|
| Nine at 0900c26 | Threads of a higher priority were spinning on the same two cores. None recurred at 4b2f9cd. Their logs showed that receivers warned of being unready standbys |
| One simulation test at 4b2f9cd | Deterministic, and independent of the cores. It passes at 2e97f22 |
| The demo at 1c5754f: readers were blind | Its pinned, spinning threads shared their cores. It passed twice at a higher priority. `--cores 2` suits a busy machine |
| `lost_state` in `default-socket-buffers` | The rule assumes that a publisher without a fault gets the whole feed. This one had 22 feed gaps, in a run with 21,737 socket drops. It now starts after the kernel's last drop on both lines, sampled every 20 ms, in a scenario that sets `socket_buffer_bytes`. An independent review agreed that the premise was wrong. It is looser where a late overflow follows an earlier loss of state |

A run on 12 cores at a load average of 90 had one failed Python test, and was stopped before it named it. The sanitizer's Python tests pass on two cores, in 107 s.

One exhaustive model check takes 125 s, and is most of the C++ tests' time on 32 cores. CI now runs the model checks beside its other builds, and a Python worker has four
cores instead of five. Neither change was timed alone.
