# `record --overwrite` kept parts that it cannot decompress

**Found by** independent model-run tests: `tools/record_overwrite_keeps_xz_parts.py`.

**Symptom.** A part compressed with xz remained, and the new recording was numbered after it, with no message.

**Cause.** Only a file whose header shows that it is the part is removed, and only gzip and zstd are decoded.

**Fix.** With a `.xz`, `.bz2`, `.lz4` or `.zip` part, the command names it and exits before it removes anything. To remove it by its name could delete another
file, such as `day.240108.xz`.

**Cost.** The operator moves or removes such a file.

**Test.** `RecordingParts.OverwriteRemovesNothingIfAPartHasAnUnsupportedCompression`, seen to fail without the fix. The script requires the removal, and exits with 2
at the refusal. A copy that also accepts a refusal with unchanged file names exits with 0 in 5 of 5 runs, and with `--control`.
