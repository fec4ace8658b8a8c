"""Frame images, which are served only from the configured directory."""

from pathlib import Path
from urllib.parse import unquote

from fedlabel.services.web.endpoints import Download

MAX_IMAGE_BYTES = 32 * 1024**2
# SVG is absent because it can hold scripts.
_IMAGE_TYPES = {
    ".png": "image/png",
    ".jpg": "image/jpeg",
    ".jpeg": "image/jpeg",
    ".webp": "image/webp",
    ".gif": "image/gif",
    ".bmp": "image/bmp",
}


def find_image(image_directory: Path, image_uri: str) -> Path | None:
    """Return the image file in `image_directory` that a path or `file://` URI names, if any."""
    if image_uri.startswith("file://"):
        image_uri = unquote(image_uri.removeprefix("file://"))
    try:
        path = (image_directory / image_uri).resolve(strict=True)
        is_servable = (
            path.is_relative_to(image_directory.resolve())
            and path.suffix.lower() in _IMAGE_TYPES
            and path.is_file()
            and path.stat().st_size <= MAX_IMAGE_BYTES
        )
    except (OSError, ValueError, RuntimeError):
        return None
    return path if is_servable else None


def read_image(path: Path) -> Download:
    return Download(path.read_bytes(), _IMAGE_TYPES[path.suffix.lower()])
