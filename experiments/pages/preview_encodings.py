"""Compare encodings and reductions of a 16-bit thermal image. See journal/labeling-page.md."""

import io
import time
import timeit
import zlib

import numpy as np
from PIL import Image

from benchmarks.support.thermal_images import render_pack
from fedlabel.services.site.previews import compute_display_range, reduce_samples


def encode_png(samples):
    file = io.BytesIO()
    Image.fromarray(samples).save(file, "PNG", compress_level=1)
    return file.getvalue()


def main():
    samples = render_pack()
    planes = np.dstack([samples >> 8, samples & 255, 0 * samples]).astype(np.uint8)
    levels = np.uint8(255 * ((samples - samples.min()) / np.ptp(samples)))
    for name, encode in {
        "raw": samples.tobytes,
        "deflate": lambda: zlib.compress(samples, 1),
        "PNG of two byte planes": lambda: encode_png(planes),
        "8-bit PNG": lambda: encode_png(levels),
    }.items():
        seconds = min(timeit.repeat(encode, timer=time.process_time, number=1, repeat=7))
        print(f"{name}: {len(encode()) / 1000:.0f} kB, {1000 * seconds:.1f} ms of CPU")
    print("range:", samples.min(), samples.max(), "grey levels:", len(np.unique(samples >> 8)))
    samples[5, 5], samples[9, 9] = 0, 65_535
    print("percentiles 1 and 99:", np.percentile(samples, [1, 99]))
    print("2x2 blocks:", compute_display_range(samples))
    flat = np.full((64, 64), 30_000, np.uint16)
    flat[9, 9] += 1200
    print("1,200 counts after a 4x mean:", flat.reshape(16, 4, 16, 4).mean((1, 3)).max() - 30_000)
    print("after reduce_samples:", reduce_samples(flat, 4).max() - 30_000)


if __name__ == "__main__":
    main()
