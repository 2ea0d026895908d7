"""An audit of the documented promises, through the public API and commands only. See docs/guarantees.md."""
