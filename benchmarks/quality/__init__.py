"""The label-efficiency benchmark. See docs/quality.md."""
