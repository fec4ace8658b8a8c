"""What every node process needs: its configuration, TLS, the federation file and logs."""
