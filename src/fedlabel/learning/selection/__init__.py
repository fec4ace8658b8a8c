"""Pure functions that decide which units get a label, and how many."""
