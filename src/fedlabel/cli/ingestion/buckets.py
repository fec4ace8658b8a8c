"""Sends the features of the images in a bucket to a site, once or as they arrive."""

import itertools
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NoReturn

import msgspec
import xxhash

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.ingestion.images import list_guarded_classes, refuse_class_groups
from fedlabel.cli.ingestion.index import NAMED_FILES_ID, FileIndex, FileRecord, wrap_version
from fedlabel.cli.ingestion.uploader import UploadRecorder
from fedlabel.cli.ingestion.watcher import report_temporary_error
from fedlabel.cli.input_files import IMAGE_SUFFIXES, is_hidden_name
from fedlabel.cli.output import print_progress
from fedlabel.client import Client
from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.buckets import BucketImage, open_image_bucket
from fedlabel.storage.objects import BucketStore
from fedlabel.storage.tables.frames import FrameBatch

_RETRY_SECONDS = 300.0
"""For an image that has failed and is unchanged. The cause may be a missing permission."""
_FULL_LISTING_SHARE = 0.2
"""The largest share of the time that the watcher spends on listings of the whole prefix."""


def list_images(store: BucketStore, after: str | None = None) -> Iterator[list[BucketImage]]:
    """Yield pages of the images whose names sort after `after`, without hidden ones."""
    for page in store.iterate_pages(after):
        yield [
            BucketImage(store, info)
            for info in page
            if info.name.lower().endswith(IMAGE_SUFFIXES)
            and not any(map(is_hidden_name, info.name.split("/")))
        ]


def require_images(store: BucketStore) -> Iterator[list[BucketImage]]:
    pages = filter(None, list_images(store))
    if (first_page := next(pages, None)) is None:
        raise InvalidInputError(f"no {', '.join(IMAGE_SUFFIXES)} object below {store.url}/")
    yield from itertools.chain([first_page], pages)


def read_bucket_frames(
    url: str, options: ImageOptions, pinned: ExtractorSettings | None, feature_count: int
) -> Iterator[FrameBatch]:
    """Yield the images below `url`, each in its directory's group. An unreadable one raises."""
    reader = options.create_bucket_reader(url, pinned, feature_count)._replace(top_url="")
    for images in require_images(open_image_bucket(url)):
        yield from reader.read_all(images)


class BucketUploader(UploadRecorder):
    def __init__(self, client: Client, url: str, options: ImageOptions) -> None:
        super().__init__(client)
        self.store = open_image_bucket(url)
        session = client.get_session()
        self._class_names = list_guarded_classes(options, session)
        pinned = msgspec.convert(session.get("extractor"), ExtractorSettings | None)
        self._reader = options.create_bucket_reader(url, pinned, session["feature_count"])
        self._done_count = 0
        served = session.get("image_buckets", [])
        if not any(f"{url}/".startswith(f"{prefix.rstrip('/')}/") for prefix in served):
            print_progress(
                f"Warning: experts will not see these images, because {url} is not in the "
                f"site's image buckets ({', '.join(served) or 'not set'})."
            )

    def upload_all(self) -> None:
        for images in require_images(self.store):
            for _ in self.upload_images(images):
                pass

    def upload_images(self, images: Sequence[BucketImage]) -> Iterator[Sequence[BucketImage]]:
        """Yield the images of each finished request. Those that fail are in `failed_files`."""
        group_ids = {image.url: self._reader.get_group_id(image) for image in images}
        refused_urls = set(refuse_class_groups(self, self._class_names, group_ids))
        yield [image for image in images if image.url in refused_urls]
        accepted = [image for image in images if image.url not in refused_urls]
        for batch_images, batch, failures in self._reader.read_batches(accepted):
            for image, reason in failures.items():
                self.record_failure(image.url, reason)
            self._done_count += len(batch_images)
            if len(batch):
                self._upload_image_batch(
                    batch, self._reader.extractor.settings, f"{self._done_count:,}"
                )
            yield batch_images


def _create_record(image: BucketImage) -> FileRecord:
    digest = xxhash.xxh3_64_intdigest(image.info.version.encode())
    version = wrap_version((digest, 0, image.info.size))
    return FileRecord(NAMED_FILES_ID, image.url.encode(), image.url, version, 0)


class BucketWatcher:
    """An object appears atomically, so it is uploaded at once. S3 lists only by name.

    Each poll lists the names after the last known one. Others are found by the full listings.
    """

    def __init__(
        self,
        uploader: BucketUploader,
        index: FileIndex,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._uploader = uploader
        self._index = index
        self._clock = clock
        self._last_name = ""
        self._full_listing_time = 0.0
        self._retry_times: dict[FileRecord, float] = {}

    def run_forever(self, interval_seconds: float) -> NoReturn:
        while True:
            with report_temporary_error(interval_seconds):
                self.run_poll()
            time.sleep(interval_seconds)

    def run_poll(self) -> None:
        start_time, upload_seconds = self._clock(), 0.0
        is_full = start_time >= self._full_listing_time
        for images in list_images(self._uploader.store, None if is_full else self._last_name):
            due_images = self._select_due_images(images)
            upload_seconds -= self._clock()
            self._upload_images(due_images)
            upload_seconds += self._clock()
            self._last_name = max([self._last_name, *(image.info.name for image in images)])
        if is_full:
            listing_seconds = self._clock() - start_time - upload_seconds
            self._full_listing_time = start_time + listing_seconds / _FULL_LISTING_SHARE

    def _select_due_images(self, images: Sequence[BucketImage]) -> list[BucketImage]:
        records, now = list(map(_create_record, images)), self._clock()
        versions = self._index.get_file_versions(NAMED_FILES_ID, [item.name for item in records])
        return [
            image
            for image, record in zip(images, records, strict=True)
            if versions.get(record.name) != record.version
            and self._retry_times.get(record, now) <= now
        ]

    def _upload_images(self, images: Sequence[BucketImage]) -> None:
        for image in images:
            self._uploader.failed_files.pop(image.url, None)
        for finished_images in self._uploader.upload_images(images):
            for record in map(_create_record, finished_images):
                if record.path in self._uploader.failed_files:
                    self._retry_times[record] = self._clock() + _RETRY_SECONDS
                else:
                    self._retry_times.pop(record, None)
                    self._index.record_file(record, None)
            self._index.commit()
