"""Sends the features of image files to a site."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path, PurePath
from typing import TypeVar

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.ingestion.uploader import Uploader, UploadRecorder
from fedlabel.cli.input_files import IMAGE_SUFFIXES, find_common_directory
from fedlabel.cli.output import print_progress
from fedlabel.client import Client, JsonObject
from fedlabel.storage.tables.chunk import normalize_name

K = TypeVar("K", Path, str)


def list_guarded_classes(options: ImageOptions, session: JsonObject) -> set[str]:
    """Return the names that a group's directory may not have."""
    return set() if options.group_by else set(map(normalize_name, session["classes"]))


def refuse_class_groups(
    recorder: UploadRecorder, class_names: set[str], group_ids: Mapping[K, str | None]
) -> list[K]:
    """A group cannot be changed after its upload, and a whole class would get one label."""
    reasons = {
        image: f"the directory {group_id!r} has the name of a class, but its images would be "
        "one group with one label. Give --group-by none if each image shows another pack, or "
        "--group-by directory to keep the group"
        for image, group_id in group_ids.items()
        if group_id and normalize_name(PurePath(image).parent.name) in class_names
    }
    for reason in dict.fromkeys(reasons.values()):
        print_progress(f"Not ingested: {reason}.")
    recorder.failed_files.update(reasons.items())
    return list(reasons)


class ImageUploader(Uploader):
    suffixes = IMAGE_SUFFIXES

    def __init__(self, client: Client, paths: Sequence[Path], options: ImageOptions) -> None:
        super().__init__(client)
        session = client.get_session()
        self._reader = options.create_site_reader(paths, session)
        self._class_names = list_guarded_classes(options, session)
        top_directory, served = find_common_directory(paths), session.get("image_directory")
        if not (served and (options.image_root or top_directory.is_relative_to(served))):
            print_progress(
                f"Warning: experts will not see these images, because {top_directory} "
                f"is not in the site's image directory ({served or 'not set'})."
            )

    def add_former_target(self, link: Path, target: Path) -> None:
        if link in self._reader.top_links:
            self._reader = self._reader._replace(top_links=self._reader.top_links | {target})

    def _warn_of_linked_directories(self, paths: Sequence[Path]) -> None:
        root = self._reader.root_directory
        for directory in dict.fromkeys(path.absolute().parent for path in paths):
            target = directory.resolve()
            if root and directory.is_relative_to(root) and not target.is_relative_to(root):
                print_progress(
                    f"Warning: {directory} links to {target}, which is not in {root}. Its groups "
                    "get absolute ids, and experts will not see its images."
                )

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        self._warn_of_linked_directories(paths)
        directories = {path.parent for path in paths}
        group_ids = {directory: self._reader.get_group_id(directory) for directory in directories}
        groups = {path: group_ids[path.parent] for path in paths}
        if refused_paths := refuse_class_groups(self, self._class_names, groups):
            yield refused_paths
        paths, done_count = [path for path in paths if path not in self.failed_files], 0
        for batch_paths, batch, failures in self._reader.read_batches(paths):
            if any(map(self._has_changed, batch_paths)):
                continue
            for path, reason in failures.items():
                self.record_failure(path, reason)
            done_count += len(batch_paths)
            if len(batch):
                progress = f"{done_count:,} of {len(paths):,}"
                self._upload_image_batch(batch, self._reader.extractor.settings, progress)
            yield batch_paths
