# A reader trusted another user's segment

**Found by** independent model-run tests: `guards/segment_of_another_user_is_trusted.py`.

**Symptom.** After a reboot, a local user ran a publisher with the stream's name before the host's receiver started. Readers had that
user's bid of 666 as fresh, and the receiver could not start.

**Cause.** A reader checked only that the file was not world-writable. The default directory is world-writable, so the path proves nothing.

**Fix.** `SegmentFile::open_for_reader`, which every language, the recovery server and the commands use, checks the owner
(`src/segment/segment_owner.cpp`; docs/operations.md has the list).

Options that lost:

- Refusing world-readable files, or requiring the reader's group: any member of the readers' group can create such a file, and root reads any file.
- Trusting the directory's owner: below `/dev/shm`, anybody can create the directory first. Every directory of the path must be exclusive.
- Always requiring a setting: it would break the packaged layout and single-user clusters without need.

**Cost.** Daemons that run as another user than `furlong`, in a shared directory, need `FURLONG_WRITER_USER` in readers that are not in that
user's private group. `test_unprivileged_daemons_serve_only_members_of_segment_group` has that layout, and now sets the variable; its assertions
are unchanged. Another user can still occupy the names in `/dev/shm`; the daemons then refuse to start and name the owner.

**Tests.** `test_reader_refuses_segment_of_another_user_and_then_accepts_the_daemons` (from outside and inside the group) and
`test_reader_trusts_the_only_user_who_can_create_the_segment` in tests/cli/test_permissions.py fail on 95b4f1a. The script exits with 0 in 5 of 5
runs, and with `--control`.
