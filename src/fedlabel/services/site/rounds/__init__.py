"""A site's part in rounds: its log, its sums and draws, and the timing of its replies."""
