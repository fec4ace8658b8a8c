"""A site's unlabeled frames: segments, deduplication and scans."""
