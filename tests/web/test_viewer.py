"""The contrast controls of the labeling page, in Chromium."""

import io

import numpy as np
import pytest
import tifffile
from msgspec.structs import replace
from PIL import Image
from playwright.sync_api import expect
from scipy import ndimage

from benchmarks.support.browser import open_page, wait_for_frame
from benchmarks.support.queues import queue_frames
from fedlabel.storage.node.config import Role
from tests.support.cluster import create_test_cluster
from tests.support.thermal_files import render_celsius

READ_LEVEL = "(canvas, [y, x]) => canvas.getContext('2d').getImageData(x, y, 1, 1).data[0]"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("viewer")
    samples = (render_celsius(has_hot_spot=False) * 20 + 28_880).astype("u2")
    samples[50, 50:53], samples[70, 70], samples[90, 90] = 29_900, 30_500, 65_535
    tifffile.imwrite(directory / "spots.tif", samples)
    celsius = np.float32(np.random.default_rng(0).normal(25, 0.1, (1536, 2048)))
    celsius[:, :300] += 10
    celsius[100::251, 400::211] = 90
    tifffile.imwrite(directory / "pixels.tif", celsius)
    cluster = create_test_cluster(directory)
    for name in cluster.find_nodes(Role.SITE_SERVER):
        cluster.update_config(replace(cluster.configs[name], image_directory=directory))
    with cluster:
        yield cluster


def test_thin_hot_spot_is_visible_and_the_slider_reaches_a_single_pixel(page, cluster):
    queue_frames(cluster, "site_0", ["spots"], image_uri="spots.tif")
    site = cluster.description.get_site("site_0")
    open_page(page, site.urls[0], site.expert_tokens[0])
    wait_for_frame(page)
    page.get_by_label("Palette").select_option("grey")

    def read_levels():
        positions = [30, 30], [50, 51], [70, 70]
        return [page.locator("canvas").evaluate(READ_LEVEL, position) for position in positions]

    assert read_levels() == pytest.approx([71, 255, 255], abs=4)
    page.get_by_label("High").press("End")
    expect(page.locator(".scale")).to_contain_text("≥ 30,50")
    assert read_levels() == pytest.approx([35, 125, 255], abs=4)


def test_small_window_shows_every_hot_pixel_of_a_large_image(page, cluster):
    queue_frames(cluster, "site_1", ["pixels"], image_uri="pixels.tif")
    site = cluster.description.get_site("site_1")
    open_page(page, site.urls[0], site.expert_tokens[0])
    wait_for_frame(page)
    page.get_by_label("Palette").select_option("grey")
    for width, height in (1366, 650), (1280, 590), (900, 500):
        page.set_viewport_size({"width": width, "height": height})
        levels = np.asarray(Image.open(io.BytesIO(page.locator("canvas").screenshot())))[:, :, 0]
        _, region_count = ndimage.label(levels[10:-10, 10:-10] > 60, np.ones((3, 3)))
        assert region_count == 6 * 8 + 1  # The warm stripe is one region.
