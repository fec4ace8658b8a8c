"""Compiles kernels when their module is imported, so that forked workers share the code."""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

from fedlabel.storage.node.cache import prepare_cache_directory

Function = TypeVar("Function", bound=Callable[..., Any])

_INLINED_MODULES = "compiler", "hashing", "quantization", "score_bounds", "simd"
_IN_TREE_CACHE = Path(__file__).with_name("__pycache__")

if not (os.environ.get("NUMBA_CACHE_DIR") or os.access(_IN_TREE_CACHE, os.W_OK)):
    prepare_cache_directory()  # Numba raises an error unless it can write its cache somewhere.


def declare_input(dtype: Any, dimension_count: int = 1) -> Any:
    """Return the Numba type of a C-contiguous array that may be read-only."""
    return numba.types.Array(dtype, dimension_count, "C", readonly=True)


def compile_kernel(*argument_types: Any, allocates: bool = True) -> Callable[[Function], Function]:
    """Compile a function that releases the GIL, and cache it on disk for the target CPU.

    Without `allocates`, Numba omits reference counting, which costs calls in inner loops.
    """
    options = {"nogil": True, "cache": True, "error_model": "numpy", "_nrt": allocates}

    def decorate(function: Function) -> Function:
        # Numba validates a cache entry against the function's own file only. The entry's file name
        # includes the qualified name, so this also invalidates it when inlined code changes.
        function.__qualname__ += f"_{_compute_inlined_source_digest()}"
        return cast(Function, numba.njit([argument_types], **options)(function))

    return decorate


@functools.cache
def _compute_inlined_source_digest() -> str:
    paths = [Path(__file__).parent / f"{name}.py" for name in _INLINED_MODULES]
    return xxhash.xxh3_64_hexdigest(b"".join(path.read_bytes() for path in paths))


def inline_function(function: Function) -> Function:
    """Make `function` callable from kernels."""
    return cast(Function, numba.njit(function, forceinline=True, error_model="numpy"))
