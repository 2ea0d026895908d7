# A writer that crashed at some points cost its readers a gap

**Found by** a model-run review of the documents: P8 promised a restart without a gap, and the segment format listed exceptions.

**Symptom.** The successor of a writer that died inside a table entry, or before the checkpoint that follows a new symbol, an invalidation, a feed gap or a new epoch, discarded
the table. Its readers lost the updates of the downtime in a `host_recovery` gap.

**Cause.** A trade cannot be applied twice, and a half-written entry has neither its old sequence nor certainly its old volume. The replay also handled only plain updates.

**Fix.** The writer copies an entry to the header's change log before it changes it, and clears the log at each checkpoint. Its successor takes that copy if the checksum fits, and
replays every kind of record from the checkpoint. Ids that are new since then start empty again. The log also has a new epoch's description, which takes several records.
Only a crash inside an install cannot resume, and readers get that install's gap anyway.

Logging only the sequence and the volume is cheaper, but the successor could not verify the entry, so damage could pass as a crash.

**Test.** `WriterResume` stops the real writer after each word that it stores, and compares the successor's table. On the commit before the fix, both of its tests fail at step 8, where the successor has no table.

**Cost.** 16 more stores for each update, to two cache lines that no reader loads. Not measured.
