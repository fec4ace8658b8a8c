"""Deployment, local clusters, backup and migration."""
