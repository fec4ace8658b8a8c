"""The site server, the coordinator and the worker."""
