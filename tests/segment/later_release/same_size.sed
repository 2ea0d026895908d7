# Nothing that changes the regions.
