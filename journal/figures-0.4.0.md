# The figures of 0.4.0

The runs behind [docs/performance.md](../docs/performance.md). Old and new alternated on Zen 3 guests with 32 vCPUs, at a nice value of -18, and no run of those comparisons is left out.
A guest was used only if 32 empty loops lost under 2.3% of 4 s to its hypervisor, which rejected one of four. Two earlier guests, without that check, had a p99.9 of up to 62 ms in `deployed`, and blind readers in two of six runs of `depth-of-book`.
Times are in µs unless stated, in the order of the runs.

## 9a00c70 against 27ef8a3

27ef8a3 has [the corrected harness](harness-corrections.md). Only `full-scale` had violations: `failover_time` and `unjustified_blind`.

| `deployed` | Old: median | New: median | Old | New |
|---|---|---|---|---|
| An empty loop's p99.9 | 34 | 34 | 41; 29; 40; 34; 39; 34; 34; 35; 31; 32 | 45; 31; 31; 36; 34; 36; 42; 31; 29; 34 |
| Local p50 | 11.2 | 12.8 | 11.4; 9.6; 11.7; 11.5; 11.1; 9.8; 11.2; 11.3; 9.7; 10.5 | 12.4; 12.5; 13.2; 11.6; 13.4; 13.5; 11.5; 14.2; 13.2; 12.0 |
| Local p99.9 | 164 | 129 | 635; 171; 121; 598; 140; 264; 1,924; 127; 103; 157 | 121; 154; 113; 239; 137; 112; 142; 162; 98; 102 |
| Worst local p99.9 | 166 | 160 | 1,195; 173; 126; 598; 141; 485; 1,924; 128; 104; 159 | 152; 388; 228; 907; 137; 132; 172; 168; 99; 103 |
| Remote p50 | 46 | 33 | 45; 41; 43; 42; 47; 53; 54; 51; 51; 42 | 34; 31; 33; 28; 31; 34; 33; 34; 35; 30 |
| Remote p99 | 171 | 131 | 198; 119; 147; 386; 173; 239; 944; 169; 154; 149 | 148; 125; 126; 131; 132; 139; 148; 158; 131; 117 |
| Remote p99.9 | 257 | 197 | 769; 237; 245; 638; 269; 345; 1,991; 233; 206; 241 | 251; 195; 182; 207; 194; 198; 223; 229; 180; 167 |
| Worst remote p99.9 | 567 | 319 | 1,067; 248; 326; 643; 495; 638; 2,022; 288; 964; 248 | 308; 330; 351; 255; 270; 758; 231; 18,609; 216; 949 |

| Measure | Old | New |
|---|---|---|
| `paused-daemons`: remote p50 | 55; 51; 46 | 31; 32; 33 |
| Remote p99.9 | 10,654; 10,229; 11,093 | 164; 207; 221 |
| Worst remote p99.9 | 10,685; 11,612; 11,601 | 189; 236; 1,547 |
| Local p99.9 | 9,499; 9,475; 9,235 | 98; 85; 106 |
| `full-scale`: violations | 3,026; 2,947; 2,410 | 221; 488; 535 |
| Blind reader-seconds | 4,782; 3,692; 2,353 | 22; 32; 36 |
| Failover, ms | 4,371; 4,380; 4,375 | 2,901; 1,629; 1,735 |
| Slowest recovery, ms | 5,941; 4,865; 4,840 | 2,896; 1,623; 1,723 |
| Undelivered, M | 31.7; 31.1; 28.3 | 22.9; 23.5; 19.3 |
| `max-rate-local`, M/s | 9.3; 12.6; 10.3 | 18.8; 18.8; 19.8 |

**Worse:** the local p50, by 1.6 µs, and one run's worst remote reader, with 18.6 ms. That run was not traced.

Most of the 1.6 µs is the price of [racing](racing-writers.md). A claim copies each record into a log and makes a locked instruction before its first slot, and the owner copies it once more.
On another such guest at c7e05a4, `deployed` had a local p50 of 13.5; 13.7; 12.9 and a local p99.9 of 180; 197; 208. Without mirror threads it had 12.5; 10.5; 12.9 and 141; 85; 112, but a remote p99.9 of 432; 454; 379 instead of 253; 238; 252.
The rest is probably the packed and authenticated feed. Two pairs of runs without a key could not resolve it.

`full-scale` is better than at 27ef8a3, and far from the 270 ms that [earlier releases](full-scale.md) had on other machines. In a quarter of it on 11 CPUs of a Xeon, a receiver took 0.14 cores:
the kernel 34 thousandths, the table 34, decoding 21, the ring 22 and the tags 11. No part is large enough for a small change to free [the quarter of the cores](stage-costs.md#full-scale) that passing runs had idle.

## b12d234 against fe4cd69

[The baseline](baseline.md) has no multicast feed, and its `full-scale` is a lighter one. These three scenario files are the same in both commits, but each commit has its own feeder and reader programs, since the API differs.
Only the new one authenticates datagrams. No run had a violation.

| Measure | fe4cd69 | b12d234 |
|---|---|---|
| `same-host`: p50 | 2.29; 2.29; 2.14 | 2.05; 2.15; 1.96 |
| p99.9 | 578; 735; 1,909 | 143; 1,326; 138 |
| Worst p99.9 | 1,933; 2,594; 2,554 | 2,413; 1,741; 1,143 |
| `cross-host`: local p50 | 0.98; 1.04; 1.01 | 0.93; 0.89; 0.71 |
| Remote p50 | 22; 24; 28 | 23; 24; 27 |
| Remote p99.9 | 355; 224; 181 | 157; 292; 339 |
| Worst remote p99.9 | 386; 299; 191 | 506; 365; 373 |
| `max-rate-local`, in four steps from 8 to 64M/s, whose results are 14% apart | 25.8; 25.8; 25.8 | 19.9; 19.9; 19.9 |

**The highest local rate is lower than the baseline's,** by 23%. It was not traced whether that is the writer, the subscriber or the scenario's own reader.

## Scenarios without a counterpart

| Measure | Runs |
|---|---|
| `depth-of-book`: local p99.9 | 619; 732; 557 |
| Worst local p99.9 | 631; 1,529; 600 |
| Remote p99.9 | 1,195; 2,651; 833 |
| Worst remote p99.9 | 3,049; 12,771; 2,118 |
| The local and the remote p99.9 at c7e05a4, on another guest | 4,313; 2,606; 543 and 6,373; 5,516; 2,155 |
| `many-streams`: p99.9 | 389; 1,180; 1,704 |
| Its one stream | 72; 89; 96 |
| The p99.9 at c7e05a4, before [the longer pacing](many-streams.md#the-corrected-scenario), on that other guest | 13,894; 5,177; 5,571 |
| `options-scale`: time live in the peaks | 45%; 97%; 93% |
| On the publishers' host | 11%; 5%; 70% |
| Failover, ms | 113; 148; 1.7 |
| Time live and failover at c7e05a4, on that other guest; the 506 ms were a violation | 2%; 71%; 99.9% and 506; 193; 143 ms |
| `loss-1-percent`: p99.9 | 267; 219; 212 |
| `loss-5-percent`: p99.9 | 512; 332; 367 |
| `lapped-reader`: p50, ms | 7.1; 5.6; 3.2 |
| `slow-publisher`: time live | 99.23%; 99.23%; 99.25% |

**What stands in the way of books** is the writers' time in a burst. On the Xeon the segment's writer takes 47 ns of a burst's 100 with AVX-512. By the drain rates, receiving and decoding take about 30 more, and the claim adds to that. So each stall leaves a backlog that drains slowly.
A table on a thread of its own would remove that, and needs a core on each host. `depth-of-book` has not run at full size on a quiet machine with AVX-512.
