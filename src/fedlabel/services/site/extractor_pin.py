"""Ensures that the features of all sites' images come from one model and preprocessing."""

import fcntl
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedlabel.core import codec
from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.storage.node.files import write_file


class ExtractorPin(NamedTuple):
    """Its methods may block."""

    declared: ExtractorSettings | None
    shared_file: Path | None
    """In a local cluster without a `declared` extractor: holds that of the first upload."""

    def get_settings(self) -> ExtractorSettings | None:
        if self.declared or self.shared_file is None or not self.shared_file.exists():
            return self.declared
        return codec.decode(self.shared_file.read_bytes(), ExtractorSettings)

    def check_upload(self, settings_json: str) -> None:
        """`settings_json` is the extractor that an upload names, or is empty."""
        try:
            settings = msgspec.json.decode(settings_json or "null", type=ExtractorSettings | None)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InvalidInputError(f"the parameter extractor is invalid: {error}") from error
        expected = self.declared or (settings and self._register_settings(settings))
        if settings != expected:
            raise ConflictError(
                "the federation accepts only features from the extractor "
                f"{msgspec.json.encode(expected).decode()}; give the images with --extractor "
                "and a copy of that model"
            )

    def _register_settings(self, settings: ExtractorSettings) -> ExtractorSettings | None:
        if self.shared_file is None:
            raise ConflictError(
                "the federation file pins no extractor; add it with `fedlabel federation "
                "set-extractor`, and install the file at every organization"
            )
        with self.shared_file.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not self.shared_file.exists():
                write_file(self.shared_file, codec.encode(settings))
        return self.get_settings()
