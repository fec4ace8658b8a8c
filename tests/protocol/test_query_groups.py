"""Steps with several learner queries."""

import numpy as np
import pytest

from fedlabel.core.accounting import Purpose, charge_to_rho, compute_budgets
from fedlabel.core.contribution import OuterProduct
from fedlabel.core.entries import QueryGroup
from fedlabel.core.mechanisms.sums import CountQuery, LabelQuery, TailQuery, Tails
from fedlabel.core.refusals import RefusalError
from fedlabel.learning.settings import get_learner
from tests.support.charges import list_audit_violations, run_round
from tests.support.protocol import create_alliance, list_contributions, read_site_records


async def test_queries_of_one_step_cannot_overdraw_a_unit(monkeypatch):
    alliance, totals = create_alliance(frame_count=300), {}
    learner = get_learner(alliance.federation)
    budgets = compute_budgets(alliance.federation.privacy)
    rhos = {purpose: 0.7 * charge_to_rho(budget) for purpose, budget in budgets.items()}

    def plan_queries(state, context):
        stratum_count = len(learner.create_scorer(state).score_gains)
        tails = Tails(np.full(stratum_count, -np.inf, np.float32), np.ones(stratum_count))
        queries = [LabelQuery("labels", 0.01, 1)]
        for name in "first", "second":
            queries.append(TailQuery(f"{name}_tail", rhos[Purpose.TAILS], 1, tails))
            queries.append(CountQuery(f"{name}_count", rhos[Purpose.STATISTICS]))
        return [] if context.query_index else queries

    def apply_sum(state, context, query, total):
        totals[query.name] = total.item() / (2 * query.rho) ** 0.5
        return {"applied_count": np.array(state.get("applied_count", 0) + 1)}

    def compute_vectors(state, query, batch):
        return [OuterProduct(*[np.full((len(batch.features), 1), 10.0)] * 2)]

    monkeypatch.setattr(learner, "plan_queries", plan_queries)
    monkeypatch.setattr(learner, "apply_sum", apply_sum)
    monkeypatch.setattr(learner, "plan_picks", lambda *_: None)
    monkeypatch.setattr(learner, "compute_pool_vectors", compute_vectors)
    monkeypatch.setattr(learner, "compute_label_vectors", compute_vectors)
    await run_round(alliance)

    assert alliance.driver.log.state.learner["applied_count"] == 5
    assert totals["first_count"] == pytest.approx(900, abs=100)
    assert totals["second_count"] == pytest.approx(0, abs=100)
    site = alliance.sites["a"]
    first, second = list_contributions(await read_site_records(site), TailQuery)
    shares = (first.charges + second.charges) / budgets[Purpose.TAILS]
    assert len(shares) == 300 and 0.99 < shares.min() <= shares.max() <= 1
    assert not await list_audit_violations(site)


def test_step_has_at_most_one_label_query():
    with pytest.raises(RefusalError, match="only one label query"):
        QueryGroup((LabelQuery("a", 0.1, 1), LabelQuery("b", 0.1, 1))).validate()
