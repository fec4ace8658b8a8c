"""The variants of the ablation, by name."""

from dataclasses import replace

from experiments.discovery.harness.alliance import Split
from experiments.discovery.harness.trial import Variant

_CELLS_ONLY = Split(index_share=0.04)
_KERNEL = Variant(_CELLS_ONLY, refit_columns="kernel")

VARIANTS = {
    "default": Variant(),
    "fast": Variant(options={"learning_rate": 2}),
    "at_once": Variant(options={"candidate_rate": 3}),
    "directed": Variant(options={"exploration_share": 0.1, "min_purity": 0.03}),
    "plain_refit": replace(_KERNEL, split=Split(), refit_columns="plain"),
    "whitened_refit": replace(_KERNEL, refit_columns="whitened"),
    "kernel_refit": _KERNEL,
    "default_examples": Variant(example_label=5, has_search=False),
    "search_examples": Variant(_CELLS_ONLY, example_label=5),
}
"""The variants with examples import five units of class 5 before the second batch."""
