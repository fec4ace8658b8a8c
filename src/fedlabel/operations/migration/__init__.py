"""The one migration of data that release 0.1.0 stored. See docs/upgrading.md."""
