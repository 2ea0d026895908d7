# `doctor` miscounted the sockets of a feed's group

**Found by** independent model-run tests, after `test_second_socket_on_the_feed_group_is_a_warning` had failed in a whole CI run.

**Symptom.** It reported `other_socket_count=2` for one socket.

**Cause.** The kernel returns `/proc/net/udp` in several reads, between which rows shift if other sockets open or close.

**Fix.** It counts distinct inodes, until ten passes in a row have added none. Five fixed passes still missed a socket in 2 of 20 runs of the test. `sock_diag` needs a kernel module that a host may lack.

**Test.** `test_socket_count_is_exact_while_other_sockets_open_and_close`, which fails without the fix.
