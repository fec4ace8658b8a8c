"""120 days of arrivals. Class 1 disappears after day 5, and class 4 first appears on day 100."""

import numpy as np

from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.metrics import compute_class_average_precision
from tests.support.central_run import CentralRun
from tests.support.defect_data import draw_defects

ROUNDS_PER_DAY = 48
UNITS_PER_ROUND = 400
INITIAL_UNIT_COUNT = 30_000
REPORT_DAYS = (2, 5, 20, 50, 100, 101, 102, 104, 120)


def get_pool_size(round_index):
    return INITIAL_UNIT_COUNT + UNITS_PER_ROUND * round_index


def main():
    features, labels = draw_defects(2_500_000, feature_count=32, class_count=5, defect_rate=0.002)
    test_features, test_labels = features[-100_000:], labels[-100_000:]
    days = (np.arange(len(labels)) - INITIAL_UNIT_COUNT) / UNITS_PER_ROUND / ROUNDS_PER_DAY
    is_absent = ((labels == 1) & (days > 5)) | ((labels == 4) & (days < 100))
    rows = np.arange(len(labels))
    rows[is_absent] = np.flatnonzero(labels == 0)[: is_absent.sum()]
    run = CentralRun(features[rows], labels[rows], candidate_count=INITIAL_UNIT_COUNT)
    for round_index in range(REPORT_DAYS[-1] * ROUNDS_PER_DAY + 1):
        run.run_round(get_pool_size(round_index), 42)
        if round_index / ROUNDS_PER_DAY in REPORT_DAYS:
            probabilities = predict_probabilities(run.get_classifier(), test_features)
            precisions = compute_class_average_precision(test_labels, probabilities)[1:]
            print(f"day {round_index // ROUNDS_PER_DAY:3}", precisions.round(3), flush=True)


if __name__ == "__main__":
    main()
