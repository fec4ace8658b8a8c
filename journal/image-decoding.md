# Decoding thermal images

## Problem

Pillow alone read a radiometric JPEG as its rendered picture, with the logo and the scale bar. It cut
16-bit color to 8 bits, ignored WhiteIsZero above 8 bits and `GDAL_NODATA`, and took a thumbnail or the
first frame of an animation. None of this gave an error.

## Libraries

tifffile and imagecodecs now read everything above 8 bits, at a cost of about 80 MB of wheels.

| For radiometric JPEG | Outcome |
|---|---|
| `flirimageextractor` | It needs ExifTool, and downloads DJI's binary SDK at run time. |
| `dji-thermal-cli` | It needs Python 3.12. DJI's files are refused by camera name. |
| `flyr.unpack` | 86 to 149 ms for 640 by 480 pixels on a busy machine, in a Python loop that holds the site server's GIL. |
| **flyr's record parser and calibration, with NumPy for the pixels** | Chosen: 9 to 29 ms of CPU time for the whole preview. These modules are not flyr's public interface, so its major version is pinned. |

The real files are the samples of the repositories IRimage (Pereyra Irujo) and thermal_parser. 31 of 32
files from FLIR's cameras decode. The ThermaCAM EX320 and the FLIR cores in DJI's XT series use other
byte orders, and are refused.

## Temperatures

The measure was the largest difference at any pixel, with a target of 0.1 °C.

| Reference | flyr's formula | With half the distance |
|---|---|---|
| ExifTool, and Thermimage's formula in `flirimageextractor`: 31 files | At most 0.0002 | 18 files within 0.1; at most 0.55 |
| The CSV export of FLIR Tools: one E40bx file at 5 m | 0.102 | 0.0023 |

The first row looked like proof, but flyr and Thermimage share one formula. It puts a window halfway,
and attenuates twice by the root of half the distance. IRimage attenuates once by the root of the
distance, and matches FLIR Tools within 0.001. Halving the distance makes the first nearly equal to the
second. We chose that after seeing both rows, because operators will compare with FLIR's software. The
evidence for it is one file.

## The range

The old range covered the values that fill a 2×2 block. Two rows of telemetry or a dead 2×2 block
stretched it to 0, and a hot spot of 3×1 pixels got the color of its pack. The extractor shares this
range, so ordinary images must keep theirs. Only the last rule was built.

| Rule | Why not |
|---|---|
| Percentiles | A hot spot is exactly the top 0.1%. |
| Drop what is far away, relative to the scene's width | On a uniform pack the width is noise, and a real hot spot is relatively farther than a dead pixel in another scene. |
| A list of values such as 0 and 65,535 | It misses 14-bit sensors, and files converted to °C. |
| **Drop only the exact extreme, and edge rows, if they are far by width, by level and absolutely** | Chosen. Real pixels have noise, so a real spot loses at most its peak. A constant 3×3 area at the maximum is saturation, and counts. |

A spot of two pixels then extends the range if it exceeds it by 10%. On 29 of the 31 real scenes, the
range is bit for bit that of the old rule. In the other two, a thin feature widens it by about 3 °C.
