"""One module for each promise. Every check yields a message for each violation."""
