# The feed socket's own coalescing delay was fresh

**Found by** independent model-run tests: `reports/gro_delay_of_feed_sockets_is_fresh.py`.

**Symptom.** Quotes of 30 ms were fresh at a `max_age` of 10 ms.

**Cause.** Under a `gro_flush_timeout`, the kernel holds datagrams for a socket with `UDP_GRO`. 3024de6 had deleted the check for that.

**Fix.** `InterfaceBinding` turns the option off for a feed socket while its interface, or one below it, has a timeout. It checks once a second.

**Cost.** Such an interface's feed is received without coalescing, which takes more CPU.

**Test.** `test_feed_socket_does_not_coalesce_on_an_interface_with_a_flush_timeout` fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
