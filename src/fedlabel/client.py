"""The Python client of the site and coordinator HTTP APIs."""

import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Self
from urllib.parse import quote, urlencode

import msgspec

from fedlabel.errors import EarlyClaimError, InvalidInputError, UnavailableError
from fedlabel.services.web.transport import Body, ReplicaTransport, create_file_body
from fedlabel.storage.node.config import generate_token

JsonObject = dict[str, Any]
Source = str | Path | bytes
"""The path or the content of a Parquet or CSV file."""

_CORRECTION_SECONDS = 20.0
"""A correction waits while a round leads up to its tick."""
_IMPORT_SECONDS = 240.0
"""The time of an import follows its rows, and a small file can have the maximum of 50,000."""
_LONG_POLL_SECONDS = 2.0
_MAX_PACK_BYTES = 1024**2
"""A verdict on a file up to this size fails over as fast as a label does."""
_MAX_TURN_WAIT_SECONDS = 5.0
"""Other experts may take the last slots meanwhile."""
_LABELING_FAILOVER_SECONDS = 1.5
"""A lost host refuses no connection. An expert waits this long for it, as on the labeling page."""


class Client:
    """A synchronous, thread-safe client of one site or of the coordinator.

    `urls` lists the replicas. A request that fails, times out after `request_timeout_seconds`, or
    gets 429 or 503 is repeated on the next replica until `retry_seconds` have passed, and then
    raises `UnavailableError`. Other error responses raise the matching `fedlabel.errors` class.
    Results are the JSON documents described in docs/api.md.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        ca_file: str | Path | None = None,
        *,
        retry_seconds: float = 30.0,
        request_timeout_seconds: float = 5.0,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        settings = (token, ca_file, retry_seconds, request_timeout_seconds)
        self._transport = ReplicaTransport(urls, *settings)
        # Labeling and rounds prefer the first replica, so uploads and verdicts prefer the last.
        self._upload_transport = ReplicaTransport(urls[::-1], *settings)
        self._labeling_transport = ReplicaTransport(urls, *settings, _LABELING_FAILOVER_SECONDS)
        self._verdict_transport = ReplicaTransport(
            urls[::-1], *settings, _LABELING_FAILOVER_SECONDS
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()
        self._upload_transport.close()
        self._labeling_transport.close()
        self._verdict_transport.close()

    def get_status(self) -> JsonObject:
        """Return the content of the site's or the alliance's dashboard."""
        return self._call("GET", "/v1/status")

    def check_nodes(self) -> JsonObject:
        """Return `nodes` and `warnings`, also while the store has no quorum."""
        return self._call("GET", "/health/nodes")

    def get_session(self) -> JsonObject:
        """Return the caller's name and role, and the federation's classes."""
        return self._call("GET", "/v1/session")

    # Frames and labels

    def upload_frames(
        self,
        source: Source,
        on_progress: Callable[[int], None] | None = None,
        *,
        extractor: object = None,
        omitted_count: int = 0,
    ) -> JsonObject:
        """Stream a file into the pool. `on_progress` gets the bytes sent in the current attempt.

        `extractor` states the settings that computed the features, as in `get_session`.
        `omitted_count` is the number of invalid rows that the caller removed, for the dashboard.
        """
        body = create_file_body(source, on_progress, footer_first=True)
        parameters: dict[str, object] = {"footer_bytes": body.footer_bytes}
        if extractor is not None:
            parameters["extractor"] = msgspec.json.encode(extractor)
        if omitted_count:
            parameters["omitted_count"] = omitted_count
        path = f"/v1/frames?{urlencode(parameters)}"
        reply = _parse_object(
            self._upload_transport.send(
                "POST",
                path,
                body,
                body.processing_seconds,
                may_overwrite=False,
                queue_seconds=body.queue_seconds,
            )
        )
        if "accepted_count" not in reply:
            raise UnavailableError("the response to POST /v1/frames has no accepted_count")
        return reply

    def import_labels(
        self, source: Source, *, replace: bool = False, confirm: bool = False
    ) -> JsonObject:
        """Import rows with `frame_id` and `label`. Features are optional for known frames.

        `replace` corrects stored labels, and `confirm` accepts a file that contradicts the model.
        """
        query = urlencode({"replace": int(replace), "confirm": int(confirm)})
        path, body = f"/v1/labels?{query}", create_file_body(source, None)
        wait_seconds = body.processing_seconds + _IMPORT_SECONDS
        return _parse_object(
            self._upload_transport.send("POST", path, body, wait_seconds, may_overwrite=replace)
        )

    def claim_assignment(self, *, wait: bool = True) -> JsonObject | None:
        """Return the expert's open assignment, or a new one, or `None` if the queue is empty.

        It waits for the expert's turn, and through blanks. Without `wait`, it raises
        `fedlabel.errors.EarlyClaimError` instead.
        """
        while True:
            try:
                return _parse_object(self._labeling_transport.send("POST", "/v1/claims")) or None
            except EarlyClaimError as error:
                if not wait:
                    raise
                time.sleep(min(error.turn_seconds, _MAX_TURN_WAIT_SECONDS))

    def save_label(
        self, assignment_id: str, label: str | None, *, replace: bool = False
    ) -> JsonObject:
        """Save a class name, or `None` for a frame that cannot be labeled."""
        return self._save_answer(assignment_id, {"label": label, "replace": replace})

    def save_other_defect(
        self, assignment_id: str, note: str | None = None, *, replace: bool = False
    ) -> JsonObject:
        """Report a defect that no class describes, for an operator to review."""
        document = {"label": None, "other_defect": True, "note": note, "replace": replace}
        return self._save_answer(assignment_id, document)

    def correct_label(self, assignment_id: str, label: str) -> JsonObject:
        """Replace any answer by a class name. The former answer stays in the history."""
        path = f"/v1/labels/{quote(assignment_id, safe='')}/corrections"
        return self._call("POST", path, {"label": label}, _CORRECTION_SECONDS)

    def get_assignment(self, assignment_id: str) -> JsonObject:
        """Return an assignment with its features and the history of its label."""
        return self._call("GET", f"/v1/assignments/{quote(assignment_id, safe='')}")

    def find_label(self, *, frame_id: str = "", group_id: str = "") -> JsonObject | None:
        """Return the answer for a frame or a group, if there is one."""
        if not frame_id and not group_id:
            raise InvalidInputError("give a frame_id or a group_id")
        query = urlencode({"frame_id": frame_id, "group_id": group_id})
        return next(iter(self._call("GET", f"/v1/labels?{query}", wait_seconds=60)["items"]), None)

    def list_reviews(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/reviews"))

    def get_queue(self) -> JsonObject:
        """Return the queue's length or the reason why it is empty, and the schedule."""
        return self._call("GET", "/v1/queue")

    def preview_cancellation(self) -> JsonObject:
        """Return the open batch, its number of unanswered picks, and what cancelling exposes."""
        return self._call("GET", "/v1/queue/cancellation")

    def cancel_picks(self, first_round_index: int) -> JsonObject:
        """Permanently cancel the unanswered picks of the batch that `first_round_index` opened."""
        return self._call(
            "POST", "/v1/queue/cancellation", {"first_round_index": first_round_index}
        )

    def request_labels(self, packs: Iterable[JsonObject]) -> JsonObject:
        """Have the next draws queue `packs`, such as the `items` of `list_similar`.

        Each needs a `group_id` or a `frame_id`. Each of the result's `items` may have a `refusal`.
        """
        items = [{name: pack.get(name) for name in ("group_id", "frame_id")} for pack in packs]
        return self._call("POST", "/v1/queue/requests", {"items": items}, wait_seconds=90)

    def list_requests(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/queue/requests"))

    def list_assignments(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/assignments"))

    def list_labels(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/labels"))

    def start_erasure(self, *, group_id: str = "", frame_id: str = "") -> JsonObject:
        """Start erasing a group, or a frame without a group, from every disk of the site."""
        document = {"group_id": group_id, "frame_id": frame_id}
        return self._call("POST", "/v1/erasures", document, wait_seconds=60)

    def get_erasure(self, erasure_id: str) -> JsonObject:
        """Return an erasure, which is complete once its `stage` is `done`."""
        return self._call("GET", f"/v1/erasures/{quote(erasure_id, safe='')}")

    def get_privacy(self) -> JsonObject:
        return self._call("GET", "/v1/privacy")

    # Models

    def get_model(self, version: int | None = None) -> JsonObject:
        """Return the lineage of `version` (default: the latest), or raise `NotFoundError`."""
        return self._call("GET", f"/v1/models/{'latest' if version is None else version}")

    def get_approved_model(self) -> JsonObject:
        """Return the site's production version, or raise `NotFoundError`."""
        return self._call("GET", "/v1/models/approved")

    def approve_model(self, version: int, threshold: float | None = None) -> JsonObject:
        """Without `threshold`, the site estimates the alarm threshold from its labels."""
        document = {"version": version, "threshold": threshold}
        return self._call("PUT", "/v1/models/approved", document, wait_seconds=30)

    def predict_groups(self, source: Source, *, extractor: object = None) -> JsonObject:
        """Return, as `items`, the approved version's verdict on each group of a frame file.

        Nothing is stored. `extractor` is as in `upload_frames`.
        """
        query = {} if extractor is None else {"extractor": msgspec.json.encode(extractor)}
        path, body = f"/v1/predictions?{urlencode(query)}", create_file_body(source, None)
        wait_seconds = body.processing_seconds if body.byte_count > _MAX_PACK_BYTES else 0.0
        transport = self._upload_transport if wait_seconds else self._verdict_transport
        return _parse_object(transport.send("POST", path, body, wait_seconds, may_overwrite=False))

    def download_production_model(self, known_digest: str = "") -> bytes:
        """Return the ONNX file of `predict_groups`, or nothing if it has this SHA-256 digest."""
        query = urlencode({"known_digest": known_digest})
        return self._verdict_transport.send("GET", f"/v1/predictions/model?{query}")

    def list_defects(
        self,
        top: int = 100,
        *,
        threshold: float | None = None,
        version: int | None = None,
        site_model: bool = False,
    ) -> JsonObject:
        """Return, as `items`, the `top` groups that `version` (default: latest) suspects most."""
        options = {"top": top, "threshold": threshold, "version": version, "site_model": site_model}
        query = urlencode({name: value for name, value in options.items() if value is not None})
        return self._call("GET", f"/v1/defects?{query}", wait_seconds=90)

    def list_similar(
        self,
        source: Source | None = None,
        *,
        group_id: str = "",
        frame_id: str = "",
        top: int = 100,
        extractor: object = None,
    ) -> JsonObject:
        """Return the `top` groups nearest to a file with one pack, or a stored group or frame."""
        if source is None:
            query = urlencode({"group_id": group_id, "frame_id": frame_id, "top": top})
            return self._call("GET", f"/v1/defects/similar?{query}", wait_seconds=90)
        if group_id or frame_id:
            raise InvalidInputError("give only one of source, group_id and frame_id")
        query = urlencode(
            {"top": top, "extractor": msgspec.json.encode(extractor) if extractor else ""}
        )
        path, body = f"/v1/defects/similar?{query}", create_file_body(source, None)
        return _parse_object(self._transport.send("POST", path, body, 90, may_overwrite=False))

    def get_quality(self) -> JsonObject:
        """Return the site's current estimates, its figures on the test file, and its drift."""
        return self._call("GET", "/v1/quality", wait_seconds=120)

    def estimate_quality(
        self, version: int | None = None, *, threshold: float | None = None
    ) -> JsonObject:
        """Return the recall and false alarms of `version` (default: latest) on the site's pool."""
        query = {"version": version or 0} | ({} if threshold is None else {"threshold": threshold})
        return self._call("GET", f"/v1/quality/estimate?{urlencode(query)}", wait_seconds=120)

    def set_test_file(self, source: Source) -> JsonObject:
        """Replace the labeled file on which the site scores versions, and return the figures."""
        body = create_file_body(source, None)
        path, wait_seconds = "/v1/quality/test-file", body.processing_seconds + 60
        return _parse_object(self._upload_transport.send("PUT", path, body, wait_seconds))

    def remove_test_file(self) -> None:
        self._call("DELETE", "/v1/quality/test-file")

    def download_model(
        self, version: int, *, with_threshold: bool = False, with_pool_summary: bool = False
    ) -> bytes:
        """Return `version` as an ONNX file, optionally with the site's alarm threshold.

        `with_pool_summary` adds that and a summary of the pool. Keep such a file at the site.
        """
        path = f"/v1/models/{version}/onnx?with_threshold={int(with_threshold)}"
        path += "&with_pool_summary=1" * with_pool_summary
        return self._transport.send("GET", path, wait_seconds=30)

    def download_site_model(self, version: int | None = None) -> bytes:
        """Return `version` (default: latest) refitted on the site's labels. Keep it at the site."""
        path = f"/v1/site-model/onnx?version={version or 0}"
        return self._upload_transport.send("GET", path, wait_seconds=90)

    # Accounts

    def add_account(
        self,
        name: str,
        role: str = "expert",
        *,
        replace: bool = False,
        token: str | None = None,
        expires_at: datetime | None = None,
    ) -> str:
        """Create an account and return its token. `replace` revokes an earlier token of `name`."""
        token = token or generate_token()  # All attempts must name the same token.
        document = {"name": name, "role": role, "replace": replace, "token": token}
        if expires_at is not None:
            document["expires_at"] = expires_at
        return str(self._call("POST", "/v1/accounts", document)["token"])

    def remove_account(self, name: str) -> None:
        self._call("DELETE", f"/v1/accounts/{quote(name, safe='')}")

    def list_accounts(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/accounts"))

    def iterate_events(self, after: int = 0) -> Iterator[JsonObject]:
        """Yield the security log's events whose `sequence` exceeds `after`, oldest first."""
        return self.iterate_items("/v1/events", str(after))

    # Rounds, at the coordinator

    def start_round(self, *, scheduled: bool = False) -> JsonObject:
        """Start a round, or return the one in progress.

        A `scheduled` round stands for the current tick of the schedule, and starts once per tick.
        """
        return self._call("POST", "/v1/rounds", {"scheduled": scheduled})

    def get_round(self, round_index: int, wait_seconds: float = 0.0) -> JsonObject:
        """Return a round as soon as it has ended, or after `wait_seconds`."""
        path = f"/v1/rounds/{round_index}?wait_seconds={wait_seconds}"
        return self._call("GET", path, wait_seconds=wait_seconds)

    def wait_for_round(self, round_index: int, timeout_seconds: float = 600.0) -> JsonObject:
        """Return the round once its state is `committed` or `aborted`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            summary = self.get_round(round_index, min(_LONG_POLL_SECONDS, timeout_seconds))
            if summary["state"] != "running":
                return summary
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"round {round_index} is still running after {timeout_seconds:g} s; "
                    f"it is waiting for {', '.join(summary['waiting_for']) or 'the coordinator'}"
                )

    def run_round(self, *, scheduled: bool = False, timeout_seconds: float = 600.0) -> JsonObject:
        """Start a round and wait for its end. A scheduled round in progress ends first."""
        while True:
            round_index = self.start_round(scheduled=scheduled)["round_index"]
            summary = self.wait_for_round(round_index, timeout_seconds)
            if scheduled or not summary["is_scheduled"]:
                return summary

    def list_rounds(self) -> list[JsonObject]:
        return list(self.iterate_items("/v1/rounds"))

    def abort_round(self, round_index: int) -> JsonObject:
        return self._call("POST", f"/v1/rounds/{round_index}/abort")

    def set_rounds_paused(self, is_paused: bool) -> JsonObject:
        return self._call("PUT", "/v1/schedule", {"is_paused": is_paused})

    def iterate_items(self, path: str, cursor: str = "") -> Iterator[JsonObject]:
        """Yield the items of a list endpoint, holding one page in memory at a time."""
        page = self._call("GET", f"{path}?{urlencode({'cursor': cursor})}" if cursor else path)
        yield from page["items"]
        while page["next_cursor"] is not None:
            page = self._call("GET", f"{path}?{urlencode({'cursor': page['next_cursor']})}")
            yield from page["items"]

    def _call(
        self,
        method: str,
        path: str,
        document: Mapping[str, object] | None = None,
        wait_seconds: float = 0.0,
    ) -> JsonObject:
        body = None if document is None else Body.from_json(document)
        return _parse_object(self._transport.send(method, path, body, wait_seconds))

    def _save_answer(self, assignment_id: str, document: Mapping[str, object]) -> JsonObject:
        path = f"/v1/labels/{quote(assignment_id, safe='')}"
        return _parse_object(self._labeling_transport.send("PUT", path, Body.from_json(document)))


def _parse_object(data: bytes) -> JsonObject:
    try:
        return msgspec.json.decode(data, type=JsonObject) if data else {}
    except msgspec.DecodeError as error:
        raise UnavailableError(f"the response is not a JSON object: {data[:80]!r}") from error
