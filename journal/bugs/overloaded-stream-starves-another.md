# An overloaded stream made a quiet one on its thread stale

**Found by** independent model-run tests: `open-operators/overloaded_stream_blinds_a_quiet_one.py`.

**Symptom.** A stream of 2,000 updates/s was 1.3 to 1.6 s behind, and overflowed its own socket.

**Cause.** A round gave each stream one pass. The quiet stream's pass read at most 16 small datagrams, and a recovering stream's drained two channels for many milliseconds.

**Fix.** A stream with a backlog repeats its pass for as long as the previous round's longest pass took, and for at most 2 ms.

**Cost.** A stream can wait for up to 2 ms, instead of one pass, for each other stream that has a backlog. With unicast, all streams still share one socket, which overflows for all if its thread cannot read it.

**Test.** `StreamSchedulerTest.StreamWithCheapPassesKeepsUpBesideOneWithLongPasses`.
