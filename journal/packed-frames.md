# Packed frames: 9 bytes an update

**Problem.** A burst of 10M updates/s in [24-byte records](wire-records.md) is 250 MB/s for each copy, and the live feed's 40 bytes to two publishers on two lines are 1.7 GB/s. A cloud machine
sends about 400 MB/s. The target was 8 to 11 bytes on realistic feeds, no more than before on random values, and frames that decode alone.

The times are nanoseconds an update on AMD Zen 5 at 3.4 GHz, while other programs kept the machine busy. That varies them by up to 60%.

## Options

| Option | Generator, bytes | ITCH mix, bytes | Encode; decode | Batch of 8 | Verdict |
|---|---|---|---|---|---|
| 24-byte records | 25.3 | 28.1 | 2.1; 1.7 | 3.0; 2.4 | Too large |
| LZ4 of those; zstd | 19.7; 15.6 | | 57; 10 and 144; 44 | | Large and slow |
| Bit planes of 56 updates, with exceptions, fixed ticks | 8.1 | 10.7 | 11; 6 | 52; 28 | Smallest, but each block is analysed first, and it needs GFNI |
| The same, relative to each instrument's last quote | 6.6 | 8.4 | 16; 11 | 60; 33 | Frames do not decode alone, so every recovery path needs the tables |
| **Rows with two encodings for each field** | 9.3 | 11.9 | 5.7; 4.1 | 8.8; 7.5 | Chosen |

The other options were prototypes. Their bytes include a header of 64 bytes, and the chosen one's 96, which is 0.2 to 0.3 more.

## The design

- **The frame is stateless, and the encoder is not.** Choosing widths and divisors is what made bit planes slow, and it need not use the updates that it encodes. `LayoutSelector` samples one update in
  127 and refits after 1,024 samples, in about 25 µs. Each frame states its layout in 24 bytes. Encoding is then one pass, which can stop at any update, and has no cost for each block.
- **Divisors are 2^a × 5^b**, which covers decimal ticks, 1/128 and lots, in one byte. Exact division is a multiplication by the inverse modulo 2^64. A value fits if the product has no bit
  outside the field, and the decoder's product then restores it whatever overflowed. So a wrong layout can only cost bytes.
- **One control byte** chooses between a narrow and a wide encoding for each of seven fields. It gives the row's size, so the decoder finds all rows of a block with a prefix sum.
- **One update in each 64-bit lane.** A compact row is three words that shifts concatenate. The kernel is one template for 8, 4 and 1 lanes, in the compiler's vector extensions, compiled once for each instruction set.
  Highway 1.0 was not used: the kernel needs only arithmetic and constant shuffles, and would have gained a dependency and no shorter code.
- **Anything else is an extended row** of six integers without their leading zero bytes.

## Sizes

UDP payload at an MTU of 1500, in full datagrams. `codec_bench FILE...` prints them, and compares every update. Origin times are modelled.

| Feed | Format 5 | Frame | Datagram | Encode; decode with AVX-512, best of five |
|---|---|---|---|---|
| Generator | 25.1 | 8.6 | 9.3 | 5.7; 4.1 |
| Generator at 2M/s with a refresh cycle of 1 s | | 9.9 | 10.7 | |
| Real ticks of BAC and IBM (QuantConnect Lean) | 36.3 | 6.9 | 7.4 | 6.9; 3.9 |
| Those, shifted into 40,000 instruments | 25.3 | 8.7 | 9.3 | 5.6; 4.1 |
| Nasdaq ITCH top of book, nine pre-market minutes of 784 symbols | 35.8 | 11.6 | 12.4 | 7.2; 4.0 |
| ITCH mix: 51 copies at 10M/s, with 500 µs of clock skew | 28.1 | 11.1 | 11.9 | 5.5; 3.9 |
| RITCH's artificial ITCH day: 5,574 updates, seconds apart | | 15.7 | 16.8 | 25; 7.2 |
| Random values as wide as a 24-byte record's fields | 25.3 | 22.4 | 24.0 | 5.5; 4.2 |
| Random values of 62 bits | 50.2 | 40.1 | 42.9 | 17; 12 |

**ITCH misses the target by 1 to 1.4 bytes.** In the mix, the id has 16 bits, the time 19, the price 15, the spread 7, the sizes 16 and the control byte 8; rounding a row to bytes takes 3.5, and the header and layout 8.
A model with four encodings a field saved 1 to 2.5 bits of each, and cost one more control bit, so it would gain about 0.5 bytes there and lose on the generator. Rows at bit offsets would gain 0.44.

A refresh is three extended rows and a compact one, and its old source time makes the next update extended too. Where refreshes are a third of the updates, the mean is 15 bytes.

## Speed

Encode; decode, for the generator. Best of five.

| Updates in a batch | 1 | 2 | 8 | 50 | 300 |
|---|---|---|---|---|---|
| 24-byte records, AVX2 | 12.5; 9.5 | 6.8; 5.1 | 2.0; 1.6 | 1.7; 1.3 | |
| AVX-512 | 42; 35 | 37; 31 | 8.8; 7.5 | 6.1; 4.6 | 5.8; 4.2 |
| AVX2 | 40; 35 | 27; 24 | 12; 9.0 | 10; 7.9 | 9.4; 7.6 |
| Portable | 41; 35 | 30; 27 | 21; 20 | 19; 18 | 19; 18 |
| Frame bytes an update | 31.3 | 19.9 | 11.4 | 9.0 | 8.6 |

**Roofline.** Memory traffic allows about 0.6 ns: one line in and 9 bytes out, or 48 bytes of stores. Instructions are the limit. The AVX-512 decoder has about 300 vector operations for 8 updates,
which four pipes need 2.8 ns for, and it takes 3.7 with its data in the first-level cache. The encoder takes 4.6, of which the scalar placement of rows is 1.3 and the layout 0.4. To come nearer to 0.6 ns, a format needs fewer
operations, which here means more bytes. A small batch costs 55 to 110 ns more than before, at both ends together, beside 13 µs of system calls.

| Change, by itself | Effect |
|---|---|
| No spare bit for a wide encoding that many samples use | 0.08 to 0.27 bytes less |
| The decoder keeps the constants of the last layout, and one update takes the scalar kernel | Decoding a batch of 1: 78 → 47 ns |
| Whole vectors stored, instead of 16-byte pairs | 4.0 → 3.8 ns, within the noise |
| Mask registers instead of bitwise selection. Not taken | Decoding 4.0 → 5.3 ns: GCC 12 emits a comparison for each test |
| Constants loaded in the loop, or scheduling flags. Not taken | 0 to 5 ns less for a batch of 1, and up to 1.2 ns more an update for large ones |
| Extended rows with unrolled, branch-free sizes. Not taken | Within the noise |

**A wrong guess.** The origin offset first kept its 16 bits, which saturate after 4 ms. A frame holds three times as many updates, so a takeover's backlog looked older than before, and a busy reader
had a gap (`LongTakeoverBacklog`). It now has 32 bits, and an extended row is a byte shorter as well.

## Multicast uses them too

A second format for multicast would have to pay for itself in latency. Four alternating runs on an idle 32-vCPU machine, format 5 without a key against format 6 with one; µs, median (range):

| Measure | Format 5 | Format 6 |
|---|---|---|
| `one-remote-host`, p50 | 16.3 (13.5-17.1) | 14.8 (13.8-15.4) |
| `one-remote-host`, p99 | 73 (61-94) | 76 (66-90) |
| `deployed`, remote p50 | 67.5 (64.4-68.0) | 67.4 (61.6-70.5) |
| `deployed`, remote p50 in bursts | 103 (95-113) | 110 (93-116) |
| `deployed`, remote p99 | 220 (218-241) | 240 (225-279) |
| `deployed`, worst remote p99.9 | 1,020 (627-1,947) | 778 (681-1,069) |

In three more pairs, `max-rate-multicast` with steps of 2 s held 23.3M updates/s (23.3-23.8) before and 23.3M (21.8-27.1) after. Its `live_bytes_per_update` fell from 25.2 to 8.5, and that of `deployed`,
which has an opening, a refresh cycle and small batches, from 25.6 to 10.9.

Every pair of ranges overlaps, so the 24-byte records were deleted. Commit da0d0f7 has them. The live feed keeps a type with 40-byte updates, because firms write its senders.

In `stage_bench`, without the kernel or a key, the sender takes 10.5 ns an update (10.5-14.6) instead of 9.2 (7.2-9.6), and the receiver's ranges overlap. If no update is compact, the sender takes 24 instead of 14
and the receiver 29 instead of 23, for 31 bytes instead of 50.

In `feed_receive_bench`, with its system calls and without a key, the live feed's receiver takes 7.3 ns an update (7.1-7.3) instead of 6.9 (6.3-7.2) for sends of 1,500. For sends of 1 and 35 the ranges overlap.
