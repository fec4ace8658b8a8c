"""The one place that reads users' Parquet and CSV files."""
