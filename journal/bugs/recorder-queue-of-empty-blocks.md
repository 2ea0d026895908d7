# A slow disk was buffered for 5 s instead of 2M updates

**Found by** independent model-run tests: `storage/slow_disk_buffers_five_seconds.py`.

**Symptom.** A stall of 29 s at 60,000 updates/s lost over a million updates.

**Cause.** The queue holds 512 blocks, and one was added every 10 ms, however small.

**Fix.** While the queue is not empty, only full blocks are added.

**Cost.** A recorder that is killed while its disk is behind also loses its last partial block.

**Test.** `RecorderTiming.StalledDiskBuffersAMinuteOfAQuietStream`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
