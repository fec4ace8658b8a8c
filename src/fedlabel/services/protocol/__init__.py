"""The public log that the coordinator and all sites replicate."""
