"""From a returned pack to its look-alikes' labels, by command, by `Client` and in Chromium."""

import json

import numpy as np
import pyarrow
import pytest
from playwright.sync_api import expect

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.api import upload_sample_frames
from tests.support.cluster import FEATURE_COUNT
from tests.support.commands import run_command, run_json_command
from tests.support.pages import check_layout, open_site_dashboard


def take_frames(expert):
    frame_ids = []
    while claim := expert.claim_assignment():
        expert.save_label(claim["assignment_id"], "normal")
        frame_ids.append(claim["frame_id"])
    return frame_ids


@pytest.fixture(scope="module")
def cluster(running_cluster):
    """The packs `p0` to `p299` enter site_1 after the first round, so none has been drawn."""
    upload_sample_frames(running_cluster, running_cluster.directory, 1500)
    running_cluster.create_coordinator_client().run_round()
    features = np.random.default_rng(5).standard_normal((3000, FEATURE_COUNT), np.float32)
    features[2:130:10, 6] -= 9
    frame_ids = pyarrow.array([f"f{row}" for row in range(3000)])
    group_ids = pyarrow.array([f"p{row // 10}" for row in range(3000)])
    batch = FrameBatch(frame_ids, features, group_ids)
    running_cluster.create_site_client("site_1").upload_frames(batch.encode_parquet())
    return running_cluster


def test_requested_packs_reach_an_expert_once_and_within_the_quota(page, cluster, tmp_path):
    site = "--directory", cluster.directory, "--site", "site_1"
    operator, expert = (cluster.create_site_client("site_1", *index) for index in ([], [0]))
    drawn_id, *_ = take_frames(expert)
    similar = run_json_command("defects", "similar", "--group-id", "p0", "--top", 12, *site)
    (tmp_path / "similar.json").write_text(json.dumps(similar))
    for _ in range(2):
        result = run_json_command("queue", "add", "--packs", tmp_path / "similar.json", *site)
        assert result["remaining_quota"] == 8
    refused = run_command("queue", "add", "--frame-id", drawn_id, *site, expected_status=1)
    assert "has been drawn" in refused.stdout and "1 of 1 packs were refused" in refused.stderr
    with pytest.raises(InvalidInputError, match="needs a group_id or a frame_id"):
        operator.request_labels([{}])

    open_site_dashboard(page, cluster, "site_1")
    panel = page.get_by_role("region", name="Similar packs")
    panel.get_by_label("Pack id").fill("p1")
    panel.get_by_role("button", name="Search").click()
    row = panel.get_by_role("row").filter(has=page.get_by_role("cell", name="p0", exact=True))
    row.get_by_role("button", name="Request label").click()
    expect(row).to_contain_text("requested")
    check_layout(page, "requests")

    packs = [{"group_id": "x"}, {"group_id": "p20", "frame_id": "f300"}, {"frame_id": "f305"}]
    packs += [{"group_id": f"p{index}"} for index in range(40, 47)]
    refusals = [item["refusal"] for item in operator.request_labels(packs)["items"]]
    assert refusals == ["not_found"] * 2 + [None] * 7 + ["quota"]
    *_, event = (item for item in operator.iterate_events() if item["action"] == "add_requests")
    assert event["details"] == {"request": "POST /v1/queue/requests", "item_count": len(packs)}
    operator.start_erasure(group_id="p45")
    assert len(run_json_command("queue", "requests", *site)) == 19
    for name in "site_0", "site_2":
        take_frames(cluster.create_site_client(name, 0))
    cluster.create_coordinator_client().run_round()
    frame_ids = take_frames(expert)
    assert {"f305", *(f"f{row}" for row in range(2, 130, 10))} <= set(frame_ids)
    groups = [int(text[1:]) // 10 for text in frame_ids if text[0] == "f" and text[1:].isdigit()]
    assert len(groups) == len(set(groups))
    assert set(groups) & set(range(40, 46)) == set(range(40, 45))
    assert not operator.list_requests()
    assert operator.request_labels([{"group_id": "p1"}])["items"][0]["refusal"] == "used"
