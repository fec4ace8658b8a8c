"""The calibration and the draw of a round read the same units, whose regions are found once."""

import threading

import numpy as np
import xxhash

from fedlabel.core import codec
from fedlabel.learning.model.region_map import RegionMap, assign_regions

_MAX_BATCH_COUNT = 128

_lock = threading.Lock()
_regions: dict[tuple[int, int], np.ndarray] = {}
"""By hashes of the inputs. It holds no features."""


def get_regions(region_map: RegionMap, features: np.ndarray) -> np.ndarray:
    """Like `assign_regions`. It is thread-safe."""
    key = (
        xxhash.xxh3_128_intdigest(codec.encode((region_map, features.dtype.str))),
        xxhash.xxh3_128_intdigest(features.ravel().data),
    )
    with _lock:
        if key not in _regions:
            if len(_regions) == _MAX_BATCH_COUNT:
                del _regions[next(iter(_regions))]
            _regions[key] = assign_regions(region_map, features)
        return _regions[key]
