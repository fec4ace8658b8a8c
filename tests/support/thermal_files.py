"""A rendered thermal scene, and the radiometric JPEG files of cameras."""

import io
import struct

import numpy as np
import tifffile
from PIL import ExifTags, Image

_PLANCK_R1, _PLANCK_R2, _PLANCK_B, _PLANCK_O = 15_000.0, 0.0125, 1400.0, -6000
_SEGMENT_BYTES = 30_000


def render_celsius(has_hot_spot=True, seed=0):
    """Return 120 by 160 pixels: a pack at 30 °C before a wall at 22 °C, with a spot at 45 °C."""
    celsius = np.random.default_rng(seed).normal(22, 0.05, (120, 160))
    celsius[20:100, 15:145] += 8
    rows, columns = np.indices(celsius.shape)
    celsius += has_hot_spot * 15 * np.exp(-((rows - 37) ** 2 + (columns - 62) ** 2) / 60)
    return celsius.astype(np.float32)


def encode_tiff(seed):
    output = io.BytesIO()
    tifffile.imwrite(output, render_celsius(seed=seed))
    return output.getvalue()


def convert_to_centikelvin(celsius):
    return np.round((celsius + 273.15) * 100).astype(np.uint16)


def _encode_jpeg(make, model, marker, segments):
    exif, output = Image.Exif(), io.BytesIO()
    exif.update({ExifTags.Base.Make: make, ExifTags.Base.Model: model})
    Image.new("RGB", (320, 240), "purple").save(output, "JPEG", exif=exif)
    encoded = b"".join(struct.pack(">HH", marker, len(data) + 2) + data for data in segments)
    return output.getvalue()[:2] + encoded + output.getvalue()[2:]


def encode_flir_jpeg(celsius, is_compressed=False, sensor_record_type=1, is_png_swapped=True):
    """Encode a black body at distance 0, at the offsets that ExifTool documents."""
    signal = _PLANCK_R1 / (_PLANCK_R2 * np.expm1(_PLANCK_B / (celsius.astype(float) + 273.15)))
    counts = np.round(signal - _PLANCK_O).astype("<u2")
    data = counts.tobytes()
    if is_compressed:
        samples = counts.byteswap() if is_png_swapped else counts
        Image.fromarray(samples).save(output := io.BytesIO(), "PNG")
        data = output.getvalue()
    sensor = struct.pack("<HHH26x", 2, *counts.shape[::-1]) + data
    calibration = bytearray(1024)
    struct.pack_into("<6f", calibration, 32, 1, 0, 293.15, 293.15, 293.15, 1)
    struct.pack_into("<3f", calibration, 88, _PLANCK_R1, _PLANCK_B, 1)
    struct.pack_into("<if", calibration, 776, _PLANCK_O, _PLANCK_R2)
    content = struct.pack(">4s16xIII32x", b"FFF", 100, 64, 2)
    content += struct.pack(">H10xII12x", 32, 128, len(calibration))
    content += struct.pack(">H10xII12x", sensor_record_type, 128 + len(calibration), len(sensor))
    content += calibration + sensor
    starts = range(0, len(content), _SEGMENT_BYTES)
    segments = [
        b"FLIR\0\1" + bytes([index, len(starts) - 1]) + content[start : start + _SEGMENT_BYTES]
        for index, start in enumerate(starts)
    ]
    return _encode_jpeg("FLIR Systems AB", "FLIR E40", 0xFFE1, segments)


def encode_dji_jpeg():
    return _encode_jpeg("DJI", "M3T", 0xFFE3, [bytes(32_768)] * 20)
