"""Small files that share a request give the same frames and messages as they do alone."""

import numpy as np
import pytest

from fedlabel.cli.ingestion import small_files
from fedlabel.cli.ingestion.tables import TableUploader
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import concatenate_batches
from tests.support.commands import run_json_command, write_frames
from tests.support.watching import RecordingSite, write_rows

CONTENTS = [
    "frame_id,group_id,captured_at,f0,f1\n17.0,7,2027-03-01T08:30:00.123456Z,0.1,2\n18.0,,,3,4\n",
    "frame_id;captured_at;f1;f0;note\n17.1;13.03.2027 08:00;1,5;2,5;x\n17.0;;nan;1;y\nc;;1;2;z\n",
    "frame_id,image_uri,f0,f1\n'=1+1,a b.png,1e-30,1e30\n' 19.0 ',,5,6\n",
    "frame_id,f0,f1\n",
    "frame_id,f0,f1\nd,inf,1\n",
    "",
    'frame_id,features\ne,"[1, 2]"\n',
    'frame_id,features\nf,"[3, 4]"\n',
    "frame_id,width,heat\ng,1,2\n",
    "frame_id,heat,width\nh,3,4\n",
    "frame_id,heat,width\ni,5,6\n",
]


def upload_groups(site, groups):
    uploader = TableUploader(site)
    for paths in groups:
        assert [path for part in uploader.upload_files(paths) for path in part] == paths
    return uploader


def describe_upload(site, uploader):
    batch = concatenate_batches(site.batches)
    return {
        "texts": [batch.frame_ids, batch.group_ids, batch.image_uris],
        "numbers": [batch.features.tobytes(), np.nan_to_num(batch.captured_at).tolist()],
        "names": [part.feature_names for part in site.batches for _ in range(len(part))],
        "counts": (uploader.total.accepted_count, uploader.total.rejected_count),
        "messages": [uploader.rejections, uploader.failed_files, uploader.total.ignored_columns],
    }


@pytest.mark.parametrize("process_count", [1, 2])
def test_shared_requests_equal_separate_ones(tmp_path, monkeypatch, capsys, process_count):
    monkeypatch.setattr(small_files, "_FILES_PER_PROCESS", 1)
    monkeypatch.setattr(small_files, "_MAX_TASK_FILE_COUNT", 2)
    monkeypatch.setattr(small_files, "count_usable_cpus", lambda: process_count)
    paths = [tmp_path / f"{index}.csv" for index in range(len(CONTENTS))]
    for path, content in zip(paths, CONTENTS, strict=True):
        path.write_text(content)
    site, reference = RecordingSite(feature_count=2), RecordingSite(feature_count=2)
    result = describe_upload(site, upload_groups(site, [paths]))
    assert f"{paths[1]}: 1 rejected\n  row 3: " in capsys.readouterr().err
    assert result == describe_upload(reference, upload_groups(reference, [[p] for p in paths]))
    assert (site.request_count, reference.request_count) == (7, 11)


def test_refused_request_is_repeated_file_by_file(tmp_path):
    paths = [write_rows(tmp_path / f"{name}.csv", name) for name in "ab"]
    site = RecordingSite([InvalidInputError("too large"), InvalidInputError("wrong columns")])
    assert upload_groups(site, [paths]).failed_files == {paths[0]: "wrong columns"}
    assert site.sent_ids == ["b"]


def test_rejected_rows_of_a_shared_request_reach_the_result_and_the_site(running_cluster, tmp_path):
    for seed in range(5):
        write_frames(tmp_path / f"{seed}.csv", 10, seed)
    with (tmp_path / "3.csv").open("a") as file:
        file.write("bad,1,2,3,4,5,6,7,inf\n")
    options = ["--directory", running_cluster.directory, "--site", "site_0"]
    result = run_json_command("ingest", tmp_path, *options, expected_status=1)
    assert (result["accepted_count"], result["failed_files"]) == (50, {})
    assert [(row["file"], row["row"]) for row in result["rejections"]] == [
        (str(tmp_path / "3.csv"), 12)
    ]
    totals = running_cluster.create_site_client("site_0").get_status()["uploads"]
    assert (totals["file_count"], totals["rejected_count"]) == (1, 1)
