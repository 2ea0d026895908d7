# A merged book stayed valid after a loss

**Found by** reading the merge of CSV files, before any release had books.

**Symptom.** Two overlapping files each had a book reset and then, at the same time, an invalidation or a feed gap. The merged book was fresh afterwards, without the lost levels.

**Cause.** A book's rows bypass the overlap filter. It therefore did not know that the second file's reset had played, and removed that file's loss as a repetition.

**Fix.** The merge reports each such row to the filter.

**Test.** `BookFiles.OverlappingFileRepeatsTheLossThatFollowsItsReset` failed before the fix.
