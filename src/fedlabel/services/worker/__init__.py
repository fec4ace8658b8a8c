"""The distributed pool: worker processes, and the client that site servers use."""
