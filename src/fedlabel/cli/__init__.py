"""The `fedlabel` command."""
