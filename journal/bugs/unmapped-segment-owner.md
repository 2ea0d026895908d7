# A reader in a user namespace trusted any user's segment

**Found by** independent model-run tests of [the owner check](untrusted-segment-owner.md): `tools/user_namespace_reader_trusts_any_owner.py`,
`tools/reader_with_capability_ignores_writer_user.py`.

**Symptom.** In a rootless container, another local user's bid of 666 was fresh. Separately, a reader with a file capability was refused, and told to set
the variable that it had.

**Cause.** A user namespace shows every unmapped owner and group as 65534, and the check compared their names. The variable was read by `secure_getenv`.

**Fix.** Such an owner is unknown, and is trusted only in an exclusive directory. `O_NOATIME` tells a reader's own file from those. The variable is ignored
only by a set-user-ID program.

**Cost.** A reader in a rootless container no longer accepts another user's segment in `/dev/shm`: nothing there tells the daemons' from an impostor's.

**Test.** `test_reader_in_a_user_namespace_trusts_an_unmapped_owner_only_in_an_exclusive_directory` and
`test_reader_with_a_file_capability_honours_the_writer_user`, seen to fail without the fix. The second script exits with 0 in 5 of 5 runs, and with `--control`. The first
now stops in its setup, which expects that reader to accept the daemons' segment in a world-writable directory; its control passes.
