"""The workload of the profile "mistakes": a misbehaving feed, Python and C readers, and truth by symbol."""
