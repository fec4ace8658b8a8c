# Operators' picks

## Problem

A pack comes back from the field, and `defects similar` finds its look-alikes. Only a draw could put them before the experts,
and the model that missed the defect does not draw them. `queue add` must do so without a new leak, and with P2.

## Options

| Option | Result |
|---|---|
| Hand a chosen pack out at the next claim, outside the slots | Rejected. It takes an expert's time only where the quota is used, so it moves the barrier. |
| Hand it out only while the site has no slot left | Rejected. The next batch can open meanwhile, and experts who stop after a fixed number of frames take fewer slots. |
| Reserved turns, filled at the claim | Rejected. The ledger replica would not know the unit, so after a restore a draw could show it again. The answer would need an import's cutoff, and the quota its own budget bound for clock jumps and changed files. |
| An unused reserved slot is always a blank | My first design, rejected by the privacy review. Rationed experts count frames and not turns, so a site that uses its quota would finish later. I had wrongly assumed that replacing a filler needs a new proof. |
| **Reserved slots, filled by the draw** | A chosen unit is an ordinary drawn unit in the ledger, the replicas, the log and the slots. It waits for the next draw. |
| A quota for each site | Rejected. Twelve more labels of one class than were planned would rule out every site with a quota below 12. |

## Design

1. `daily_request_quota` = Q is one field of the federation file, equal for all staffed sites.
2. The planner takes Q from each site's daily capacity and Q × sites from the budget, and plans as before. It then spreads Q over the
   day's planned draws: a draw has `reserved_count` = R more slots at every site, inside `slot_count`. R follows from public state, and sites repeat the plan.
3. `queue add` stores a *request*: hashes of a unit and a frame, and no event. It accepts Q in a UTC day, and Q may wait. It refuses
   a unit that has an event, or that the ledger lists as drawn, discarded, imported or retired.
4. A draw leaves all requested units out first, as it does imports. The oldest R requests that are admitted, unexpired, reachable and
   never drawn get the reserved slots, at the full weight. An erasure deletes a request.
5. With fillers, the draw fills all T slots as before, but its cutoff for the full weight is R lower. The k ≤ min(R, T) requests take the slots of the last k units, which are discarded.
6. With blanks, it runs with `slot_count` − R slots, and with R added to both of the day's counts. An unused reserved slot takes a turn *and its part of the
   allowance*, as the slot of an erased frame does. A draw whose cutoff is 0 reserves nothing, because the allowance may have no room. That reads only the noisy count.
7. Manual rounds have no padding. There the requests precede the picks in the unchanged plan.

## Argument

- **P2.** A chosen unit is in `Draw.units`, so the commit, the ledger replica and a restore treat it as any pick. The draw reads the
  ledger and the events, so a stale or restored request cannot repeat a unit, and `queue add` needs no lock. Reserved slots are inside `slot_count` and the
  allowances, so `_validate_draw` and the claim transaction bound them unchanged, also if Q changes during a day.
- **Pacing and the barrier.** The number of slots, their turns and their use of the allowance are the same whether Q is used or not. This has the existing
  condition on timing. With fillers, the number of frames is equal too.
- **Other units.** Given the requests, the draw is the old mechanism on the pool without those units, with T − k or C − R slots. The displaced units have the fillers' weight in both coupled runs. Step 6 adds a public
  constant to the day's counts. The set of drawn units is equal in both coupled runs, apart from the added unit, so refusing *both* drawn and discarded units
  makes the accepted requests equal too. Refusing only one kind would not.
- **The chosen unit.** It costs at most (1 + r)² B for its label and one displaced filler, and pays no slot noise, so it stays within the cap. It keeps paying for tails until it is drawn.
- **Outside the accounting.** The choice itself. An operator who chooses 12 packs because of one return lets that one unit move 12 labels, and its absence would move later requests up.
  The guarantee is conditional on the operators' actions, as with imports.
- **Which site.** Every site has the same R in the same batch, the labels enter with that batch, and the draw's reply is empty and held. So
  what is opened depends on the union of the chosen units, if each site's requests fit in R. Longer lists spread over the same draws at any site. Like an import, the number and classes
  of the extra labels can show. Remaining: a site reads up to Q more frames in its draw, inside the hold, as it does for more picks; and
  requests are read when the draw arrives, so a coordinator that delays one site's draw lets in that site's later requests. So a draw takes only requests that were stored before the round's prepare phase, like imports.
- **Estimates.** A chosen unit has no probability of being drawn, so the site's estimates treat its label as an import.

## The default

Q is 0 for scheduled rounds. Every site pays for Q, used or not: see the table. That is the members'
decision, and files of earlier releases keep their plans. With `manual_rounds` it is 20, because nothing is reserved there.

| Planned picks a day, at nine sites with 8 to 20 experts | Q = 0 | 5 | 10 | 20 |
|---|--:|--:|--:|--:|
| Rationed | 656 | 618 | 587 | 520 |
| Sittings | 1,086 | 1,064 | 1,064 | 956 |
| On call | 1,118 | 1,084 | 1,051 | 985 |

These are the plans' figures. The effect on AP was not measured.
