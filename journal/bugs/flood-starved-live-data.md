# A flood of a receiver's own port starved its live data

**Found by** sending invalid datagrams to a receiver in a private network namespace, beside a stream of 10M updates/s.

**Symptom.** At 29M invalid datagrams a second the host was live for 10% of the time, lost live data and took a snapshot. A new host likewise missed 0.9M live updates while it received a large snapshot.

**Cause.** The loop made up to 64 receive calls on each of its other sockets for one on the live socket.

**Fix.** Behind a backlog on those sockets, each call is followed by one for live data. A recovering host does so only once its live socket is half full, since it would have to hold that data and copy it twice.
The host was then live for 99% of the time in two runs, and the new host missed nothing.

**What stays.** A flood that exceeds a recovery server's thread fills its socket, which drops real requests too. Hosts then depend on another server.

**Tests.** `ReceiverTest.ReadsLiveDataDuring*`.
