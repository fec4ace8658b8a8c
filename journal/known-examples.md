# A search from known examples

## Problem

An operator who has a few frames of a rare defect expects the pool's others to be found. They were not. A label spends about a
quarter of its budget in its first daily version, and the candidate weighs every sum as if it held 13 labels. So five examples were
diluted by sums of pure noise. The candidate's picks also prefer outliers, which these defects are not.

## Privacy argument

- **No new query, budget or element.** An example's count is the candidate's unused curvature element of the label sum, and its direction is
  the candidate's column of positives. The vector has the same length.
- A label's vector depends on its frame, class, version, remaining budget and `is_drawn`, and on opened sums. It is clipped and charged as
  before. `is_drawn` is a property of that unit alone, and is the same in both runs of the slots' coupling.
- `max_share` rises by up to 0.2 in a counting sum, and to about 0.95 in a sum that measures a direction. It stays below the 0.953 that a step of
  a whole epoch already had. The public bound on a restore's lost label steps grows with it.
- **A search starts from noisy sums alone.** An exact request, derived from the file's classes, would show whether one unit is in the file.
- The sums are over the union of the sites' labels, so they do not depend on the importing site. A site's work for an example is that for any label.
- **The picks are one ordinary group.** The class may be common and at one site, so the first batch has three times the class limit. Every site has
  slots for about that, and cuts the group alike. Later batches get more only if the noisy count of the found labels was low.

## Decision

`learning/training/search.py` has the steps, and docs/learning.md describes them. It does not use the index.
