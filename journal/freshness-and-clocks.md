# Freshness without synchronized clocks

**Problem.** P6 bounds the age of anything presented as fresh, whatever delayed it. Hosts' clocks have unknown offsets,
and a reader can be paused between any two instructions.

## Which clock

| Option | Verdict |
|---|---|
| `CLOCK_REALTIME` with PTP | A step makes old prices fresh, and safety would depend on another system being right. |
| `CLOCK_MONOTONIC` or `BOOTTIME` | Never stepped, but slewed: 500 ppm by ntpd, and far more by chrony after a large error. No fixed drift bound holds. |
| `CLOCK_MONOTONIC_RAW` | Chosen. Only oscillator tolerance separates two hosts, so 200 ppm is a bound. It is in the vDSO, and time namespaces shift it, so tests can skew it. |

A hypervisor can stop every clock of its guest. A receiver therefore discards its bound when a datagram's origin time would be
in the future. That is the upper end of the offset interval, and the only use that we found for it.

## Suspension

`CLOCK_MONOTONIC_RAW` also stops while the operating system is suspended. After the resume, old prices stayed fresh for the rest of their
`max_age`, and queued datagrams counted as timely. We first left that as a limit, on the wrong guess that a fix must triple the clock readings.

| Option | A call, median of 5 runs on a busy machine | Verdict |
|---|---|---|
| `CLOCK_MONOTONIC_RAW` alone | 29.9 ns | Wrong |
| `CLOCK_BOOTTIME` | Not measured | It is slewed, and on every synchronized host it differs from the raw times that programs already pass |
| A check in the writer | None | It races with the readers that it protects |
| Add `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC` in each call | 89.3 ns | Too slow |
| **The same, measured again only when the raw clock has advanced 100 µs** | 29.8 ns | Chosen |

The raw clock runs while the kernel freezes tasks, which sleeps for at least 500 µs, and while it stops and starts the devices. So no suspension fits
between two readings that are 100 µs apart. The difference is kept as the maximum of samples that can only be too low. It is therefore exactly 0 on a host
that never slept, and otherwise processes agree within about one clock reading. A time namespace's share of it is subtracted.

The test models the kernel's clocks, because the development machine cannot suspend. Without a clock source that runs in a suspension, the kernel measures it with
the real-time clock, to about a second.

## One-sided bound

The starting design kept an offset interval. Only its lower end is ever used, and that needs only the request leg of a
probe: sent at local t, answered with publisher time p, so offset ≥ t − p. A slow reply costs nothing.

Where to keep it: a header field would need an epoch tag and a seqlock, and each reader would compute the drift for each
update. Instead the receiver writes a control record with a bound that already includes 20 ms of drift (4 µs), and
renews it before any record that it would not cover. The reader adds one constant. Drift during `max_age` itself is
covered by shortening `max_age` by 1/1024, which is why `clock_drift_ppm` is limited to 900.

The chain of bounds had one root, the recovery server on the publisher's host. With that one process down, every bound
decays at 200 µs a second, and all hosts are blind after 5 s although no datagram is lost. So the sender thread also
answers probes, and receivers ask it only when their bound's source is older than 250 ms.

## `is_fresh` is a function

A flag computed once per batch is wrong after one slow callback. A clock read for each update costs about 20 ns, more than
the whole 15 ns budget at 64M updates/s. `Delivery::is_fresh()` reads the clock when called, so only programs that ask
pay, and the answer is right at the moment of asking.

## Arrival time

Kernel receive timestamps are on the wall clock, and a backward step would make a queued datagram look new. The start of
the last receive call that drained the socket is a lower bound that needs no timestamp. It is about a microsecond early
when spinning, and after a pause it makes the whole backlog stale, which is right.

## Two clocks on one host

Found by review: a segment in a directory on disk survives a reboot, with times from the old boot that lie in the new
clock's future. A reader that attached before the writer restarted would have shown them as fresh. A container with its own
time namespace has the same effect. The header now carries the boot id and the namespace's offset. Another boot counts as no
segment, and another namespace is an error.

## Old updates under drift

The audit found deadlines 25 to 125 µs too late on a host that caught up on updates of 1.5 to 2.4 s ago. The bound held for the present, and the clocks had also drifted since those updates.
No price was wrongly fresh, since the allowed age covers the drift over `max_age`. Correcting each origin time would cost every update a multiplication. The receiver instead writes a bound with a
horizon of twice the age before updates older than 20 ms, and the usual one once it has caught up.
