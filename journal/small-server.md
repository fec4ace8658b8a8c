# A site on 2 cores and 8 GB

## Method

The limit must cover the page cache. The benchmark allocates all other memory of the machine, and checks
picks only after the last round, because a check reads every segment. Raw segments do not fit, so the
features of a tail come from disk, with `MADV_RANDOM` to avoid read-ahead for each row.

## Results

| Features | Frames | State | p50 | With a cluster search |
|---|---|---|---|---|
| 64 | 40M | First learner, on a busy host | 1.4 s | 4.1 s |
| 64 | 40M | Scorer unchanged in most rounds, tail scored once | 1.01 s | 4.0 and 4.2 s |
| 768 | 6M | First learner; picks checked | 1.93 s | 7.4 s |
| 768 | 16M | As in the second row; the run timed out during its checks | 1.5 s | 7.2 and 10.5 s |

A frame of 768 features costs 3.9 times as much as one of 64, against a target of 3. Its codes are twice
as long. The rest is work that does not shrink with the pool: the protocol, and tails of 12,000 to 40,000
raw frames, which the site server reads and projects. The disk of the test machine held only about 20M
such frames, while memory would hold 40M. A cluster search still projects its tail once for each of its
sums, which is the first thing to fix.

At 4,096 features, three sites with 60,000 frames ran with exact picks. On an overloaded machine the
first round took 91 s and later ones 6 s.
