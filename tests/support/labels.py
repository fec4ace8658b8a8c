"""The label step and the commit of a round, on a store without a site log."""

import random
import secrets
from types import SimpleNamespace
from unittest import mock

import numpy as np

from fedlabel.core.accounts import LabelAccounts
from fedlabel.services.site.labels import log
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.training import advance_cutoff, publish_labels, select_new_labels


def seed_event_ids():
    """Return a context in which the same appends get the same event ids."""
    source = SimpleNamespace(randbits=random.Random(0).getrandbits, token_hex=secrets.token_hex)
    return mock.patch.object(log, "secrets", source)


async def cut_off_labels(store, version=1):
    """Return the accounts of the labels that `version` would train on for the first time."""
    revision = await advance_cutoff(store, b"")
    new = select_new_labels(await read_index(store), revision)
    answers = {
        answer.event_id: answer.label
        for item in await read_units(store, new.units)
        for answer in (*item.history, item)
    }
    classes = np.array([answers[key] for key in new.event_ids.tolist()], np.int64)
    zeros = np.zeros(len(classes), np.int64)
    return LabelAccounts(new.units, zeros, zeros, classes, zeros + version, new.event_ids)


async def read_training_labels(store):
    labels = await cut_off_labels(store)
    return dict(zip(labels.units.tolist(), labels.labels.tolist(), strict=True))


async def publish_version(store, version):
    await publish_labels(store, await cut_off_labels(store, version), version)
