"""The operator of one site, who imports and corrects labels while the experts work."""

import random
import time
from functools import partial
from itertools import islice

from fedlabel.client import Client, JsonObject
from fedlabel.errors import ConflictError
from fedlabel.services.site.labels.events import ANSWERED_STATES, format_assignment_id
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.frames import CLASSES, FEATURE_COUNT, parse_true_label
from fedlabel.tools.faults.history import HistoryFile, LabelSave, SkippedImport

_SAMPLE_SIZE = 100


class LabelChanges:
    def __init__(self, clients: Clients, history: HistoryFile, site: str, seed: int) -> None:
        self.changed_ids: set[str] = set()
        """The assignments that the operator has changed. An expert's answer may be refused."""
        self._clients = clients
        self._record = history.append_event
        self._site = site
        self._random = random.Random(f"{seed}/{site}/{time.time()}")

    def take_assignment(self) -> JsonObject | None:
        """Return the latest pick of a random sample, unless the operator has changed it before."""
        cursor = format_assignment_id(self._random.getrandbits(63))
        path = f"/v1/assignments?limit={_SAMPLE_SIZE}&cursor={cursor}"
        *_, items = self._clients.call(
            lambda site: [*islice(site.iterate_items(path), _SAMPLE_SIZE)]
        )
        for item in sorted(items, key=lambda item: -item["round_index"]):
            if item["assignment_id"] not in self.changed_ids and item["state"] != "erased":
                self.changed_ids.add(item["assignment_id"])
                return item
        return None

    def change_label(self) -> None:
        """Label a new frame, or overrule a pick. A class named after a site occurs only there."""
        classes = self._clients.call(Client.get_session)[2]["classes"]
        own_labels = [index for index, name in enumerate(classes) if f"{self._site}-" in name]
        if self._random.random() < 0.5 or not (item := self.take_assignment()):
            label = self._random.choice([*own_labels[-1:], self._random.randrange(len(CLASSES))])
            frame_id = f"import-{time.time_ns()}"
            assignment_id = format_assignment_id(hash_unit(frame_id, None))
            # Multiples of 1/1024 are exact as text and as float32.
            values = [self._random.gauss(4 * (index == label)) for index in range(FEATURE_COUNT)]
            item = {"frame_id": frame_id, "features": [round(x * 1024) / 1024 for x in values]}
        else:
            # Experts answer with the true class, or with the next one.
            other_label = (parse_true_label(item["frame_id"]) + 2) % len(CLASSES)
            label, assignment_id = (
                self._random.choice([*own_labels, other_label]),
                item["assignment_id"],
            )
            item = self._clients.call(lambda site: site.get_assignment(assignment_id))[2]
        now, features = time.time(), tuple(item["features"])
        self._record(LabelSave(now, now, self._site, assignment_id, label, False, features))
        try:
            start, end, is_stored = self._clients.call(partial(self._send, item, classes[label]))
            fields = start, end, self._site, assignment_id
            self._record(LabelSave(*fields, label) if is_stored else SkippedImport(*fields))
        except ConflictError as error:
            if not ("privacy budget" in str(error) and "state" in item):
                raise

    def _send(self, item: JsonObject, name: str, client: Client) -> bool:
        """Return whether the site says that it has the label."""
        if item.get("state") in ANSWERED_STATES and self._random.random() < 0.5:
            return bool(client.correct_label(item["assignment_id"], name))
        header = ",".join(f"feature_{index}" for index in range(FEATURE_COUNT))
        row = ",".join(map(str, [item["frame_id"], name, *item["features"]]))
        content = f"frame_id,label,{header}\n{row}\n".encode()
        return not client.import_labels(content, replace=True, confirm=True).get("skipped_count")
