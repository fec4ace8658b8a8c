"""The contract of `ObjectStore`, for a directory and for a real S3 server."""

import pytest
from msgspec.structs import replace

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.storage.objects import S3Settings, open_object_store


@pytest.fixture(params=["directory", "s3"])
def objects(request, tmp_path, s3_server):
    if request.param == "directory":
        return open_object_store(str(tmp_path / "objects"))
    settings = S3Settings.from_environment(s3_server.get_environment())
    return open_object_store(s3_server.create_url(), settings)


def test_objects_are_written_listed_and_deleted(objects):
    assert objects.list_objects() == {}
    name = "line 1/päck #7 [50%]+?.png"
    objects.write_object(name, b"old")
    objects.write_object(name, memoryview(b"image"))
    objects.write_object("line 10/empty", b"")
    assert objects.read_object(name) == b"image"
    assert objects.list_objects() == {name: 5, "line 10/empty": 0}
    assert objects.list_objects("line 1") == {name: 5}
    objects.delete_object(name)
    objects.delete_object(name)
    with pytest.raises(NotFoundError):
        objects.read_object(name)


@pytest.mark.parametrize("name", ["../other", "/absolute", "a//b", "a/./b", ""])
def test_name_outside_the_prefix_is_refused(objects, name):
    with pytest.raises(InvalidInputError):
        objects.read_object(name)


@pytest.mark.parametrize("url", ["gs://bucket", "file:///tmp", "s3://", "s3://bucket/../other"])
def test_other_url_is_refused(s3_server, url):
    with pytest.raises(InvalidInputError):
        open_object_store(url, s3_server.settings)


def test_missing_credentials_are_refused_when_the_store_is_opened(s3_server):
    with pytest.raises(InvalidInputError, match="AWS_ACCESS_KEY_ID"):
        open_object_store(s3_server.create_url(), replace(s3_server.settings, access_key_id=""))


@pytest.mark.parametrize(
    ("change", "error_type"),
    [({"secret_access_key": "wrong"}, ForbiddenError), ({"ca_file": None}, UnavailableError)],
)
def test_wrong_key_or_unknown_certificate_fails(s3_server, change, error_type):
    objects = open_object_store(s3_server.create_url(), replace(s3_server.settings, **change))
    with pytest.raises(error_type, match="cannot write name to s3://"):
        objects.write_object("name", b"data")
