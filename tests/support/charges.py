"""Every record that in-process sites have stored, including those that a restore discards."""

import asyncio
from collections import Counter, defaultdict

from fedlabel.core.accounting import FULL_WEIGHT, Purpose, compute_budgets, compute_epsilon
from fedlabel.operations.migration.ledger import compute_old_budgets
from fedlabel.services.site.ledger_replication import create_replica
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.tools.audit.site import audit_site
from fedlabel.tools.simulation.in_process import derive_masking_key


class RecordObserver:
    """`on_record(site, record)` is awaited after each entry that a site stores."""

    def __init__(self, alliance):
        self.answers = defaultdict(list)
        self.replicas = {}
        self.on_record = None
        self._alliance = alliance
        alliance.intercept = self._handle_request

    async def _handle_request(self, site, request):
        log = site.participant.log
        record_count, reply = await log.fetch_record_count(), await site.participant.handle(request)
        assert reply.status != "failed"
        if reply.status == "ok":  # As a site server sends it to its workers.
            self.replicas[site.name] = create_replica(log.state, request.opening)
        async for record in log.read_records(record_count, log.record_count):
            if isinstance(record, EntryRecord):
                self.answers[site.name] += [record] * (record.message is not None)
                if self.on_record:
                    await self.on_record(site, record)
        return reply

    async def run_rounds(self, round_count):
        for _ in range(round_count):
            await self._alliance.finish_queues(list(self._alliance.sites))
            await run_round(self._alliance)

    async def check_spend(self, site, earlier_charges=()):
        """Add up each unit's tail and label charges, and compare them with cap and report."""
        records, privacy = self.answers[site.name], self._alliance.federation.privacy
        assert len({record.proposal.digest for record in records}) == len(records)
        spent, budgets = Counter(dict(earlier_charges)), compute_budgets(privacy)
        for _, paid in (pair for record in records for pair in record.list_paid_queries()):
            spent.update(dict(zip(paid.units.tolist(), paid.charges.tolist(), strict=True)))
        max_charge = max(spent.values(), default=0)
        assert max_charge <= sum(budgets.values()) - budgets[Purpose.STATISTICS]
        ledger = (await site.participant.log.refresh()).ledger
        remaining_charges = (ledger.labels.limits - ledger.labels.charges).tolist()
        limits = compute_old_budgets(privacy) if earlier_charges else budgets
        labels = ledger.labels
        for row, (unit, remaining) in enumerate(
            zip(labels.units.tolist(), remaining_charges, strict=True)
        ):
            total = spent[unit] + remaining
            if earlier_charges:  # After an upgrade, a reduced weight keeps the unit within the cap.
                total -= labels.limits[row] * (1 - (labels.weights[row] / FULL_WEIGHT) ** 2)
            assert not remaining or total <= limits[Purpose.TAILS] + limits[Purpose.TRAINING]
        report = await site.participant.get_privacy_report()
        assert compute_epsilon(max_charge, privacy) <= report.epsilon_spent <= privacy.epsilon


async def run_round(alliance):
    task = asyncio.create_task(alliance.run_next_round())
    await asyncio.wait([task], timeout=20)
    assert task.done(), alliance.driver.waiting_reasons
    return task.result()


async def list_audit_violations(site):
    return (await audit_site(site.store, [derive_masking_key(site.name)])).violations
