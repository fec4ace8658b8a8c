"""A site server's side of the distributed pool."""
