"""The variants of the ablation, by name."""

from dataclasses import replace

from experiments.discovery.harness.alliance import Split
from experiments.discovery.harness.trial import Variant

_CELLS_ONLY = Split(index_share=0.04)
_INDEX = Variant(Split(statistics_share=0.08, tail_share=0.09, index_share=0.2), max_test_count=200)
_KERNEL = Variant(_CELLS_ONLY, refit_columns="kernel")
_ALL = replace(_KERNEL, split=_INDEX.split, max_test_count=_INDEX.max_test_count)

VARIANTS = {
    "default": Variant(),
    "default_index_split": Variant(_INDEX.split),
    "fast": Variant(options={"learning_rate": 2}),
    "at_once": Variant(options={"candidate_rate": 3}),
    "directed": Variant(options={"exploration_share": 0.1, "min_purity": 0.03}),
    "plain_refit": replace(_KERNEL, split=Split(), refit_columns="plain"),
    "whitened_refit": replace(_KERNEL, refit_columns="whitened"),
    "kernel_refit": _KERNEL,
    "index": _INDEX,
    "index_fast": replace(_INDEX, options={"learning_rate": 2}),
    "all_without_pseudo_labels": replace(_ALL, has_pseudo_labels=False),
    "all_generous": replace(_ALL, split=replace(_ALL.split, index_share=0.35)),
    "all_reference": replace(_ALL, split=Split(reference_rate=0.6)),
    "all": _ALL,
    "all_lean": replace(_ALL, split=Split(0.06, 0.07, 0.15)),
    "default_examples": Variant(example_label=5, has_search=False),
    "search_examples": Variant(_CELLS_ONLY, example_label=5),
    "all_examples": replace(_ALL, example_label=5),
}
"""The variants with examples import five units of class 5 before the second batch."""
