# A reserve batch for outages

## Problem

If the coordinator or one site is down when a day's batch is due, no expert gets a frame (STALL-58). The goal was that the other
sites' experts keep 80% of their frames. **No reserve was built or measured.** This is the argument for the options.

## What any reserve must keep

1. Its labels enter a version only together with all other sites' labels of it. Otherwise the site that was down is the one whose defect is missing.
2. So whether it was released must be public, and the returning site must then take it too. A site decides by its own clock, after a fixed time without an entry. The next
   entry's time shows the gap to everybody, but a site can release just before a round that a deviating coordinator has delayed. The barrier must therefore count the
   reserve whenever the gap could have allowed a release, and a site that has released it must refuse any entry that says otherwise.
3. Its claims count against the allowance of their own day, which the claim transaction already enforces.

## Options

| Option | Verdict |
|---|---|
| Drawn with the open batch, and discarded if unused | Every drawn unit leaves the pool, so half of all picks are lost on days without an outage. |
| Drawn with the open batch, and used as the next one | Every batch is then picked by a model that is one batch old, on all days. That doubles the steps from a class's first labels to its confirmation. |
| Fillers only | The experts have frames, but the shared model gains nothing, and the next batch waits until the returning site has labeled them too. |
| **The site repeats the last draw by itself, when it is needed** | A draw reads only public thresholds and the site's secret, so it needs no round. It costs nothing without an outage, and is the one to build. |

The last option needs a ledger record that no log entry causes, with its replicas, its restore and its audit, and a public rule by which the batch's slots
double. A unit is still drawn once and pays as now, and the class limit applies to each draw.

## Why it waits

The gain is smaller than the goal suggests. The returning site has to label the reserve as well, and the barrier waits for it. So if a site was down, the next model
comes one batch later, and no more labels reach the model in a week than today. Only an outage of the coordinator alone, which has replicas, gains a batch.
