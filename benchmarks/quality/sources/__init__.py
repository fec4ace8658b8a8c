"""Scripts that embed images and texts once, for the scenarios to draw from.

They need torch, transformers and pyarrow, which fedlabel does not all depend on, so they
run in their own environment and import nothing from fedlabel.
"""
