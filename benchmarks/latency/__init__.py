"""Latency of one private sum, of saving a label and of the labeling page."""
