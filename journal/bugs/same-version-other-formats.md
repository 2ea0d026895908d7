# Changed formats kept the version of 0.4.0

**Found by** independent model-run tests of the upgrade from bfa04fb.

**Symptom.** A reader of 0.4.0 attached to a segment with books, and stayed blind without a refusal. A C program of 0.4.0 loaded the new library, whose options have another layout.

**Cause.** Books changed an entry's checksum, and the options were reordered, while the segment format stayed 6 and the soname 0.4.

**Fix.** The release is 0.5.0, with its own soname, and the wire and segment formats are 7. A reader of 0.4.0 is refused with both versions.

**Test.** The tests of another format's refusal cover the mechanism. The earlier release's own programs are not part of the test suite.
