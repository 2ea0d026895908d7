# A rotation dropped the key's access control list

**Found by** independent model-run tests: `open-reports/key_rotation_drops_access_control_list.py`.

**Symptom.** After `furlong key add`, the file's group could read the key, and the daemons' user could not.

**Cause.** The new file got the old mode, whose group bits are the list's mask, but not the list. Likewise it kept a list that it had inherited from its directory, which the old mode then activated.

**Fix.** The new file gets exactly the old list, or none.

**Test.** `test_rotation_keeps_the_access_control_list`, `test_rotation_does_not_inherit_the_list_of_the_directory`. Both fail without the fix.
