"""Images on a real S3 server: their ingestion, and which of them a site serves."""

import contextlib
import http.server
import io
import socket
import threading

import click
import numpy as np
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.ingestion.buckets import BucketUploader, BucketWatcher, read_bucket_frames
from fedlabel.cli.ingestion.state_file import open_index
from fedlabel.cli.input_files import PATH_OR_BUCKET, split_sources
from fedlabel.errors import InvalidInputError, NotFoundError, UnavailableError
from fedlabel.services.site.image_sources import resolve_image
from fedlabel.storage.images.decoding import read_content
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.objects import S3Settings, open_object_store
from tests.support.extractors import write_extractor
from tests.support.thermal_files import encode_tiff

SPECIAL_NAME = "pack 1+ü/50%25 #1?&[a].TIF"


class RecordingSite:
    def __init__(self):
        self.rows, self.is_down = [], False

    def get_session(self):
        return {"classes": ["normal", "hot_spot"], "feature_count": 8}

    def upload_frames(self, content, extractor):
        if self.is_down:
            raise UnavailableError("the site is down")
        rows = pyarrow.parquet.read_table(io.BytesIO(content)).to_pylist()
        self.rows += rows
        return {"accepted_count": len(rows)}

    def take_names(self, bucket):
        rows, self.rows = self.rows, []
        return sorted(row["frame_id"].removeprefix(f"{bucket.url}/") for row in rows)


@pytest.fixture
def bucket(s3_server, monkeypatch):
    for name, value in s3_server.get_environment().items():
        monkeypatch.setenv(name, value)
    return open_object_store(s3_server.create_url(), s3_server.settings)


@pytest.fixture
def options(tmp_path):
    return ImageOptions(write_extractor(tmp_path / "model.onnx"), None, 2, None)


def write_images(bucket, *names):
    for seed, name in enumerate(names):
        bucket.write_object(name, encode_tiff(seed))


def test_ingested_frames_equal_those_of_files_and_name_what_the_site_serves(
    bucket, options, tmp_path
):
    skipped_names = ("@eaDir/a.tif", "pack-2/.a.tif", "pack-2/notes.txt")
    write_images(
        bucket, SPECIAL_NAME, "top.tif", "hot_spot/a.tif", f"{'x' * 250}.tif", *skipped_names
    )
    bucket.write_object("pack-2/corrupt.png", b"text")
    site = RecordingSite()
    uploader = BucketUploader(site, bucket.url, options)
    uploader.upload_all()
    rows = {row["frame_id"]: row for row in site.rows}
    assert {name: row["group_id"] for name, row in rows.items()} == {
        f"{bucket.url}/{SPECIAL_NAME}": f"{bucket.url}/pack 1+ü",
        f"{bucket.url}/top.tif": None,
    }
    reasons = " ".join(uploader.failed_files.values())
    assert all(text in reasons for text in ("name of a class", "longer than 256", "is corrupt"))
    row, path = rows[f"{bucket.url}/{SPECIAL_NAME}"], tmp_path / "copy.tif"
    image = resolve_image(None, [bucket.url], row["image_uri"])
    path.write_bytes(read_content(image.fetch_file()))
    assert (path.read_bytes(), image.media_type) == (encode_tiff(0), "image/tiff")
    expected = Extractor(options.extractor, None).compute_features(path)
    np.testing.assert_array_equal(np.float32(row["features"]), expected)


def test_resumed_uploads_read_every_directory_as_a_group(bucket, options):
    with pytest.raises(InvalidInputError, match="object below"):
        list(read_bucket_frames(bucket.url, options, None, 8))
    write_images(bucket, "pack/a.tif", "top.tif")
    (batch,) = read_bucket_frames(bucket.url, options, None, 8)
    assert set(batch.group_ids.to_pylist()) == {f"{bucket.url}/pack", bucket.url}


def test_watcher_sends_each_version_once_across_outages_and_restarts(bucket, options, tmp_path):
    site, now = RecordingSite(), [0.0]

    def read_clock():
        now[0] += 1  # So a listing seems slow, and the next poll lists only the last names.
        return now[0]

    @contextlib.contextmanager
    def start_watcher():
        with open_index(tmp_path / "state.db", (), ()) as index:
            yield BucketWatcher(BucketUploader(site, bucket.url, options), index, read_clock)

    write_images(bucket, "m/1.tif", "m/2.tif")
    bucket.write_object("m/3.tif", b"corrupt")
    with start_watcher() as watcher:
        site.is_down = True
        with pytest.raises(UnavailableError):
            watcher.run_poll()
        site.is_down = False
        watcher.run_poll()
        assert site.take_names(bucket) == ["m/1.tif", "m/2.tif"]
        write_images(bucket, "a/1.tif", "m/3.tif", "z/1.tif")
        watcher.run_poll()
        assert site.take_names(bucket) == ["z/1.tif"]
        now[0] += 60
        watcher.run_poll()
        assert site.take_names(bucket) == ["a/1.tif", "m/3.tif"]
    write_images(bucket, "b/1.tif")
    with start_watcher() as watcher:
        watcher.run_poll()
    assert site.take_names(bucket) == ["b/1.tif"]


def test_site_serves_only_below_its_prefixes_and_takes_no_url_for_a_path(bucket, tmp_path):
    write_images(bucket, "site/a.tif", "site-private/a.tif", "site/script.svg")
    for name in (bucket.url.replace("//", "/"), "https:/storage.example"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "a.tif").touch()
    served = [f"{bucket.url}/site"]
    first_version = resolve_image(tmp_path, served, f"{bucket.url}/site/a.tif")
    refused_names = ["site-private/a.tif", "site/../site-private/a.tif", "site//a.tif", "a.tif"]
    refused_names += ["site/%2e%2e/site-private/a.tif", "site/script.svg", "site/absent.tif"]
    refused_names += ["site/", "site/a\n.tif", "site/..\\site-private/a.tif", "site/a.tif/"]
    for uri in (
        *(f"{bucket.url}/{name}" for name in refused_names),
        "https://storage.example/a.tif",
    ):
        with pytest.raises(NotFoundError):
            pytest.fail(f"{uri} gave {resolve_image(tmp_path, served, uri)}")
    bucket.write_object("site/a.tif", encode_tiff(9))
    assert resolve_image(tmp_path, served, f"{bucket.url}/site/a.tif") != first_version


@pytest.mark.parametrize("secret", ["", "wrong"])
def test_bad_key_of_the_site_is_not_blamed_on_the_expert(bucket, monkeypatch, secret):
    write_images(bucket, "a.tif")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret)
    with pytest.raises(NotFoundError, match=r"AWS_SECRET_ACCESS_KEY|403"):
        resolve_image(None, [bucket.url], f"{bucket.url}/a.tif")


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_requests_never_reach_the_outbound_proxy(s3_server, monkeypatch, host):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("HTTPS_PROXY", "ALL_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        endpoint = s3_server.settings.endpoint.replace("127.0.0.1", host)
        settings = replace(s3_server.settings, endpoint=endpoint, timeout_seconds=5)
        assert open_object_store(s3_server.create_url(), settings).list_objects() == {}


class ListingHandler(http.server.BaseHTTPRequestHandler):
    """Amazon S3 stores such a key, whereas SeaweedFS would normalize it."""

    def do_GET(self):
        fields = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
        items = [f"<Contents><Key>{key}</Key>{fields}</Contents>" for key in ("a.tif", "b//c.tif")]
        self.send_response(200)
        self.end_headers()
        self.wfile.write(f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode())


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="STALL-160: obstore refuses it")
def test_key_with_an_empty_component_hides_no_other_image():
    with http.server.HTTPServer(("127.0.0.1", 0), ListingHandler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        settings = S3Settings("id", "secret", f"http://127.0.0.1:{server.server_port}")
        pages = open_object_store("s3://thermal", settings).iterate_pages()
        assert next(pages)[0].name == "a.tif"


def test_only_an_s3_url_with_an_extractor_is_a_source():
    url = PATH_OR_BUCKET.convert("s3://thermal/north/", None, None)
    assert split_sources([url], has_extractor=True) == ([], "s3://thermal/north")
    for sources, has_extractor in ([url], False), ([url, url], True):
        with pytest.raises(click.UsageError, match="needs --extractor"):
            split_sources(sources, has_extractor)
    for url in ("gs://thermal/north", "S3://thermal", "s3:/thermal"):
        with pytest.raises(click.BadParameter, match="not supported"):
            PATH_OR_BUCKET.convert(url, None, None)
    with pytest.raises(InvalidInputError, match="component"):
        PATH_OR_BUCKET.convert("s3://thermal/north/../south", None, None)
