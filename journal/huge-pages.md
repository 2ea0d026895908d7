# Huge pages

A publisher's segment is 152 MB and a subscriber of 40,000 instruments has 5 MB of state, both accessed with little
locality. That is far more 4 KB pages than the TLB holds, and in a virtual machine a TLB miss is a two-level page walk.

Figures are the median and range of three alternating runs on a quiet 32-vCPU AMD EPYC guest.

## The segment

`hugetlbfs` needs reserved pages, and a tmpfs mounted with `huge=` needs an administrator. `MADV_COLLAPSE` (Linux 6.1)
needs neither, only a mapping aligned to 2 MB, and a failure leaves ordinary pages.

| Measure | 4 KB pages (f614eae) | Huge pages (3721bb2) |
|---|---|---|
| Unpaced writer without readers, M/s | 64.5 (63.1-64.7) | 71.8 (68.9-73.8) |
| 20 readers at 10M/s, p50, µs | 1.01 (0.94-1.02) | 0.95 (0.92-1.01) |
| The same, p90 | 1.42 (1.38-1.49) | 1.31 (1.29-1.49) |
| A lapped reader is live again, ms | 2.16 (2.03-2.75) | 1.90 (1.74-2.03) |

Only the writer's gain is outside the range between runs, and it belongs to the table. The ring alone
(`ring_probe`, `huge=0`) has a p50 of 0.61 µs on small pages and 0.62 on huge ones: it is sequential, so the
expected gain was not there.

## The subscriber's own tables

These were overlooked at first. 10f59b0 allocates them with `MADV_HUGEPAGE` and touches them at attach.

| Measure, 20 readers | Before (e988f72) | After (10f59b0) |
|---|---|---|
| ns for each update of a backlog | 25.4 (25.2-26.3) | 20.8 (20.7-22.0) |
| 10M/s, p90, µs | 1.50 (1.36-1.50) | 1.33 (1.31-1.36) |
| 10,000/s, p50, µs | 1.01 (0.93-1.04) | 0.86 (0.85-0.92) |

The cost is the size of one page fault. These guests return free pages to the hypervisor, so the first touch of a huge page
can take 4 ms. With 1.5M instruments a reader became stale once for every 16,384 definitions, and its first snapshot spent
its time in faults. So the table is touched at attach: all of it if `max_instruments` was raised (2f4a86c), and otherwise
8 MB, which keeps a reader under 16 MB. A scenario's reader grew from 8.4 to 10.9 MB.
