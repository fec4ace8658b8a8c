"""One mechanism for each kind of query: its validation, sensitivity, noise and privacy cost.

`compute_vector` returns a site's exact vector, and `draw_noise` its share of the noise. Neither
leaves the site except through `fedlabel.core.replies`.
"""
