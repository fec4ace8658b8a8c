"""Checks of the privacy claims, on a site's own records and on local simulations."""
