"""A rendered thermal image of a battery pack, in the centikelvin counts of a radiometric camera."""

import numpy as np

HOT_SPOT_POSITION = (0.65, 0.46)
"""As fractions of the width and the height."""


def render_pack(width: int = 640, height: int = 512, seed: int = 0) -> np.ndarray:
    """Return uint16 samples of 3 rows of 8 cells at about 301 K, with a hot spot of 12 K."""
    generator = np.random.default_rng(seed)
    x, y = np.meshgrid(np.linspace(0, 1, width), np.linspace(0, 1, height), sparse=True)
    column, row = 10 * x, 4 * y + 0.5

    def compute_cell_mask(position: np.ndarray, cell_count: int, sharpness: float) -> np.ndarray:
        is_inside = (position > 1) & (position < cell_count + 1)
        return is_inside * np.tanh(sharpness * np.sin(np.pi * position) ** 2)

    cell_kelvin = generator.normal(5, 0.45, (5, 11))[row.astype(int), column.astype(int)]
    kelvin = 294 + 2.5 * np.exp(-((x - 0.5) ** 2 + (y - 0.5) ** 2) / 0.15)
    kelvin += cell_kelvin * compute_cell_mask(column, 8, 7) * compute_cell_mask(row, 3, 25)
    squared_distance = (x - HOT_SPOT_POSITION[0]) ** 2 + 0.5 * (y - HOT_SPOT_POSITION[1]) ** 2
    kelvin += 12 / (1 + squared_distance / 0.0012) + generator.normal(0, 0.06, (height, width))
    return np.round(100 * kelvin).astype(np.uint16)
