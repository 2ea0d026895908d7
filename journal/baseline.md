# The baseline

The baseline is commit fe4cd69. It is the first on which `replay`, `same-host`, `cross-host`, `slow-readers` and `nak-storm` all
run at full size with no violation and with a repair amplification of at most 3. Three runs on a quiet 32-vCPU machine:

| Scenario | Result |
|---|---|
| `replay`, 698,387 real ticks | The final state equals the independently computed one |
| `same-host` | 10.0M/s with 20 readers; p50 2.0 to 2.3 µs, p99.9 0.2 to 2.2 ms; a reader has 10.6 MB of its own; no allocation |
| `cross-host` | Bursts of 10.0M/s; remote p50 20 to 24 µs, p99.9 149 to 192 µs; a receiver has 134 MB |
| `slow-readers` | Publisher rate ratio 1.00, latency ratio 0.98 to 1.04 |
| `nak-storm` | Amplification 1.07 to 1.12, everyone live within 134 ms, publisher rate ratio 1.00, **latency ratio 1.09 to 1.73** |

The last figure is above 1.05; [repair-coalescing.md](repair-coalescing.md#60-hosts-on-32-cores) examines it.

The NAK storm was the last of these to work, long after most of the tuning, so fe4cd69 is already fast and a comparison with it
shows little. Commit d5cddca is the untuned reference: the starting design, with readers that poll a cursor. It did everything above
except the storm at 10M updates/s, where its amplification was 5 to 22.
