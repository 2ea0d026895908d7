# A resumed host made every unicast reader stale

**Found by** simulation seed 104037845 at b9c99a53.

**Cause.** A host whose writer was paused for a second still forwarded, so it stayed a reporter. When it resumed, it confirmed old samples of every forwarding host, and the median round trip became 1 s.
The samples that it had dropped then had a timeout of 2 s, so no new ones corrected that. Meanwhile the sender made one batch in 2 ms, and noticed no failed host. With a `max_age` of 3 ms, readers everywhere were stale every 80 ms.

**Fix.** Only the receipt of a host's newest confirmed sample sets its round trip. Ignoring every late receipt would hide an overload, in which all are late.

**Test.** `MembershipTest.OldReceiptsOfAResumedReporterDoNotRaiseTheRoundTrip`.
