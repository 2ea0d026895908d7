# Whether `furlong top` slows the writer

## Problem

`top` takes no lock that a writer waits for, but it reads cache lines that the writer stores to: the newest checkpoint
and the counters, once in each interval. It also maps the whole segment at its start. The cost had only been argued.

## Measurement

`bench/clients/run.py --readers c --symbol-counts 40000 --seconds 1`, with and without `--top`, alternately, on a shared
32-vCPU machine. The writer publishes 10M updates/s, and `top` runs at its shortest interval, 10 ms, a hundred times its
default rate. Latency runs from the scheduled time to the reader's callback, so it includes any delay of the writer.

| Method | Runs of each | p99 without `top`, µs | p99 with it, µs |
|---|---|---|---|
| `top` unpinned, launched as publishing starts | 5 | 40 (26-46) | 192 (30-838) |
| `top` on its own CPU, launched as publishing starts | 7 | 33 (24-74) | 39 (27-2,054) |
| `top` on its own CPU, launched 0.2 s earlier | 9 | 34 (21-45) | 31 (22-45) |

In the last row p50 was 0.6 to 0.8 µs in both cases, and no run of any row lost an update.

The first two rows looked like an effect of `top`, since all five outliers were its runs. The suspect was a huge page
collapse at attach, which would make the writer fault; `strace` shows none, only one read-only `mmap` and a few `pread`
calls. The outliers ended once the launch was outside the measured second. Launching a process beside two unpinned
spinning ones probably puts two of them on one CPU for a while, but that was not isolated from the attach itself.

Unpaced publishing (`clients_publish_bench`) varied by a factor of three between runs, with or without `top`, and could
not tell them apart. Nothing was changed in the product.
