"""The directory of one organization: its certificates, node configurations and processes."""
