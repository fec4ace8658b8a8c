import pytest
from msgspec.structs import replace

from fedlabel.core.federation import Shift
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.federation_file import (
    read_federation,
    watch_federation,
    write_federation,
)


def test_round_trip_survives_a_windows_editor(stopped_cluster):
    federation, path = stopped_cluster.federation, stopped_cluster.federation_file
    member = replace(federation.members[0], daily_label_capacity=40, shifts=(Shift(22.5, 8, 3),))
    expected = replace(
        federation, classes=("normal", 'Überhitzung "A"'), members=(member, *federation.members[1:])
    )
    write_federation(path, expected)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert read_federation(path) == expected


@pytest.mark.parametrize(
    ("original", "replacement", "expected_message"),
    [
        *(("epsilon = 8.0", f"epsilon = {text}", "epsilon") for text in ("0", "-1", "nan", "inf")),
        ("epsilon = 8.0", "epsilom = 8.0", "unknown field `epsilom`"),
        ("epsilon = 8.0", "epsilon = = 8", "line"),
        ('"global"', '"site-quota"', "only for simulations"),
        ("format_version = 3", "format_version = 4", "format_version"),
        ("BEGIN CERTIFICATE", "BEGIN", "exactly one PEM certificate"),
        ('masking_key = "', 'masking_key = "AAAA', "masking_key of site 'site_0'"),
    ],
)
def test_invalid_file_is_refused(stopped_cluster, original, replacement, expected_message):
    path = stopped_cluster.federation_file
    path.write_text(path.read_text().replace(original, replacement))
    with pytest.raises(InvalidInputError, match=expected_message):
        read_federation(path)


def test_two_sites_cannot_share_an_authority(stopped_cluster):
    first, second, third = stopped_cluster.federation.members
    members = (first, replace(second, ca_certificate=first.ca_certificate), third)
    federation = replace(stopped_cluster.federation, members=members)
    with pytest.raises(InvalidInputError, match="also pinned for another"):
        write_federation(stopped_cluster.federation_file, federation)


def test_reload_keeps_the_last_valid_content(stopped_cluster, caplog):
    path = stopped_cluster.federation_file
    get_federation = watch_federation(stopped_cluster.configs["site_0-server-0"])
    original = get_federation()
    path.write_text("classes = [")
    assert get_federation() is get_federation() is original
    path.unlink()
    assert get_federation() is get_federation() is original
    assert [record.levelname for record in caplog.records] == ["ERROR", "ERROR"]
    write_federation(path, replace(original, daily_label_budget=700))
    assert get_federation().daily_label_budget == 700


def test_file_of_the_first_release_is_read_without_being_rewritten(stopped_cluster):
    expected, path = stopped_cluster.federation, stopped_cluster.federation_file
    text = path.read_text().replace("format_version = 3", "format_version = 1")
    text = text.replace(
        "[privacy]\n", "[privacy]\nshift_defence = false\ncapacity_defence = true\n"
    )
    path.write_text(text)
    assert read_federation(path) == expected
    assert "shift_defence" in path.read_text()
