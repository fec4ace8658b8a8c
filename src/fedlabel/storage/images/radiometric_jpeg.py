"""The temperatures that a thermal camera stores beside the rendered picture of a JPEG file."""

import io
import struct

import numpy as np
from flyr import FlyrThermogram
from flyr.records import RecordIndex, parse_flir_record_metadata
from flyr.thermal import parse_camera_info
from PIL import Image
from PIL.JpegImagePlugin import JpegImageFile

_FLIR_SEGMENT_HEADER_BYTES = 8
_FLIR_RECORD_HEADER_BYTES = 32
"""The size of a directory entry, and of the header of the sensor data."""
_MIN_DJI_SENSOR_BYTES = 2 * 640 * 512


def read_temperatures(image: JpegImageFile) -> np.ndarray | None:
    """Return float32 degrees Celsius, or `None` if `image` has no sensor data."""
    segments = [data for _, data in image.applist if data.startswith(b"FLIR\0")]
    if segments:
        return _decode_flir(b"".join(data[_FLIR_SEGMENT_HEADER_BYTES:] for data in segments))
    byte_count = sum(len(data) for name, data in image.applist if name in ("APP3", "APP4"))
    if byte_count >= _MIN_DJI_SENSOR_BYTES:
        raise ValueError("only the manufacturer's software can calibrate this sensor data")
    return None


def _compute_median_gradient(counts: np.ndarray) -> float:
    """The wrong byte order multiplies the sensor noise between adjacent pixels by 256."""
    return float(np.median(np.abs(np.diff(counts.ravel().astype(np.int32)))))


def _decode_flir(content: bytes) -> np.ndarray:
    """Use the parts of `flyr.unpack`, without its Python loop over the pixels."""
    stream = io.BytesIO(content)
    directory_offset, entry_count = struct.unpack_from(">II", content, 24)
    directory = io.BytesIO(content[directory_offset:])
    entry_count = min(entry_count, len(content) // _FLIR_RECORD_HEADER_BYTES)
    entries = (parse_flir_record_metadata(directory, index) for index in range(entry_count))
    records = {entry[1]: entry for entry in entries if entry}
    _, _, offset, byte_count = records[RecordIndex.RAW_DATA.value]
    width, height = struct.unpack_from("<HH", content, offset + 2)
    data = content[offset + _FLIR_RECORD_HEADER_BYTES : offset + byte_count]
    if data.startswith(b"\x89PNG"):
        Image.open(io.BytesIO(data)).verify()  # The decoder ignores the checksums of the pixels.
        # Most cameras write little-endian samples, although PNG specifies big-endian.
        samples = np.asarray(Image.open(io.BytesIO(data)))
        counts = min(samples.byteswap(), samples, key=_compute_median_gradient)
    else:
        counts = np.frombuffer(data, "<u2", width * height)
    calibration = parse_camera_info(stream, records[RecordIndex.CAMERA_INFO.value])
    # flyr attenuates by sqrt(distance / 2) twice, and FLIR's software by sqrt(distance) once.
    calibration["object_distance"] /= 2
    with np.errstate(invalid="ignore", divide="ignore"):
        celsius = FlyrThermogram(counts.reshape(height, width), calibration).celsius
    return np.asarray(celsius, np.float32)
