"""Fault injection, recorded client histories, and the checker of the five promises."""
