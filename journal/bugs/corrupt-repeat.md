# A corrupt second line counted as healthy

**Found by** independent model-run tests: `connectors/corrupt_second_line_counts_as_healthy.py`.

**Symptom.** Its counter rose, and none of its datagrams counted as dropped.

**Cause.** A repeat was counted without its checksum.

**Fix.** The first datagram of each coalesced batch is verified, and every one once a line has had a wrong checksum.

**Cost.** One more checksum for each batch of repeats.

**Test.** `UdpSourceTest.CorruptRepeatIsCountedAsDropped` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
