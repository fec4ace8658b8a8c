"""A whole federation as processes on one machine."""
