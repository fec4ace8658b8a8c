# No unit may change a site's status

## Problem

Unit-level privacy covers the values in a reply. It says nothing about whether the reply is sent. In release
0.2.0, one label of a class that the round's model did not have yet raised an `IndexError` in the learner.
The site answered `failed` for good, and the coordinator's status named the only holder of the new defect.
That happened when a class was added while a site was leaving, because those rounds kept the old
federation, and when it was added during a training round.

## The class

| Option | Outcome |
|---|---|
| Accept a new class only once a round has logged it | Rejected. The manual lets an operator use the class straight after `federation install`. |
| Hold the label back until its class is in force | Not enough alone. A leaver's last version would lack a label that was saved several rounds before it, against P1. |
| Give a leaver's last rounds the whole new file | Rejected. A removed site need not install that file, so it would mask for members that it has not accepted. |
| Give those rounds only the new classes, and hold back a label whose class arrived during the round | Chosen. The held label misses only the version of the round that was already running. |

One more case followed from the second row. A site could install a class while the coordinator had not, and
rounds went on without its labels. The site now refuses the prepare phase while its file has more classes
than the round. That depends on the file alone, and not on whether any label has the class.

## Any other error

The class was one trigger, and a learner plugin can have others. So every call of per-unit learner code goes
through one function, which turns a failing unit into a zero vector.

| Option | Outcome |
|---|---|
| Send zeros for the whole site | Rejected. One unit would remove all others from the sum, far beyond its sensitivity. |
| Call the learner once for each unit | Rejected without a measurement. It replaces one matrix product by up to 2,048 calls. |
| Bisect, and add up the slices that succeed | Built first. The test compared three rounds with those of a learner that returns zeros for the same units. The picks were equal, but the model's bytes were not. |
| Bisect only to find the units. Then replace each by a copy of a good row with a limit of 0, and repeat the call | Chosen. The same test is exact, so the difference came from rounding that depends on a matrix's shape. |

A wrong shape counts as a failure too, because it used to give the status `invalid_plan`.

What remains is time. Bisection makes about 22 further calls for one bad unit in 2,048, and about 4,096 if all are
bad. The reply's hold covers the first case. A plugin that fails for a whole defect can double the hold.

I expected extreme feature values to be a second trigger. They are not: a test with values from 1e-45 to 3.4e38
passes on release 0.2.0 too, because non-finite rows were already zeroed.

## A false claim of lost entries

A site whose store was rolled back must stop labeling, or it hands out frames again. It used to believe any
request with a later index, so a deviating coordinator could stop its experts, against P5.

| Proof | Outcome |
|---|---|
| Other members' tags | Rejected. Two sites may collude with the coordinator. |
| The site's existing tag for itself | It covers an entry's digest, not its index. The site can check it only if that entry comes too, which fails after an abort or an opening. |
| A receipt: a MAC of the log's length and the clock, under a key that only the site has | Chosen. It costs 16 bytes, and the next entry already carries it back. |

A genuine receipt can be replayed after a restore, when the log is legitimately shorter. So receipts from before
the last snapshot installation are void. Without a receipt the site still refuses the round, and its watermarks
still detect a rollback.

## Imports for picks

An import skipped every unit that had an assignment, also one without an answer. It now labels such a pick. The
open question was what a rolled-back import leaves. Putting the pick back into the queue is wrong in two ways. The
barrier may already have seen the queue without it. And a backup taken during the import would bring the pick
back after the restore had cancelled the queue, for a second expert. So the pick stays cancelled, and repeating the
import stores its label.

A review then showed that this is a cancellation in every respect. Which of the import's picks the experts had reached
depends on the other units in the queue, so one unit moved three labels with their full budgets. A rollback now writes
the cancellation record, and those labels share one budget.

## A learner that fails for every label

Isolation hid this case too: the round published a model of noise, and listed the labels as trained. The site cannot
fail when all of its rows fail, because a site with one label would then be named by that label.

- Each call now first runs a probe row that depends only on public values. Its error is raised, at every site alike.
- A new label that fails while the probe passes is left out of the round's cutoff. It stays unpublished, and the next
  round tries it again. The sum is computed again without it, so that an audit's replay is exact.
