"""The parts of `fedlabel ingest`: uploaders, and the watcher with its index."""
