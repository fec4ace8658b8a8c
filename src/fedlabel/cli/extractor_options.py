"""The `--extractor` option of the commands that read images, and of those that pin a model.

The image libraries are imported only if the option is given.
"""

import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import click
import msgspec

from fedlabel.cli.input_files import find_common_directory
from fedlabel.cli.options import INPUT_DIRECTORY, INPUT_FILE, Command
from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.resources import count_usable_cpus

if TYPE_CHECKING:
    from fedlabel.storage.images.frames import BucketReader, ImageReader


def check_feature_count(extractor_count: int, expected_count: int | None) -> None:
    if expected_count not in (None, extractor_count):
        raise InvalidInputError(
            f"--extractor gives {extractor_count} features, but feature_count is {expected_count}"
        )


class ImageOptions(NamedTuple):
    extractor: Path
    image_root: Path | None
    threads: int | None
    group_by: str | None

    def create_reader(
        self,
        paths: Sequence[Path],
        pinned: ExtractorSettings | None,
        feature_count: int,
        default_root: Path | None,
    ) -> "ImageReader":
        from fedlabel.storage.images.extractor import Extractor
        from fedlabel.storage.images.frames import ImageReader

        top_directory = find_common_directory(paths)
        if self.image_root and not top_directory.is_relative_to(self.image_root):
            raise InvalidInputError(f"{top_directory} is not in --image-root {self.image_root}")
        extractor = Extractor(self.extractor, pinned)
        check_feature_count(extractor.feature_count, feature_count)
        root = self.image_root or default_root
        group_root = None if self.group_by == "none" else top_directory
        directories = {(path if path.is_dir() else path.parent).absolute() for path in paths}
        top_links = frozenset(path for path in directories if path.resolve() == top_directory)
        thread_count = self.threads or count_usable_cpus()
        return ImageReader(extractor, thread_count, group_root, root, top_links)

    def create_bucket_reader(
        self, url: str, pinned: ExtractorSettings | None, feature_count: int
    ) -> "BucketReader":
        from fedlabel.storage.images.extractor import Extractor
        from fedlabel.storage.images.frames import BucketReader

        if self.image_root:
            raise click.UsageError("--image-root does not apply to a bucket, whose ids are URLs")
        extractor = Extractor(self.extractor, pinned)
        check_feature_count(extractor.feature_count, feature_count)
        top_url = None if self.group_by == "none" else url
        return BucketReader(extractor, self.threads or count_usable_cpus(), top_url)

    def create_site_reader(self, paths: Sequence[Path], session: dict[str, Any]) -> "ImageReader":
        pinned = msgspec.convert(session.get("extractor"), ExtractorSettings | None)
        image_directory = Path(name) if (name := session.get("image_directory")) else None
        return self.create_reader(paths, pinned, session["feature_count"], image_directory)


def image_options(default_root: str) -> Callable[[Command], Command]:
    """Pass the command `images`: its `ImageOptions`, or `None` without `--extractor`."""

    def decorate_command(command: Command) -> Command:
        @click.option("--extractor", type=INPUT_FILE, help="Read images, with this ONNX model.")
        @click.option(
            "--image-root",
            type=INPUT_DIRECTORY,
            show_default=default_root,
            help="With --extractor: the directory to which frame ids are relative.",
        )
        @click.option(
            "--threads",
            type=click.IntRange(1, 1024),
            show_default="one for each core",
            help="With --extractor: images processed at once.",
        )
        @click.option(
            "--group-by",
            type=click.Choice(["directory", "none"]),
            show_default="directory",
            help="With --extractor: whether the images of a directory show one pack.",
        )
        @functools.wraps(command)
        def run_command(**arguments: Any) -> None:
            images = ImageOptions(*map(arguments.pop, ImageOptions._fields))
            if any(images) and not images.extractor:
                raise click.UsageError("--image-root, --threads and --group-by need --extractor")
            command(images=images if images.extractor else None, **arguments)

        return run_command

    return decorate_command


def pin_options(command: Command) -> Command:
    """Pass the command the `extractor` settings, if any, and the model's `feature_count`."""

    @click.option(
        "--feature-count", type=int, help="Features per frame, unless --extractor is set."
    )
    @click.option("--extractor", type=INPUT_FILE, help="The ONNX model for all sites' images.")
    @click.option(
        "--image-size",
        type=(int, int),
        metavar="WIDTH HEIGHT",
        show_default="the model's, or 224 224",
        help="With --extractor: the size of the model's input.",
    )
    @click.option(
        "--value-range",
        type=(float, float),
        metavar="LOW HIGH",
        show_default="each image's range",
        help="With --extractor: the radiometric values that become black and white.",
    )
    @functools.wraps(command)
    def run_command(extractor: Path | None, feature_count: int | None, **arguments: Any) -> None:
        names = ("image_size", "value_range")
        overrides = {name: value for name in names if (value := arguments.pop(name))}
        if extractor is None:
            if overrides:
                raise click.UsageError("--image-size and --value-range require --extractor")
            command(extractor=None, feature_count=feature_count, **arguments)
            return
        from fedlabel.storage.images.extractor import Extractor

        model = Extractor(extractor, None, **overrides)
        check_feature_count(model.feature_count, feature_count)
        command(extractor=model.settings, feature_count=model.feature_count, **arguments)

    return run_command
