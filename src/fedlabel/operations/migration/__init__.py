"""The one migration of data that earlier releases stored. See docs/upgrading.md."""
