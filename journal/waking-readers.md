# Waking sleeping readers

## The problem

A sleeping reader polled every `max_age` / 4, at most 10 ms. On [60 machines](time-tables.md) that was 5 ms of the typical update's 18. A shorter timer is no answer: 1,200 readers of
[`full-scale`](full-scale.md) already spend a third of their time on 100 wake-ups a second, and an idle stream would pay for it too.

## The design

- The header has one futex word. A reader waits on it through its read-only mapping, so it stores nothing that a writer loads. `futex_waitv` waits on several segments.
- A thread beside the writer makes the wake-up, which takes about 4 µs for each reader in a virtual machine. The writer's commit compares its sequence with the last one and tests a flag. It makes a system call
  only if that thread is blocked, which it never is under a steady load.
- The reader keeps its timeout. So no promise depends on the thread, and a dead or slow one gives the earlier behaviour. Heartbeats wake nobody, and an idle stream costs what it did.
- The wake-up's return value counts the sleepers. Without any, the thread looks again every 100 ms, so a host of spinning readers is not disturbed.

| Option | Why not |
|---|---|
| A word or a bitset for each class of interval | `futex_waitv` has no bitsets, and classes round the interval. A reader with its own interval sleeps that long first, and only then waits on the word |
| The thread polls the cursor | 5,000 wake-ups a second on an idle stream, or a slow first update |
| `SCHED_IDLE`, so that it uses only spare time | Such a thread also delays its process's exit, and so a restart. It would fill the machine, and means nothing across cgroups |
| Readers back off by their own scheduling delay | A hypervisor's delays look the same, on machines that are half idle |
| **An interval of 75 µs for each sleeper, which grows fourfold for each 100 ms with under 25% idle time** | Chosen. Stolen time is subtracted from the idle time |

These were compared by reasoning; only the chosen one was built.

## Measurements

`bench/clients/sleeping-readers.toml` is one host of the design load with 20 sleeping readers. Three alternating runs on six CPUs of a busy machine. About 1.4 ms of the typical update pass before the ring.

| Build | Load | Typical, ms | Slowest 1%, ms | Readers, cores | Receiver with the thread, cores |
|---|---|---|---|---|---|
| 8daf250 | 2.8M/s | 6.5 to 6.6 | 12.0 to 12.4 | 0.31 | 0.25 |
| 40 µs a reader | 2.8M/s | 1.8 to 1.9 | 4.1 to 8.5 | 0.44 to 0.57 | 0.34 to 0.39 |
| 8daf250 | 2,000/s | 6.7 to 6.8 | 12.2 to 12.4 | 0.11 to 0.12 | 0.19 to 0.20 |
| 40 µs a reader | 2,000/s | 2.2 to 2.3 | 3.8 to 6.1 | 0.26 to 0.29 | 0.29 to 0.30 |

A wake-up had been expected to cost 10 µs. It costs up to 25: 6 in the context switch, 4 in the waking thread, and the rest spread over cold code. On 60 machines the callback then came within 1 ms of the ring, but 21 readers took
0.65 of 4 cores, which overloaded the machines that lost half of their time to the hypervisor. So the interval became 75 µs, and stolen time counts twice.

A linked publisher with one update every 3 to 20 ms, and a reader in another process. From the publishing call to the end of the wait, in µs, three alternating runs. C was called through `ctypes`.

| Wait | Typical | 90th percentile |
|---|---|---|
| C, 8daf250 | 4,320 to 5,560 | 8,600 to 8,810 |
| C | 175 to 192 | 299 to 317 |
| C, `furlong_wait_for_any` of 16 subscribers | 216 to 226 | 301 to 415 |
| Python | 193 to 203 | 308 to 332 |
| Python, `wait_for_any` of 16 | 206 to 233 | 342 to 372 |

`full-scale` has no idle time, so the thread backs off there. One run of each build:

| Cores | Readers before | After | Receivers before | After |
|---|---|---|---|---|
| 32 | 12.9 | 12.5 | 11.0 | 11.0 |
| 20 | 5.3 | 5.4 | 7.1 | 7.1 |

Both machines were saturated, so this shows only that the shares did not move.
