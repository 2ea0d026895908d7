"""Runs a Furlong cluster in network namespaces, injects faults and reports what the oracle found."""
