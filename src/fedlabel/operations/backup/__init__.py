"""Backup and restore of one site: its store and its segments."""
