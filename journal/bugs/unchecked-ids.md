# A standby with other ids continued the stream

**Found by** independent model-run tests: `cluster/rewound_standby_with_other_ids_swaps_prices.py`. Version 0.3.0 has it too.

**Symptom.** A standby's handler rewound, and gave two symbols each other's ids. It reported that it was ready. After its takeover, one symbol's bid was the other's fresh bid, without a gap.

**Cause.** One matching update counted as proof of equal ids. The definitions preceded the host's snapshot, so nothing compared them. The comparison of tables also
missed a symbol that had an id which the stream did not use.

**Fix.** When the comparison skips messages that may have definitions, at a snapshot or a lap of the ring, the standby is unverified until it has compared all symbols. It does that
as soon as its feed has reached the compared position, by id and by symbol. A symbol that its own feed gap has invalidated differs if the stream has it at another id;
`standby/rewind_with_gap_skips_symbol_check.py` showed that the first fix skipped those.

**Test.** `RewoundStandby.WithExchangedIds*` and `WithIdsThatTheStreamLacksDoesNotContinueIt` failed before. Each script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** A linked standby reads both tables once after each snapshot of its host. If a symbol moves to another id within a feed gap of a standby that has yet to compare, that standby differs until its handler has restated the symbol.
