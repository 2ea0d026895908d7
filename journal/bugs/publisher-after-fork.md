# A child of `fork` that uses its parent's `Publisher` gets SIGSEGV (open)

**Found by** an independent model-run review of [the documented limits](../documented-limits.md).

**Cause.** The child lacks the segment's mapping, so that it cannot be a second writer. No call checks for that. The header forbids the use, but the result should be an error. No fix has been tried.

**Expected failure.** `test_child_of_fork_that_uses_the_publisher_gets_an_error`.
