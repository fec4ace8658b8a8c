# The watcher's index, and shared requests for small files

## Problem

A line writes a pack's file each second: 86,400 a day and 2.6M a month. Each pass of the watcher read every
file, and each request rewrote the JSON state. A new file took 2.4 s beside 259,200 old ones. A backlog took
one request for each file, 4.3 hours for a day (extrapolated).

## Finding changes

Without notifications, only a `stat` of an old file shows a change in place, and only a listing shows a
directory's new name. So a cost that ignores old files must delay something: changes to old entries.

| Option | Outcome |
|---|---|
| Notifications alone | Not built. A share sends none for other hosts' writes, and a queue can overflow. |
| The version of every directory in each poll | Not built. With a directory for each pack, it still follows the old files, and it misses changes in place. |
| Checks at intervals that double with an entry's age | Not built. The cost is logarithmic, but a change to a month-old file waits for weeks. |
| An append-only log, with the versions in memory | Not built. A dictionary of 2.6M paths and versions exceeds 300 MB. |
| SQLite, recent entries in each poll, and sweeps with a share of the time | Chosen. |

Each poll checks the roots, and the 256 files and 256 directories that changed last. Four sweeps get 1% of the
time each: directories with subdirectories, the other directories, the files, and unconditional listings.
A tree that fits these shares is covered in each poll, as before. A changed directory with over 2,048 entries
is listed with 10% of the time, or 1% if its notifications arrive.

`python -m benchmarks.storage.watcher watch --file-count 2592000` adds a file each second, with the default
interval of 5 s. These are single runs on three cores of a host with a load average of 130 to 360, so only CPU
time and memory are meaningful. A share was simulated by disabling notifications, without its latency.

| Layout | Notifications | CPU s for each new file | Peak MB | Delay, p50 |
|---|---|--:|--:|--:|
| A directory for each hour | Yes | 0.023 | 186 | 14 s |
| | No | 0.028 | 184 | 28 s |

The first scan took 51 CPU s, and the state file has 239 MB. The imports alone take 132 MB of memory. By design,
the delay on an idle host is one to two intervals and the request.

**Limit.** In one flat directory on a share, each new file waits for a listing of all the others.
The layouts `flat` and `packs` have no figures yet: on that host their setup did not end within 26 minutes.

## A backlog

The reader, and not the site, is the limit once files share requests. A file of 15 frames of 64 features takes
1.7 to 3 ms as Parquet with a list, 5 to 9 ms with columns, and took 13 to 15 ms as CSV. Faster detection of the
number format reduced CSV to 9 to 11 ms.

| Option | Outcome |
|---|---|
| Concurrent requests | Not built. Which of two rows with one id is stored would depend on timing, and eight clients reached only 36 uploads a second. |
| An archive that the site unpacks | Not built. Its one upload process would parse for 150 to 1,300 s. |
| Concatenating CSV files | Not built. The reader infers decimal marks, date orders and the meaning of `17.0` from a whole file. |
| The client parses on all cores, and sends up to 2,048 files as one Parquet file | Chosen. Requests stay in order, and parsing continues during each. |

A file that the client cannot parse, and each file of a refused request, is sent as it is. The site would no
longer see rejected rows, so `omitted_count` keeps its dashboard's count.

`python -m benchmarks.storage.watcher backlog`, with 86,400 files. The cores also run the whole cluster.

| Format | Cores | Seconds | Client's CPU s | With a request for each file, from 100 files |
|---|--:|--:|--:|--:|
| Parquet, list | 4 | 137, 127 | 291, 278 | 9,465 and 6,509 s |
| The same with `--watch` | 4 | 147, 141 | 299, 293 | 9,471 and 6,815 s |
| Parquet, columns | 8 | 151 | 767 | 15,628 s |
| CSV | 8 | 187 | 1,116 | 8,374 s |

Each case ran three times, with a timeout of 235 s that included writing the files and starting the cluster.
The missing runs reached it, on a host that withheld much CPU time, so the table shows the better runs.
What remains is the reader's fixed cost for each file.

## Bugs fixed with it

- **NEW-5.** File servers' own directories are skipped, by name.
- **NEW-14.** A rejected row gives exit status 1.
- **NEW-18.** An HTML page, a reply without `accepted_count`, and a redirect or refusal without a problem
  document count as outages. Before, `{}` with status 200 marked a file as uploaded.
- **WRONG-38, 100 and 103** have their own entries.
