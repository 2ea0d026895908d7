# One loop for each role, over a two-way transport

**Problem.** `Transport` only sent. When to read which socket was decided in `src/node`, which the simulation does not link, and the
simulation drained one merged queue before every poll. So the deferral of live data, the gate on timers and a blocked recovery server's
wake-up time were never simulated. The two had already diverged: the simulated active publisher left its groups, and the real one did not.

**Decisions.**

- One `Transport` for each thread, with a channel for each receive queue. With one for each socket, waiting would have needed a second
  interface. State machines see only its sending half, `DatagramSink`, so a unit test implements one function.
- The clock and the transport are virtual, not template parameters: each call is next to a system call or a clock reading.
- Joining and leaving run on a thread of their own. They take the kernel's RTNL lock, and they happen at a takeover, when the publishing
  thread has least time. In a `perf` trace of four takeovers on a busy development machine, that thread ran for 0.5 to 0.65 ms each time.
- A standby skips the pass in a `poll` that directly follows a feed message, and otherwise runs one 4 µs after the last. Before, the
  documented loop of `publish` and `poll` cost a standby one system call for each message.
- The sender's decoder has private counters. An atomic increment would have put a locked instruction on every receiver's path.

**A wrong guess.** Simulating the production loop was expected to find a fault. The 41 simulation tests passed unchanged.
