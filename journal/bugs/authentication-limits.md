# Replays after a restart, copied senders and the shared key (open)

**Found by** an independent model-run review of [authentication](../authentication.md). No fix has been tried.

| Symptom | Cause | What a fix needs | Expected failure |
|---|---|---|---|
| A recorded control message is accepted once more by each decoder of a restarted process, at any port. That can cause a takeover, and so can an old epoch if the wall clock went back across a restart of the cluster | The replay filter is in memory, and the tag covers neither the port nor anything that the receiver chose | A challenge from the receiver before it trusts a run | `test_restarted_server_refuses_a_probe_that_it_has_answered` |
| A sender in a cloned or restored virtual machine, or in a child of a raw `clone`, repeats nonces. Whoever sees both datagrams can forge tags | Only `fork` starts a new run | A tag that tolerates a repeated nonce, at a second AES block for each datagram | `CopiedProcess.DoesNotRepeatTheNonceOfItsOriginal` |
| A feed's sender holds the cluster's key unless `feed.key_file` is set, and every holder can send as any host. The metrics have no authentication | One shared key | A separate key for the feed by default, and one for each host | `test_feeds_sender_needs_no_key_of_the_cluster_by_default` |
