"""A run on separate machines, with the feeder, readers and checker of the scenarios."""
