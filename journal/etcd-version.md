# Which etcd to run

## Problem

Release 0.1.0 installed etcd 3.4.16, and preferred any `etcd` on `PATH`. etcd's `CHANGELOG/README.md`
names 3.4.22 and 3.5.6 as its production minimum. 3.7 rejects one of our flags, and a member then
restarted it 57 times in 15 s. Worse, two quick exits count as a damaged disk, so a member with a bad
executable and a healthy quorum would discard its data.

## Upstream bugs that could reach us

From etcd's changelogs and `tests/robustness/README.md`. We use no watch and no authentication.

| Bug | Affected | Our answer |
|---|---|---|
| Stale reads after a process pause | 3.4.20 to 3.4.41, 3.5.0 to 3.5.27, 3.6.0 to 3.6.8 | Never taken from `PATH`. |
| Corruption when a snapshot installation overlaps a defragmentation | Before 3.4.38 and 3.5.23 | A member defragments only after it has answered a linearizable read. Old versions do so only when full. |
| The directory is not synced after a defragmentation's rename | Before 3.5.37 | We sync it. A short window remains between the rename and our call. |
| A leader that removed itself serves a stale read index | Before 3.5.36 | Only stopped members are removed. |
| A transaction that writes and reads a compacted revision | 3.4 and early 3.5 | Our reads at a revision never write. |
| The revision falls after a crash during a compaction | 3.4 and early 3.5 | Not avoided on the 3.4.16 fallback. |

Wrong guess: that any later 3.4 is better. The stale read was *introduced* in 3.4.20, so Debian 12's
3.4.23 meets etcd's minimum and has a bug that 3.4.16 lacks. The rule for `PATH` is therefore the
first fixed release of each series, not the production minimum.

## Sources

| Option | Version | Outcome |
|---|---|---|
| conda-forge | 3.4.16 was its newest build that we could get | Kept as the fallback, now with a pinned checksum and a warning. |
| Debian 12, Debian 13 | 3.4.23, 3.5.16 | Both have the stale read. |
| Debian unstable | 3.5.30 | Chosen. Its executable needs only glibc 2.34. `apt-get download` with private package lists needs no root. |
| etcd's own archives | 3.5 to 3.7 | We could not download them, so we could neither test nor pin them. They would serve every platform, and should replace both packages. |

3.6 or 3.7 could not be the default in any case: etcd upgrades one series at a time, and data of
3.4.16 must open. A test writes with 3.4.16 and reads with 3.5.30, at the same revision. The store's
other tests passed on 3.5.30 without a change.

The pin is weak in one way: Debian deletes a superseded package from unstable. New installations then
fall back to 3.4.16, with the warning, until the pin is updated.

## Starting

Of our flags, only `--experimental-peer-skip-client-san-verification` differs between the sources of
3.5.30, 3.6.9 and 3.7.4. `etcd FLAGS --version` parses all flags and exits, so a member runs that
before it asks for admission. A bad executable now ends the node with one message, and never counts
as a failing disk.

## One build, and no release with known bugs

A machine that could not install Debian's package fell back to 3.4.16, which is still the newest build
that we can get from conda-forge. There, a crash during a compaction whose last revision is a deletion
lowers the revision (etcd issue 17780, fixed in 3.4.32), and our compare-and-swap rests on revisions.

| Option | Outcome |
|---|---|
| Keep the fallback, and compact only at the revision of a fresh put | By the source of 3.4.16 this avoids that bug. Not built: the defragmentation bug and the lost write of a single-member cluster (14370) remain. |
| Debian's current package, by signature instead of by hash | It survives Debian's updates, but needs Debian's keyring and installs a version that no test has run. |
| **One pinned package, and refuse every release with known bugs** | Chosen. It also removed the warning, the special case in defragmentation, and a runtime dependency. |

The hash authenticates the package, so the installer no longer asks for Debian, its keyring or the
machine's mirror. It has only been run on Debian 12. The cost: a machine without `apt-get` must bring its
own etcd, and so must every new machine once Debian replaces the package, until the pin is updated.

etcd's upgrade guides require 3.5.32 before 3.6, and 3.6.11 before 3.7. We had checked only the series.

conda-forge was checked as a source that keeps old builds. Its newest etcd is 3.4.16, which is refused.

## Two fixes that we cannot install (January 2027)

We looked for 3.5.37 or later. Debian's testing and unstable suites have 3.5.30, Debian 13 has 3.5.16, and the
backports and experimental suites have none. conda-forge ends at 3.4.16. We had no access to etcd's own
archives, and do not pin a file that we have not run. So the pin stays. `FEDLABEL_ETCD` accepts any later 3.5.

| Upstream bug | Fixed in | On 3.5.30 |
|---|---|---|
| The directory of a received snapshot is not synced (PR 22472) | 3.5.35 | After a power loss, the log can name a snapshot whose database is missing. etcd then exits, and the member replaces itself from the other two. A test builds that state. |
| Raft streams have no timeout (PR 23081) | 3.5.37 | **Open as STALL-57.** A paused peer still counts as active after 15 s. A silently dropped connection is noticed only by TCP keepalive, which by upstream's account takes minutes. The same test passes on 3.4.16, which predates the bug. |
| The rename that adopts a snapshot is not synced (issue 22498) | Not in the changelog of 3.5 | Not reproduced. By upstream's account, a power loss just then leaves an old database that looks current. The comparison of hashes at each start would replace that member, but it can answer reads until then. |

Rejected for STALL-57, and not built: restarting an etcd that has no leader while its peers' supervisors answer.
A restart passes through admission, which without a quorum waits for all three members. With one member
down, a stall of minutes would become one that needs the operator.

The tests are in `tests/store/test_upstream_bugs.py`.
