"""A site's own model: the shared one, refitted without noise on the site's labels.

It is a Gaussian process classifier whose prior mean is the shared model. It holds features of
labeled frames, so it must stay at its site. See journal/site-model.md for the constants.
"""

import numpy as np
import scipy
from msgspec.structs import replace

from fedlabel.learning.model.classifier import (
    Classifier,
    KernelTerm,
    compute_softmax,
    predict_probabilities,
)
from fedlabel.learning.model.decisions import FALLBACK_THRESHOLD, predict_classes
from fedlabel.learning.model.embedding import Embedding, compress_features, embed_features
from fedlabel.learning.model.fill_values import replace_fill_values
from fedlabel.learning.model.thresholds import MAX_DEFECT_SHARE, estimate_threshold

POOL_SAMPLE_COUNT = 3000
_LANDMARK_COUNT = 256
_MAX_DIRECTION_COUNT = 512
_WHITENING_RIDGE = 0.1
_TYPICAL_SQUARED_NORM = 0.25
_KERNEL_GAMMA = 3.0
"""The inverse of the squared norm that the embedding gives a row of `_TYPICAL_SQUARED_NORM`."""
_LINEAR_DEVIATION = 2.0
_KERNEL_DEVIATION = 12.0
_BIAS_DEVIATION = 5.0
_MIN_PRIOR_LOGIT = -8.0
"""Labels can outweigh the shared model even where it rules out their class."""
_LABEL_ERROR_RATE = 0.1
_MAX_ITERATION_COUNT = 100
_PASS_COUNT = 2
"""The first pass takes the unlabeled frames of a missed class for normal."""
_MAX_CLUSTER_SHARE = 0.1
"""Of the pool, near the labels of a class. It is about 0.5 if the features do not separate it."""
_MIN_CLUSTER_LABEL_COUNT = 5
_MAX_SHIFT_P_VALUE = 0.02
_SHIFT_DEVIATION = 4.0
"""Of a slope along the mean of a class with few labels, for each standard deviation of the pool."""
_MIN_CLASS_WEIGHT = 20
"""Pseudo-labels complete the labels of a class to this total weight."""
_MIN_ALARM_PROBABILITY = 0.5
_POOL_WEIGHT_RATIO = 0.3
"""In the preliminary pass, of the whole pool sample to the labels of the smallest class."""


def _fit_embedding(sample: np.ndarray) -> Embedding:
    """Whiten `sample`. The shared embedding may have dropped the directions of a missed class."""
    sample = replace_fill_values(sample)
    centers, deviations = sample.mean(axis=0), sample.std(axis=0)
    scales = np.where(deviations > 0, 2 * deviations, 1)
    scaling = Embedding(centers.astype(np.float32), scales.astype(np.float32), scales, scales)
    compressed = compress_features(scaling, sample)
    means = compressed.mean(axis=0)
    _, singular_values, vectors = np.linalg.svd(compressed - means, full_matrices=False)
    variances = singular_values[:_MAX_DIRECTION_COUNT] ** 2 / len(sample) + 1e-6
    squared_gains = 1 / (variances + _WHITENING_RIDGE * variances.mean())
    squared_gains *= _TYPICAL_SQUARED_NORM / (variances @ squared_gains)
    projection = np.ascontiguousarray(vectors[:_MAX_DIRECTION_COUNT].T * np.sqrt(squared_gains))
    return replace(scaling, projection=projection, offsets=-means @ projection)


def _select_landmark_rows(labels: np.ndarray) -> np.ndarray:
    """Take rows from the classes in turn, because a uniform sample would miss the rare ones."""
    ranks, generator = np.zeros(len(labels)), np.random.default_rng(0)
    for label, count in enumerate(np.bincount(labels)):
        ranks[labels == label] = generator.permutation(count)
    return np.argsort(ranks, kind="stable")[:_LANDMARK_COUNT]


def _list_clustered_classes(
    similarities: np.ndarray, landmark_rows: np.ndarray, labels: np.ndarray
) -> list[int]:
    """Return the defect classes whose landmarks are nearer to each other than to the pool."""
    classes, landmark_labels = [], labels[landmark_rows]
    for label in np.flatnonzero(np.bincount(landmark_labels)[1:] >= _MIN_CLUSTER_LABEL_COUNT) + 1:
        columns = similarities[:, landmark_labels == label]
        # A landmark's highest similarity is that to itself.
        nearest = np.sort(columns[landmark_rows[landmark_labels == label]], axis=1)[:, -2]
        is_near = columns[len(labels) :].max(axis=1) >= np.median(nearest)
        if is_near.sum() < _MAX_CLUSTER_SHARE * len(is_near):
            classes.append(int(label))
    return classes


def _list_shifted_classes(
    embedded: np.ndarray, landmark_rows: np.ndarray, labels: np.ndarray
) -> list[int]:
    """Return the defect classes whose landmarks lie beyond normal rows in the others' direction.

    The pool also holds the class's own frames, so the normal labels are a second reference.
    """
    classes, pool = list[int](), embedded[len(labels) :]
    for label in np.unique(labels[labels > 0]) if len(pool) else ():
        rows = embedded[landmark_rows[labels[landmark_rows] == label]]
        shifts = rows - pool.mean(axis=0)
        directions = shifts.sum(axis=0) - shifts
        statistic, projections = 0.0, np.sum(rows * directions, axis=1)
        for reference in pool, embedded[np.flatnonzero(labels == 0)]:
            counts = np.sum(reference @ directions.T >= projections, axis=0)
            statistic = max(statistic, -np.log((counts + 1) / (len(reference) + 1)).sum())
        # Fisher's method. Each pair of landmarks enters two ranks, so half as many are independent.
        if scipy.special.chdtrc(len(rows), statistic) < _MAX_SHIFT_P_VALUE:
            classes.append(int(label))
    return classes


def _create_linear_basis(
    embedded: np.ndarray, labels: np.ndarray, classes: list[int]
) -> np.ndarray:
    """Add the direction of each of `classes`. A few labels cannot outweigh an isotropic prior."""
    labeled, pool = np.vsplit(embedded, [len(labels)])
    axes = [_LINEAR_DEVIATION * np.eye(embedded.shape[1], dtype=np.float32)]
    for rows in (labeled[labels == label] for label in classes):
        shift = rows.mean(axis=0) - pool.mean(axis=0)
        deviation = _SHIFT_DEVIATION * min(_MIN_CLUSTER_LABEL_COUNT / len(rows), 1)
        axes.append(deviation * shift / (np.std(pool @ shift) + 1e-6))
    return np.column_stack(axes)


def _list_allowed_classes(probabilities: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Each row after the labeled ones is normal, or else has the defect of its alarm."""
    labeled, unlabeled = np.vsplit(probabilities, [len(labels)])
    threshold = estimate_threshold(labeled, labels)
    if np.count_nonzero(predict_classes(unlabeled, threshold)) > MAX_DEFECT_SHARE * len(unlabeled):
        # Labels of a missed class have pulled the threshold down to the scores of normal frames.
        threshold = max(threshold, FALLBACK_THRESHOLD)
    predictions = predict_classes(unlabeled, threshold)
    is_allowed = np.append(labels, predictions)[:, None] == np.arange(probabilities.shape[1])
    is_allowed[len(labels) :, 0] = True
    return np.asarray(is_allowed)


def _compute_pseudo_weights(probabilities: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Return the weight with which each row also counts as a defect of any class.

    Normal rows only lower the logit of a class, and could erase one that has few `labels`. So the
    likelier half of its alarms in the pool supports it, less so if labels contradict such alarms.
    """
    weights = np.zeros(len(probabilities), np.float32)
    for label in range(1, probabilities.shape[1]):
        labeled, pool = np.split(probabilities[:, label], [len(labels)])
        if len(alarms := pool[pool > _MIN_ALARM_PROBABILITY]):
            limit = np.median(alarms)
            is_confirmed, rows = labels[labeled >= limit] == label, np.flatnonzero(pool >= limit)
            precision = (is_confirmed.sum() + 1) / (len(is_confirmed) + 1)
            total_weight = precision * (_MIN_CLASS_WEIGHT - np.sum(labels == label))
            weights[len(labels) + rows] = np.clip(total_weight / len(rows), 0, 1)
    return weights


def _fit_weights(
    columns: np.ndarray,
    offsets: np.ndarray,
    is_allowed: np.ndarray,
    row_weights: np.ndarray,
    pseudo_weights: np.ndarray,
) -> np.ndarray:
    """Return the likeliest standard normal weights of `columns`, which add to the log odds."""
    class_count, rows = is_allowed.shape[1], np.flatnonzero(pseudo_weights)
    columns, offsets = np.vstack([columns, columns[rows]]), np.vstack([offsets, offsets[rows]])
    is_allowed = np.vstack([is_allowed, np.tile(np.arange(class_count) > 0, (len(rows), 1))])
    row_weights = np.vstack([row_weights, pseudo_weights[rows, None]])
    label_likelihoods = is_allowed + np.float32(_LABEL_ERROR_RATE / class_count)

    def compute_loss_and_gradient(vector: np.ndarray) -> tuple[float, np.ndarray]:
        weights = vector.reshape(-1, class_count - 1).astype(np.float32)
        # The lower limit avoids subnormal floats, which are slow.
        probabilities = compute_softmax(offsets + columns @ weights).clip(1e-15)
        joint = probabilities * label_likelihoods
        likelihoods = joint.sum(axis=1, keepdims=True)
        gradient = columns.T @ (row_weights * (probabilities - joint / likelihoods))[:, 1:]
        log_likelihood = np.sum(row_weights * np.log(likelihoods), dtype=float)
        return vector @ vector / 2 - log_likelihood, vector + gradient.ravel()

    result = scipy.optimize.minimize(
        compute_loss_and_gradient,
        np.zeros(columns.shape[1] * (class_count - 1)),
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": _MAX_ITERATION_COUNT, "ftol": 1e-6},
    )
    return np.asarray(result.x.reshape(-1, class_count - 1), np.float32)


def fit_site_model(
    shared: Classifier, features: np.ndarray, labels: np.ndarray, pool_sample: np.ndarray
) -> Classifier:
    """Return `shared` adjusted to the raw `features` and their `labels`, also of newer classes.

    Picks are not typical frames, so the rows of `pool_sample` without an alarm count as normal.
    """
    if not len(labels):
        return shared
    defect_classes = np.arange(1, max(shared.class_count, labels.max() + 1))
    prior = replace(
        shared,
        weights=np.pad(shared.weights, ((0, 0), (0, len(defect_classes)))),
        biases=np.pad(shared.biases, (0, len(defect_classes)), constant_values=_MIN_PRIOR_LOGIT),
        component_classes=np.append(shared.component_classes, defect_classes),
    )
    embedding = _fit_embedding(np.concatenate([pool_sample, features])[:POOL_SAMPLE_COUNT])
    landmark_rows = _select_landmark_rows(labels)
    term = KernelTerm(embedding, embed_features(embedding, features[landmark_rows]), _KERNEL_GAMMA)

    rows = np.concatenate([features, pool_sample])
    linear, similarities = np.hsplit(term.compute_columns(rows), [embedding.output_count])
    values, vectors = np.linalg.eigh(similarities[landmark_rows].astype(np.float64))
    nystrom_basis = (_KERNEL_DEVIATION * vectors / np.sqrt(values.clip(1e-4))).astype(np.float32)
    constants = np.full((len(rows), 1), _BIAS_DEVIATION, np.float32)
    shifted_classes = _list_shifted_classes(linear, landmark_rows, labels)
    linear_basis = _create_linear_basis(linear, labels, shifted_classes)
    columns = np.hstack([linear @ linear_basis, similarities @ nystrom_basis, constants])
    probabilities = predict_probabilities(prior, rows)
    log_prior = np.log(probabilities + np.float32(1e-30))
    offsets = log_prior[:, 1:] - log_prior[:, :1]
    row_weights = np.ones((len(rows), 1), np.float32)
    is_separated = np.zeros(probabilities.shape, np.bool_)
    classes = _list_clustered_classes(similarities, landmark_rows, labels) + shifted_classes
    pseudo_weights = _compute_pseudo_weights(probabilities, labels)
    if classes:
        # The unlabeled frames of such a class could outweigh its labels. A preliminary pass with
        # a reduced weight of `pool_sample` finds them.
        reduced_weights, label_count = row_weights.copy(), np.bincount(labels)[classes].min()
        reduced_weights[len(labels) :] = min(_POOL_WEIGHT_RATIO * label_count / len(pool_sample), 1)
        is_allowed = _list_allowed_classes(probabilities, labels)
        weights = _fit_weights(columns, offsets, is_allowed, reduced_weights, pseudo_weights)
        preliminary, merged = compute_softmax(offsets + columns @ weights), probabilities.copy()
        is_separated[:, classes] = _list_allowed_classes(preliminary, labels)[:, classes]
        merged[:, classes] = preliminary[:, classes]
        pseudo_weights = _compute_pseudo_weights(merged, labels)
    for _ in range(_PASS_COUNT):
        is_allowed = _list_allowed_classes(probabilities, labels) | is_separated
        weights = _fit_weights(columns, offsets, is_allowed, row_weights, pseudo_weights)
        probabilities = compute_softmax(offsets + columns @ weights)
    linear_weights, kernel_weights, (biases,) = np.vsplit(
        weights[:, prior.component_classes - 1], [linear_basis.shape[1], -1]
    )
    weights = np.vstack([linear_basis @ linear_weights, nystrom_basis @ kernel_weights])
    biases = prior.biases + _BIAS_DEVIATION * biases
    return replace(prior, biases=biases, kernel_term=replace(term, weights=weights))


def fit_standalone_model(
    features: np.ndarray, labels: np.ndarray, pool_sample: np.ndarray, class_count: int
) -> Classifier:
    """Return the site model that a site without the alliance would have."""
    zeros = np.zeros(features.shape[1], np.float32)
    embedding = Embedding(zeros, zeros + 1, zeros[:, None], zeros[:1])
    weights = np.zeros((embedding.output_count, class_count - 1), np.float32)
    biases = np.full(class_count - 1, _MIN_PRIOR_LOGIT, np.float32)
    prior = Classifier(embedding, weights, biases, np.arange(1, class_count))
    return fit_site_model(prior, features, labels, pool_sample)
