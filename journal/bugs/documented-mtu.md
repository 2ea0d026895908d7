# The documented `mtu` for user-defined kinds was refused

**Found by** an independent model-run test: `distribution/documented_mtu_for_user_kinds_is_refused.py`.

**Symptom.** The smallest `mtu` that the manual gave for 7 or more kinds was refused, and the error named no value.

**Cause.** The chunk's header had grown, and the manual had not followed.

**Fix.** The manual has the present sizes, and the error names the smallest `mtu`.

**Test.** `Config.AcceptsTheDocumentedMtuForUserKinds`, which fails if a format changes that size again.
