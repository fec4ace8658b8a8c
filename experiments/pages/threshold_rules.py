"""Compares default alarm thresholds. See journal/alarm-threshold.md.

    python -m experiments.pages.threshold_rules SCENARIO SIMULATION_OUTPUT

Each site sets a threshold from its own labels. The figures are F1 as a share of the best
threshold's: the median and the minimum over the sites on the test set, and then the same on a
sample of each site's own pool, if that has 30 defects.
"""

import sys
from pathlib import Path
from unittest import mock

import numpy as np
from scipy.special import expit, logit
from sklearn.isotonic import IsotonicRegression
from sklearn.linear_model import LogisticRegression

from benchmarks.quality.dataset import Dataset, read_features
from experiments.pages.recorded_runs import read_last_classifier, read_sites
from fedlabel.learning.model import decisions, thresholds
from fedlabel.learning.model.defect_search import compute_defect_scores


def find_best_f1(is_defect, scores):
    """Return the best F1 and its threshold. `is_defect` may hold probabilities."""
    order = np.argsort(-scores)
    values = 2 * is_defect[order].cumsum() / (np.arange(1, len(order) + 1) + is_defect.sum())
    return values.max(), scores[order][values.argmax()]


def compute_f1_share(is_defect, scores, threshold):
    is_alarm = scores >= threshold
    f1 = 2 * np.sum(is_alarm & is_defect) / (is_alarm.sum() + is_defect.sum())
    return f1 / find_best_f1(is_defect, scores)[0]


def fit_curve_threshold(is_defect, scores, share):
    probabilities = np.stack([expit(-scores), expit(scores)], axis=1)
    with mock.patch.object(decisions, "_BREAK_EVEN_SHARE", share):
        return logit(thresholds.estimate_threshold(probabilities, is_defect))


def list_thresholds(is_defect, scores, pool_scores):
    """Return each rule's threshold on the log odds."""
    platt = LogisticRegression(C=10).fit(np.c_[[*scores, -20, 20]], [*is_defect, False, True])
    slope, offset = max(platt.coef_.item(), 1e-3), platt.intercept_.item()
    isotonic = IsotonicRegression(out_of_bounds="clip").fit(scores, is_defect)
    return {
        **{f"fixed at {value}": logit(value) for value in (0.5, 0.2, 0.1)},
        "top 1% of the pool": np.quantile(pool_scores, 0.99),
        "best F1 on the labels": find_best_f1(is_defect, scores)[1],
        "Platt curve at 0.4": (logit(0.4) - offset) / slope,
        "Platt, pool's F1": find_best_f1(expit(slope * pool_scores + offset), pool_scores)[1],
        "isotonic, pool's F1": find_best_f1(isotonic.predict(pool_scores), pool_scores)[1],
        **{
            f"curve with errors at {share}": fit_curve_threshold(is_defect, scores, share)
            for share in (0.2, 0.3, 0.4, 0.5)
        },
    }


def main():
    dataset, output_directory = Dataset(Path(sys.argv[1])), Path(sys.argv[2])
    classifier, shares = read_last_classifier(output_directory), {}
    test = compute_defect_scores(classifier, read_features(dataset.directory / "test.parquet"))
    for site in read_sites(dataset, output_directory):
        scores, pool = (compute_defect_scores(classifier, rows) for rows in site[::2])
        rules = list_thresholds(site.labels > 0, scores, pool) if len(scores) else {}
        for name, threshold in rules.items():
            on_test, on_pool = shares.setdefault(name, ([], []))
            on_test.append(compute_f1_share(dataset.test_labels > 0, test, threshold))
            if np.count_nonzero(site.sample_truth) >= 30:
                on_pool.append(compute_f1_share(site.sample_truth > 0, pool, threshold))
    for name, lists in shares.items():
        print(f"{name:26}", *(f"{np.median(part):.2f} ({min(part):.2f})" for part in lists if part))


if __name__ == "__main__":
    main()
