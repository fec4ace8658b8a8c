"""Verdicts in the caller's process."""

import concurrent.futures
import hashlib
import os
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from fedlabel.client import Client, JsonObject, Source
from fedlabel.errors import ConflictError, FedlabelError, InvalidInputError
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.services.predictions import ProductionModel, VerdictList
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.tables.frames import FrameBatch

if TYPE_CHECKING:
    from fedlabel.storage.images.extractor import Extractor

_REFRESH_WAIT_SECONDS = 1.0


class _Snapshot(NamedTuple):
    """The outcome of the last refresh that reached the source."""

    model: ProductionModel | None
    digest: str
    refusal: str
    """Why `model` is `None`."""
    monotonic_time: float


class Predictor:
    """Gives verdicts like `POST /v1/predictions`, without sending a frame. It is thread-safe.

    `source` is a `Client` of a site, whose approved version and threshold then apply, or the path
    of a file from `fedlabel model export`. A call first checks `source` for a change, if the last
    check is older than `refresh_seconds`. While `source` fails, the last model applies, and each
    result has a warning. `extractor` is the path of the ONNX model for images.

    Without an approved, trained version, the constructor and the methods raise `ConflictError`.
    """

    def __init__(
        self,
        source: Client | str | Path,
        extractor: str | Path | None = None,
        *,
        refresh_seconds: float = 1.0,
    ) -> None:
        self._source = source if isinstance(source, Client) else Path(source)
        self._refresh_seconds = refresh_seconds
        self._snapshot = self._read_snapshot(_Snapshot(None, "", "", 0.0))
        self._failure = ""
        self._refresh_thread = threading.Thread()
        self._next_refresh_time = time.monotonic() + refresh_seconds
        self._lock = threading.Lock()
        model, _ = self._get_model()
        self._extractor: Extractor | None = None
        if extractor is not None:
            from fedlabel.storage.images import extractor as module  # It loads image libraries.

            self._extractor = module.Extractor(Path(extractor), model.metadata.extractor)

    def predict_features(self, features: ArrayLike, group_id: str | None = None) -> JsonObject:
        """Return the verdict on one pack, from a row of `features` for each of its frames."""
        model, warnings = self._get_model()
        rows = _convert_features(features, model.feature_count)
        return _predict_pack(model, warnings, rows, list(map(str, range(len(rows)))), group_id)

    def predict_images(
        self, paths: Iterable[str | Path], group_id: str | None = None
    ) -> JsonObject:
        """Return the verdict on one pack, from the image file of each of its frames."""
        if isinstance(paths, str | Path) or not (paths := list(paths)):
            raise InvalidInputError(f"paths must be a list of image files, not {paths!r}")
        if self._extractor is None:
            raise InvalidInputError("images need a Predictor with an extractor")
        model, warnings = self._get_model()
        if model.metadata.extractor is None:
            warnings.append("The model names no extractor, so the given one is not verified.")
        elif model.metadata.extractor != self._extractor.settings:
            raise ConflictError("the model needs another extractor now; create a new Predictor")
        with concurrent.futures.ThreadPoolExecutor(count_usable_cpus()) as executor:
            features = list(executor.map(self._extractor.compute_features, map(Path, paths)))
        rows = _convert_features(features, model.feature_count)
        frame_ids = [os.fsencode(path).decode(errors="replace") for path in paths]
        return _predict_pack(model, warnings, rows, frame_ids, group_id)

    def predict_groups(self, source: Source) -> JsonObject:
        """Return what `Client.predict_groups` does for a Parquet or CSV file."""
        model, warnings = self._get_model()
        batches = model.read_table(source if isinstance(source, bytes) else Path(source))
        return _convert_result(model.predict_groups(batches), warnings)

    def _get_model(self) -> tuple[ProductionModel, list[str]]:
        """Only the first check after a successful one is awaited, so an outage stalls no line."""
        with self._lock:
            if time.monotonic() >= self._next_refresh_time and not self._refresh_thread.is_alive():
                self._refresh_thread = threading.Thread(target=self._refresh_model, daemon=True)
                self._refresh_thread.start()
            thread = self._refresh_thread
        if thread.is_alive() and not self._failure:
            thread.join(_REFRESH_WAIT_SECONDS)
            with self._lock:
                if thread.is_alive():
                    self._failure = self._failure or "no answer yet"
        with self._lock:
            snapshot, failure = self._snapshot, self._failure
        if snapshot.model is None:
            raise ConflictError(snapshot.refusal)
        age = time.monotonic() - snapshot.monotonic_time
        warning = f"The model may be outdated: it was last confirmed {age:.0f} s ago ({failure})."
        return snapshot.model, [warning] if failure else []

    def _refresh_model(self) -> None:
        snapshot, failure = self._snapshot, "an unexpected error"
        try:
            snapshot, failure = self._read_snapshot(snapshot), ""
        except FedlabelError as error:
            failure = str(error)
        finally:
            with self._lock:
                self._snapshot, self._failure = snapshot, failure
                self._next_refresh_time = time.monotonic() + self._refresh_seconds

    def _read_snapshot(self, previous: _Snapshot) -> _Snapshot:
        now = time.monotonic()
        try:
            content = self._read_content(previous.digest)
            digest = hashlib.sha256(content).hexdigest() if content else previous.digest
            if previous.model and digest == previous.digest:
                return previous._replace(monotonic_time=now)
            exported = OnnxModel(content)
            model = ProductionModel(
                exported.predict_probabilities, exported.feature_count, exported.metadata
            )
        except ConflictError as error:
            return _Snapshot(None, "", str(error), now)
        return _Snapshot(model, digest, "", now)

    def _read_content(self, known_digest: str) -> bytes:
        """Return nothing if the site's model has `known_digest`."""
        if isinstance(self._source, Client):
            return self._source.download_production_model(known_digest)
        try:
            if content := self._source.read_bytes():
                return content
        except OSError as error:
            raise InvalidInputError(f"cannot read {self._source}: {error.strerror}") from error
        raise InvalidInputError(f"{self._source} is empty")


def _convert_features(features: ArrayLike, feature_count: int) -> np.ndarray:
    if hasattr(features, "columns"):
        raise InvalidInputError(
            "features is a table, whose column names would be ignored; pass an array in the "
            "model's order, or the table's file to predict_groups"
        )
    try:
        if np.iscomplexobj(features):
            raise TypeError("its values are complex")
        with np.errstate(over="ignore"):
            rows = np.atleast_2d(np.ma.asarray(features, np.float32).filled(np.nan))
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"features is not an array of real numbers: {error}") from error
    if rows.shape[1:] != (feature_count,):
        raise InvalidInputError(
            f"features has shape {rows.shape}; expected (frame_count, {feature_count})"
        )
    if len(invalid_rows := np.flatnonzero(~np.isfinite(rows).all(axis=1))):
        raise InvalidInputError(f"no verdict, because frame {invalid_rows[0]} is not finite")
    return rows


def _convert_result(result: VerdictList, warnings: list[str]) -> JsonObject:
    return dict(msgspec.to_builtins(result), warnings=result.warnings + warnings)


def _predict_pack(
    model: ProductionModel,
    warnings: list[str],
    features: np.ndarray,
    frame_ids: list[str],
    group_id: str | None,
) -> JsonObject:
    group_ids = pa.array(["pack"] * len(features), pa.string())
    batch = FrameBatch(pa.array(frame_ids, pa.string()), features, group_ids)
    result = _convert_result(model.predict_groups([batch]), warnings)
    return dict(result["items"][0], group_id=group_id, warnings=result["warnings"])
