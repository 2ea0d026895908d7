# A remote site's receivers crashed if the stream had a mirror group

**Found by** an independent model-run test: `core-remote-receiver-crashes-with-mirror.py`.

**Symptom.** With `network.mirror_group`, each spinning receiver of a remote or unicast site got SIGSEGV at its start.

**Cause.** The cluster's group turns the mirror thread on by default. A site's view removed the group, but not the thread, which then had no socket.

**Fix.** `make_view` removes both together.

**Test.** `SitesConfig.OnlyASiteWithTheMirrorGroupHasMirrorThreads`.
