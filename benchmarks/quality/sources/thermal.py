"""Rendered thermal images of battery packs under load, seen from above.

This is a drawing with plausible temperatures, not a heat transfer simulation. Normal packs vary in
layout, load, cooling gradient and cell temperatures, and have warm terminals. Some have harmless
marks that are as conspicuous as a defect: a label, a reflection or a cable.
"""

from typing import NamedTuple

import torch

CLASSES = (
    "normal",
    "hot_cell",
    "dead_cell",
    "loose_busbar",
    "coolant_leak",
    "hot_spot",
    "blocked_channel",
)
IMAGE_SIZE = 64
_PRISMATIC_GRIDS = torch.tensor([[6, 2], [8, 2], [4, 3], [6, 3], [4, 4]])
_CYLINDRICAL_GRIDS = torch.tensor([[5, 4], [6, 5], [5, 5], [7, 6]])


class Packs(NamedTuple):
    """Everything that the images of one pack share. `seed` determines all other properties."""

    labels: torch.Tensor
    layouts: torch.Tensor
    is_cylindrical: bool
    seed: int


class _Sampler:
    """Draws one value for each image, in a shape that broadcasts over pixels."""

    def __init__(self, image_count: int, seed: int) -> None:
        self.generator = torch.Generator().manual_seed(seed)
        self._shape = (image_count, 1, 1)

    def draw_uniform(self, low: float, high: float) -> torch.Tensor:
        return low + (high - low) * torch.rand(self._shape, generator=self.generator)

    def draw_flag(self, probability: float) -> torch.Tensor:
        return self.draw_uniform(0, 1) < probability

    def draw_index(self, counts: torch.Tensor) -> torch.Tensor:
        return (self.draw_uniform(0, 1) * counts).floor()


class _Surface:
    """The pack coordinates of each pixel. The pack covers -1 to 1 in `x` and `y`."""

    def __init__(self, packs: Packs, camera: _Sampler) -> None:
        axis = torch.linspace(-1, 1, IMAGE_SIZE)
        angle, zoom = camera.draw_uniform(-0.06, 0.06), camera.draw_uniform(1.05, 1.2)
        cosine, sine = zoom * angle.cos(), zoom * angle.sin()
        self.x = cosine * axis + sine * axis[:, None] + camera.draw_uniform(-0.06, 0.06)
        self.y = cosine * axis[:, None] - sine * axis + camera.draw_uniform(-0.06, 0.06)
        grids = (_CYLINDRICAL_GRIDS if packs.is_cylindrical else _PRISMATIC_GRIDS)[packs.layouts]
        self.column_count, self.row_count = grids.T[:, :, None, None]
        self.row_position = (self.y + 1) / 2 * self.row_count
        self.row = self.row_position.floor()
        column_position = (self.x + 1) / 2 * self.column_count
        if packs.is_cylindrical:
            column_position += self.row % 2 / 2 - 0.25
        self.column = column_position.floor()
        cell_x = (2 * (column_position - self.column) - 1).abs()
        cell_y = (2 * (self.row_position - self.row) - 1).abs()
        radius = cell_x.hypot(cell_y) if packs.is_cylindrical else cell_x.maximum(cell_y)
        self.pack_mask = (30 * (1.02 - self.x.abs().maximum(self.y.abs()))).clamp(0, 1)
        self.cell_mask = (4 * (1 - radius)).clamp(0, 1) * self.pack_mask

    def draw_blob(self, sampler: _Sampler, min_radius: float, max_radius: float) -> torch.Tensor:
        """Return an elliptical Gaussian with a peak of 1 at a random position."""
        x, y = (
            (axis - sampler.draw_uniform(-0.8, 0.8)) / sampler.draw_uniform(min_radius, max_radius)
            for axis in (self.x, self.y)
        )
        return _compute_profile(x) * _compute_profile(y)


def draw_packs(labels: torch.Tensor, is_cylindrical: bool, seed: int) -> Packs:
    layout_count = len(_CYLINDRICAL_GRIDS if is_cylindrical else _PRISMATIC_GRIDS)
    generator = torch.Generator().manual_seed(seed)
    layouts = torch.randint(layout_count, labels.shape, generator=generator)
    return Packs(
        labels, layouts, is_cylindrical, int(torch.randint(2**31, (), generator=generator))
    )


def render_packs(packs: Packs, view_index: int) -> torch.Tensor:
    """Return one image of each pack. Views differ in camera pose, calibration and sensor noise."""
    pack = _Sampler(len(packs.labels), packs.seed)
    camera = _Sampler(len(packs.labels), packs.seed + 1 + view_index)
    surface = _Surface(packs, camera)
    celsius = _draw_normal_temperatures(surface, pack)
    celsius += _draw_defects(surface, pack, packs.labels) * surface.pack_mask
    celsius = _add_harmless_marks(celsius, surface, pack)
    celsius += 0.12 * torch.randn(celsius.shape, generator=camera.generator)
    # The camera centers a span of 16 kelvin on the image's mean temperature.
    level = celsius.mean(dim=(1, 2), keepdim=True) + camera.draw_uniform(-0.5, 0.5)
    intensity = (0.5 + (celsius - level) / 16).clamp(0, 1)[:, None]
    if not packs.is_cylindrical:
        return intensity
    # A black, red, yellow and white palette.
    return (3 * intensity - torch.arange(3.0)[:, None, None]).clamp(0, 1)


def _compute_profile(distance: torch.Tensor) -> torch.Tensor:
    """Return a Gaussian profile. The clamp avoids subnormal floats, which are slow."""
    return (-distance.square().clamp(max=20)).exp()


def _draw_normal_temperatures(surface: _Surface, pack: _Sampler) -> torch.Tensor:
    cell_offsets = 0.35 * torch.randn((len(surface.x), 64), generator=pack.generator)
    cell_indices = (8 * surface.row + surface.column).clamp(0, 63).long()
    variation = cell_offsets.gather(1, cell_indices.flatten(1)).view_as(surface.x)
    gradient = pack.draw_uniform(-0.15, 0.15) * surface.x + pack.draw_uniform(-0.1, 0.1) * surface.y
    rise = pack.draw_uniform(7, 13) * (1 + gradient)
    heating = 0.6 * rise * surface.pack_mask + (0.4 * rise + variation) * surface.cell_mask
    return pack.draw_uniform(19, 24) + heating


def _draw_defects(surface: _Surface, pack: _Sampler, labels: torch.Tensor) -> torch.Tensor:
    row, column = pack.draw_index(surface.row_count), pack.draw_index(surface.column_count)
    cell = (surface.row == row) * (surface.column == column) * surface.cell_mask
    joint_row = 1 + pack.draw_index(surface.row_count - 1)
    busbar = _compute_profile((surface.row_position - joint_row) / surface.row_count / 0.03)
    busbar *= _compute_profile((surface.x - pack.draw_uniform(-0.7, 0.7)) / 0.35)
    ripple = (9 * surface.x + pack.draw_uniform(0, 6)).sin() * (11 * surface.y).sin()
    puddle = (8 * (surface.draw_blob(pack, 0.2, 0.45) * (1 + 0.4 * ripple) - 0.4)).clamp(0, 1)
    signatures = {
        "hot_cell": 9 * cell,
        "dead_cell": -7 * cell,
        "loose_busbar": 15 * busbar,
        "coolant_leak": -7 * puddle,
        "hot_spot": 15 * surface.draw_blob(pack, 0.09, 0.15),
        "blocked_channel": 7 * (surface.column == column),
    }
    severity = pack.draw_uniform(0.5, 1.3)
    return severity * sum(
        (labels == CLASSES.index(name))[:, None, None] * signature
        for name, signature in signatures.items()
    )


def _add_harmless_marks(celsius: torch.Tensor, surface: _Surface, pack: _Sampler) -> torch.Tensor:
    x, y = surface.x, surface.y
    terminals = _compute_profile((x.abs() - 0.95) / 0.08) * _compute_profile((y + 0.9) / 0.08)
    celsius = celsius + pack.draw_uniform(0, 6) * terminals
    reflection = pack.draw_uniform(1, 4) * surface.draw_blob(pack, 0.3, 0.7)
    celsius += pack.draw_flag(0.05) * reflection
    is_label = ((x - pack.draw_uniform(0.5, 0.7)).abs() < 0.2) & ((y - 0.8).abs() < 0.08)
    celsius -= 5 * (pack.draw_flag(0.1) & is_label)
    cable_y = pack.draw_uniform(-0.7, 0.7) + pack.draw_uniform(-1, 1) * x + 0.3 * x.square()
    return torch.where(pack.draw_flag(0.005) & ((y - cable_y).abs() < 0.05), 22, celsius)
