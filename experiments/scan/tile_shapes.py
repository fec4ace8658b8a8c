"""Multiply-adds a second of the AVX2 inner loop alone, for several tile shapes.

    python experiments/scan/tile_shapes.py

It needs gcc and an x86-64 CPU. All operands are in the L1 cache. See journal/scan-kernel.md.
"""

import ctypes
import subprocess
import tempfile
import timeit
from pathlib import Path

SHAPES = ((4, 2), (2, 4), (3, 3), (2, 6), (1, 7), (8, 1))
"""Registers of 8 frames, and outputs."""
TILE_COUNT = 100_000
QUAD_COUNT = 16


def emit_quad(register_count: int, output_count: int, has_additions: bool) -> list[str]:
    """Keep the smaller side of the tile in registers, and stream the other."""
    codes = [f"vmovdqu {32 * index}(%rdi,%rcx,8)" for index in range(register_count)]
    weights = [f"vpbroadcastd {8192 + 544 * index}(%rdi,%rcx)" for index in range(output_count)]
    held, streamed = sorted([codes, weights], key=len)
    first_held = register_count * output_count
    lines = [f"{load},%ymm{first_held + index}" for index, load in enumerate(held)]
    for outer, load in enumerate(streamed):
        lines.append(f"{load},%ymm14")
        for inner in range(len(held)):
            total = f"%ymm{outer * len(held) + inner}"
            lines.append(f"vpmaddubsw %ymm14,%ymm{first_held + inner},%ymm15")
            lines += [f"vpaddw %ymm15,{total},{total}"] * has_additions
    return lines


def measure_rate(register_count: int, output_count: int, has_additions: bool) -> float:
    lines = [
        f".globl multiply; multiply: mov ${TILE_COUNT},%eax; 2: xor %ecx,%ecx; .p2align 5; 1:",
        *emit_quad(register_count, output_count, has_additions),
        f"add $32,%rcx; cmp ${32 * QUAD_COUNT},%rcx; jne 1b; dec %eax; jne 2b; vzeroupper; ret\n",
    ]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "tile.so"
        command = ["gcc", "-shared", "-Wa,--noexecstack", "-x", "assembler", "-", "-o", path]
        subprocess.run(command, input="\n".join(lines), text=True, check=True)
        multiply = ctypes.CDLL(path).multiply
    buffer = ctypes.create_string_buffer(2**15)
    address = ctypes.c_void_p(ctypes.addressof(buffer) + -ctypes.addressof(buffer) % 64)
    seconds = min(timeit.repeat(lambda: multiply(address), number=1, repeat=30))
    return TILE_COUNT * QUAD_COUNT * 32 * register_count * output_count / seconds / 1e9


if __name__ == "__main__":
    for shape in SHAPES:
        rates = measure_rate(*shape, True), measure_rate(*shape, False)
        print(f"{shape}: {rates[0]:.0f} G/s, and {rates[1]:.0f} G/s without the additions")
