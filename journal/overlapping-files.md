# CSV files that overlap

## Problem

Two exports of 60% of a feed each, merged by `convert`, counted every trade of their common 20% twice. Only a whole copy was refused, by
a checksum of its first 64 KiB. We had called the rest undetectable, because equal rows in two files may be one trade or two. That holds
for one row, but not for a file: where two exports overlap, all their trades are equal, and two venues' files soon differ.

| Option | Verdict |
|---|---|
| Count equal trades once, as for DBN | Loses volume for two venues' files with times in seconds |
| Refuse any equal trade | Refuses both ordinary uses |
| An option | The default would still be wrong for one of them |
| **Decide by the other trades, warn, and refuse files that fit neither case** | Chosen |

An input's equal rows are removed until it has a trade that an earlier input lacks, although that one covers the symbol and the time. Such
a trade after a removal is an error, and so are more equal trades than different ones. Quotes are removed too: an export that ends inside one
timestamp would otherwise replace the other's later quote.

The two exports now merge to the original 3,960,768 rows, byte for byte. The filter takes about a third of a merge's time, 0.35 µs a row with
40,000 symbols, in cache misses. A single file does not pass through it.

Still ambiguous: two venues' files whose trades in the common time are all equal. They count once, with a warning, unless `venue_id` differs.

## A price that is not a number

Data-frame libraries write an absent side as `NaN`, so a refusal would reject ordinary files. A failed calculation writes the same. It stays an
absent side, which is never a wrong price, and the first one in each column is reported. So is a size without a price.

Of 142 variants of two small files, as spreadsheets and people write them, one other was misread without a message: seconds in a column
named `time_ms`. Times may count from any origin, so no range rules that out, and a refusal would break files that 0.2.0 read. But the ranges of
the four units for the years 1990 to 2050 do not overlap, so a first time in another unit's range now causes a warning that names the right column. It is needless
for relative times that start in such a range, such as `time_ns` from 0.6 to 2.5 s. A unit that is too coarse overflows, and that error names the column too.
Of 280 variants of four files, none is now misread without a message.
