"""Compare the ways in which a label can spend its privacy budget over many model versions.

Labels of one class arrive evenly over the first versions. A result is the signal-to-noise ratio of
the class mean after the last version, relative to one sum in which all labels spend everything.
"""

import numpy as np
from scipy.linalg import toeplitz


def create_amplitudes(version_count: int, arrival_count: int) -> dict[str, np.ndarray]:
    """Return matrices whose column s has a label of version s's amplitude in each sum."""
    coefficients = np.cumprod(np.append(1, 1 - 0.5 / np.arange(1, version_count)))
    versions = np.arange(1, version_count + 1)
    shares = -np.expm1(-2 / np.minimum(versions, arrival_count))
    log_remaining = np.append(0, np.cumsum(np.log1p(-shares)))[:-1]
    remaining = np.exp(np.minimum(np.subtract.outer(log_remaining, log_remaining), 0))
    return {
        "independent noise": np.eye(version_count),
        "square root": np.tril(toeplitz(coefficients)) / np.linalg.norm(coefficients),
        "growth rate": np.tril(np.sqrt(shares[:, None] * remaining)),
    }


def main() -> None:
    for version_count, arrival_count in (14, 14), (224, 224), (672, 672), (224, 48):
        arrivals = (np.arange(version_count) < arrival_count) / arrival_count
        matrices = create_amplitudes(version_count, arrival_count)
        ratios = {name: np.linalg.norm(matrix @ arrivals) for name, matrix in matrices.items()}
        decoder = np.linalg.inv(matrices["square root"]).sum(axis=0)
        ratios["square root, as a prefix sum"] = 1 / np.linalg.norm(decoder)
        results = ", ".join(f"{name} {ratio:.2f}" for name, ratio in ratios.items())
        print(f"{version_count} versions, labels in the first {arrival_count}: {results}")


if __name__ == "__main__":
    main()
