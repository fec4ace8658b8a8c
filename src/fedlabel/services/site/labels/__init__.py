"""Picks, claims and labels as immutable events. It owns the keys under `labels/`."""
