"""The scenarios of the quality benchmark, and the code that writes them."""
