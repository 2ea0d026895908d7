# A refused reload stopped a publisher, changed a key, or dropped metrics

**Found by** independent model-run tests: `open-operators/refused_reload_stops_the_active_publisher.py`, `open-operators/metrics_drop_a_stream_whose_reload_was_refused.py`,
`open-connectors/refused_reload_changes_cluster_key.py`.

**Symptom.** After a file that the receivers refused, the supervisors stopped a stream's only publisher, and the exporter lost the stream. A bad key file of the feed was refused after the cluster's key had changed.
A receiver also removed streams by a file that it refused, and a later independent test found that the supervisors applied a refused change of the partitions.

**Cause.** `furlong up`, the units' supervisors, `StreamPool`, `HostListReloader` and the exporter each had their own rules, and some applied a part before they judged the rest.

**Fix.** `require_reloadable(running, reloaded, host)` is the one verdict. It covers every stream that the process serves and their key files, and changes nothing. Each process calls it before it applies anything.
The exporter follows the file that its daemon has applied. A change of a `key_file` path, or between a `[feed]` and a linked handler, is now refused instead of ignored.

The first form judged all streams of the file, so that every process of a host had the same verdict. An independent model-run test broke it: after one stream's documented restart with other partitions, the daemons
of the other streams refused every later reload, and a rotation blinded their readers. A process cannot know what the streams that it does not serve run with
(`test_daemons_reload_after_a_stream_that_they_do_not_serve_has_changed_its_partitions`).

**Cost.** One stream's bad change delays the good changes of the others in the same process, while another stream's publisher applies them, as during a rolling reload. That part is open:
`test_publisher_of_another_stream_refuses_the_file_too` is its expected failure. A process that restarts reads the file as it is, even if a reload has refused it.

**Test.** `test_change_of_a_streams_publisher_is_refused_by_every_process`, `test_bad_key_file_of_the_feed_keeps_the_clusters_key`. Both fail without the fix, as does
`test_change_of_the_partitions_starts_and_stops_no_publisher`.
