# One envelope, authentication and its nonces

**Problem.** [A source address was the only credential](bugs/unauthenticated-datagrams.md), and every added field needed a new format and a stop of the whole cluster.
[docs/wire-format.md](../docs/wire-format.md#envelope) has the bytes. The claims are numbered for [the review](#an-independent-review).

## The attacker

It can read, drop, delay, repeat and forge datagrams with any source address, and has no key. It must not make a wrong or old price fresh. It can always make readers stale, by dropping.
A holder of the key is trusted: a signature would cost 19 µs to make and 45 to verify.

## The algorithm

Nanoseconds for a tag, on AMD Zen 5.

| Algorithm | 100 to 128 B | 1,400 to 1,472 B | Verdict |
|---|---|---|---|
| XXH3, the checksum | 7 | 25 | No key |
| AES-128-GMAC through OpenSSL's EVP | 192 | 366 | Most of the first figure is parameter handling |
| **The same through `CRYPTO_gcm128_*`** | 70 | 220 | Chosen. It is a public header, and a test compares its tags with EVP's |
| GMAC of intel-ipsec-mb | 24 | 67 | x86 only |
| Poly1305 of libsodium | 274 | 610 | |
| AEGIS-128L | 49 | 127 | Not in Debian 12 |

With the envelope's own work, `envelope_bench` on a busy machine gives:

| Datagram | Seal: no key; key | Verify: no key; key |
|---|---|---|
| 128 B | 20; 135 | 11; 131 |
| 1,472 B | 47; 355 | 40; 302 |
| 8,972 B | 162; 1,510 | 157; 1,420 |

So a key costs about 2 ns an update at each end, once for all destinations, and 0.24 µs of a lone update's latency. The envelope is 32 bytes longer, or 0.2 bytes an update.
[Whole scenarios](packed-frames.md#multicast-uses-them-too) show no difference.

## Nonces

GMAC is forgeable once two datagrams share a key and a nonce.

1. **The key** is HMAC-SHA256(secret, purpose ":" stream), cut to 128 bits. The cluster and its feed, and two streams, never share one. A stream's name has no colon.
2. **The nonce** is a random 64-bit run id and a 32-bit counter, which `EnvelopeWriter::seal_datagram` raises before every tag. It depends on no content: heartbeats and repairs send different bytes under one sequence.
3. **A run has one writer.** `EnvelopeWriter` cannot be copied or moved. Each encoder has its own. Copies of a `HostContext` share one, as they share the transport, which one thread uses at a time.
4. **A run ends** with its process, before the counter would wrap, and in the child of a `fork`, which a `pthread_atfork` handler counts. The id comes from `getentropy` at the first datagram, so it needs no clock and no stored state.
5. **A reload keeps the run and the counter.** A key that returns therefore meets no earlier nonce.
6. **Two runs collide** with a probability of n²/2^65 for n runs under one key. 60 hosts with four writers each, restarted daily for a year, have 88,000 runs and 2 × 10^-10, which is NIST SP 800-38D's limit of 2^-32.
   Hence the advice to rotate yearly. A start time in the id would be worse, because a cluster starts within one second.
7. **The tag has 96 bits**, and covers all but itself, the checksum and the stream id, which selects the key. A forgery of 9,000 bytes succeeds with a probability of about 2^-87.

Not covered: a virtual machine that is cloned or restored with a running sender, and a child of a raw `clone`, continue a run.

A key for each run, derived from its id, was rejected. Colliding ids would still share a key, forgeries under any one run are accepted everywhere, and each unknown id would cost a receiver a derivation before its tag could be checked.

## Replays

| Datagram | Why a replay changes nothing |
|---|---|
| Live data, its fragments, repairs, chunks | 8. An epoch and a sequence have one content, and an origin time is an age. Freshness needs a clock bound from a probe's reply for that epoch |
| Probes, statuses, requests | 9. They name their source host and their destination under the tag, and `ReplayFilter` accepts each nonce once |
| The live feed | 10. A session and a sequence have one content, and the feed time is an age, except with `age_from = "arrival"` |
| The feed's repair requests | They have a cookie of their source address and port under the tag, and `ReplayFilter` accepts each nonce once. A status counts only for the request whose time it repeats. The review below preceded them |
| Replies to the feed's clock probes | 11. A reply repeats its prober's random nonce. Without that, the reply to one publisher could bound the clock of another, whose probe times are on a different clock |

The filter keeps each run's 32 highest counters, and not a window of consecutive ones: a server that answers 1,000 hosts uses counters that are far apart at each. It never forgets a run, since an attacker with more recorded runs than a fixed
table has entries could otherwise cycle through them. Only authentic runs take its 144 bytes.

**What remains.** A process accepts a control message that was recorded before its start, once, unless it has seen 33 later ones of that run. That is a long delay, which an attacker on the path can cause anyway. An old request lacks the server's new cookie,
and an old reply the prober's new nonce, which leaves announcements and reports. A challenge for each new run would close this. It was rejected because it drops a new publisher's first status in every failover, and makes every host answer a multicast.
A time window was rejected because no wall clock has to be right anywhere else.

## Keys

- `parse_config` only makes a `KeyStore`, which reads its file when an envelope's writer or reader is constructed. So `furlong top` needs no access to the key, and no way to start a daemon can omit the check: without a decision, the store throws.
- The feed's key is derived from the cluster's unless `feed.key_file` is set. One line of configuration then protects both, and a firm that does not trust the sender's machine gives it a file of its own.
- A host without a key drops tagged datagrams. Its probes would get no answer anyway, and this way its log names the cause.
- The checksum stays, and is read only when the tag fails. It tells corruption and another version from a wrong key.

## Additions

The envelope has the body's size, so a body can grow in front of its payload. `StatusMessage` and `ChunkHeader` hold structs of the segment for the state machines, but their bytes come from a list of fields, so a change of the segment
cannot move a field on the wire. An assertion on each struct's size and a test of every byte catch a field that the list lacks. Separate structs would have needed the same list twice, once for each direction.

The entries of a snapshot still are `InstrumentState`s, and a packed row has fixed fields. More data for each needs a new message type.

## An independent review

The review tried to build a counterexample to each claim, from the code and on real daemons in a network namespace. It found no repeated nonce, no forgery, and no replay that makes a wrong or old price fresh.

**Tags.** `Gmac` gives the tag of a NIST vector, and Nettle's tags up to 8,948 bytes (`gmac_test.cpp`). A whole feed datagram's key, key id and tag also agree with Nettle's HMAC and GCM.

**Replays.** A cluster of 2 publishers and 5 other hosts was recorded through a handover, and started again with empty segments, the same key and other prices. Both recordings (13,000 datagrams with multicast, 38,000 with
the rotation, the feed's and its clock replies included) were replayed with their source addresses, in order and shuffled. That went on during a publisher's crash, restarts of a receiver and of both publishers, and pauses of the feed's sender.
None of 39,000 fresh answers had a price of the first run or came later than `max_age` into a pause of the sender. The takeover took as long as without replays, and publishers that got only the old feed started no epoch.

| Claims | Verdict |
|---|---|
| 1, 2, 4, 5, 7 | They hold. Repairs, chunks and repeated heartbeats are sealed when they are sent, so none keeps a retired key |
| 3 | It holds, but only by convention: a copy of a `HostContext` on another thread would race on the counter. The sender and forwarding threads each make their own |
| 6 | It holds for 60 hosts. With 1,000, the same restarts reach 2^-32 in three weeks, so the advice is one of runs, and not of time |
| 8 | It holds for updates. Heartbeats of one sequence differ in their origin times and flags, and a receiver ignores the flags of an earlier origin time. A recording from before a restart of the whole cluster has a lower epoch only because an epoch's counter is at least the wall clock in milliseconds. If that clock went back, a replay forces one election |
| 9 | "Once" holds for each decoder, and not for each process. A publisher has three: active, following and its sender's. Ports are outside the tag too, so a delayed server's announcement can pass for a witness's answer. That can cause a takeover, as dropping can; epochs keep it correct |
| 10, 11 | They hold. A replayed reply was true when it was made, and its bound only loosens |

| Finding | Change |
|---|---|
| `furlong key retire` without `promote`, or after two, deleted the new key, kept the old one and reported success. A rotation for a lost key then revoked nothing | The file marks the added key as `pending`, and each step checks that |
| A feed's sender reloaded its keys after a send. If it made no call during a rotation, its next updates had the retired key, and became a feed gap | It reloads before the send |
| A fragment did not name its forwarder. Sent again to each of 12 hosts, one made 132 copies. It could displace a host's own shard, and its receipt credited the source address | Its tag covers the forwarder's address. The same replay now makes no copy |
