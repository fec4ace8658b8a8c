"""The queue of the experts: picks, claims and answers."""
