# WRONG-26: A restored site reported the cap as its spend

Found by a review of the documents. `/v1/privacy` showed the cap for ever after a restore.

**Cause.** Until it rejoined, the site reported the cap, and a reported spend never falls.

**Fix.** Until the site rejoins, `/v1/privacy` gives 503, the metrics omit the spend, and the status marks the cap
with `is_provisional`. Afterwards, the site reports the recovered ledger. It still reports the cap if neither the
store nor a replica has every entry's charges, because a lower number could understate the spend.

The cap is then a true upper bound, though not always the least one. The report is the maximum over all units, and the
public state keeps neither the tail charges of lost steps nor the charges of expired cohorts, so it cannot bound those.

**Cost.** A program that reads `/v1/privacy` must wait for the rejoin.

**Test.** `tests/backup/test_rejoin.py::test_restore_reports_the_exact_spend_unless_charges_were_lost`

## Contradictions in the manual

The same review listed 18 contradictions. A developer who had written none of the pages compared each with the
present manual and code. No test checks this wording.

| Contradiction | Result |
|---|---|
| K1: the five promises had no conditions. | The architecture page now links their exceptions. |
| K3: privacy held for "everything that leaves a site". | It is now stated for the sums and models, with links to the conditions and exclusions. |
| K5: each label added a non-zero vector. | The checker also exempts a label that the site reports as untrainable. Corrected. |
| K6: a restore kept exact charges, but reported the cap. | Fixed in the code, as above. |
| K7: a late batch got no further picks. | It gets exploration picks, and none aimed at a class. Corrected. |
| K10: a changed federation file did nothing until all had installed it. | A new class is usable at a site once that site has. Corrected. |
| K11: corrections worked at any time. | A leaving site refuses them from its last round on. Corrected. |
| K13: nobody else could answer an open frame. | It belongs to the account's name. Corrected. |
| K16: simulated arrivals entered at the next 00:00 UTC. | Only after a working day. Corrected. |
| K2, K4, K8, K9, K12, K14, K15, K17, K18 | Earlier changes had resolved them. |

K1 and K3 only make the wording true. The exceptions themselves remain as known issues under their own ids.
