"""Deliberate bugs, one for each check, that the history checker must detect.

With this directory on PYTHONPATH, Python imports this module at start-up. It patches only the fork
server of the nodes, and only with the bugs that FEDLABEL_TEST_BUGS names, such as "P1,P4".
"""

import os
import sys
import time


def omit_a_label_from_training():
    """P1: a label is recorded, charged and marked as published, but is not in the sum."""
    from fedlabel.core.mechanisms.sums import LabelQuery

    compute_vector = LabelQuery.compute_vector

    def sum_all_but_the_last(query, blocks, remaining_charges, weight):
        _, charges = compute_vector(query, blocks, remaining_charges, weight)
        kept = [type(block)(block.left[:-1], block.right[:-1]) for block in blocks]
        return compute_vector(query, kept, remaining_charges[:-1], weight)[0], charges

    LabelQuery.compute_vector = sum_all_but_the_last


def share_claims_between_experts():
    """P2: every twentieth claim is answered from a cache that is not keyed by expert."""
    from fedlabel.services.site.queue.labeling import LabelingQueue

    claim, results = LabelingQueue.claim, []

    async def claim_or_reuse(queue, *arguments):
        results.append(results[-1] if len(results) % 20 == 19 else await claim(queue, *arguments))
        return results[-1]

    LabelingQueue.claim = claim_or_reuse


def add_fresh_noise_to_retries():
    """P3: a repeated step is answered with other bytes."""
    from msgspec.structs import replace

    from fedlabel.core.replies import MaskGuard
    from fedlabel.services.site.rounds.participant import Participant

    handle_step = Participant._handle_step

    async def handle_step_with_fresh_noise(participant, state, request, reply):
        index = request.proposal.entry.index
        if index < state.public.next_index and state.message is not None:
            state = replace(state, message=state.message + 1)
        return await handle_step(participant, state, request, reply)

    Participant._handle_step = handle_step_with_fresh_noise
    MaskGuard.add_vector = lambda guard, *_: guard


def cache_the_latest_version():
    """P4: each site server reuses its last model response for some seconds."""
    from fedlabel.services.site.api import models

    describe_model, responses = models.describe_model, {}

    def get_cached_response(lineage):
        period_index = time.monotonic() // (5 + os.getpid() % 7)
        return responses.setdefault(period_index, describe_model(lineage))

    models.describe_model = get_cached_response


def require_the_coordinator_for_claims():
    """P5: a site that is cut off refuses claims."""
    from fedlabel.services.site.api.labels import LabelApi

    initialize = LabelApi.__init__

    def initialize_with_link_check(api, services):
        claim = services.queue.claim

        async def claim_if_connected(*arguments):
            services.uplink.check_links()
            return await claim(*arguments)

        services.queue.claim = claim_if_connected
        initialize(api, services)

    LabelApi.__init__ = initialize_with_link_check


def fail_once_for_a_new_class():
    """Attribution: the only site with labels of an added class fails once, and then answers."""
    from fedlabel.core.ledger import Ledger

    create_labels, has_failed = Ledger.create_labels, []

    def create_labels_or_fail(*arguments, **keywords):
        accounts = create_labels(*arguments, **keywords)
        if (accounts.labels > 2).any() and not has_failed:
            has_failed.append(True)
            raise IndexError
        return accounts

    Ledger.create_labels = create_labels_or_fail


def drop_corrections():
    """Corrections: an import acknowledges them, but stores only its new labels."""
    from fedlabel.services.site.labels.imports import LabelImporter

    import_labels = LabelImporter.import_labels
    LabelImporter.import_labels = lambda self, rows, _, *args: import_labels(self, rows, [], *args)


def state_the_full_weight():
    """Weights: the API calls every label's weight 1, also a filler's."""
    from msgspec.structs import replace

    from fedlabel.services.site.api import labels

    describe_assignment = labels.describe_assignment
    labels.describe_assignment = lambda *args: replace(describe_assignment(*args), weight=1.0)


BUGS = {
    "attribution": fail_once_for_a_new_class,
    "corrections": drop_corrections,
    "weights": state_the_full_weight,
    "P1": omit_a_label_from_training,
    "P2": share_claims_between_experts,
    "P3": add_fresh_noise_to_retries,
    "P4": cache_the_latest_version,
    "P5": require_the_coordinator_for_claims,
}

if "fedlabel.operations.deployment.fork_server" in sys.orig_argv:
    for promise in os.environ["FEDLABEL_TEST_BUGS"].split(","):
        BUGS[promise]()
