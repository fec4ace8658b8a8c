"""The HTTP endpoints of a site server."""
