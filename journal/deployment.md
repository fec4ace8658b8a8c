# Trust and deployment across organizations

**Problem.** The coordinator is part of the adversary, so it cannot issue identities. Operators at
nine companies must still set up a site in a few commands, and renew certificates without
coordinating with each other. The options below were compared by argument; only the chosen ones were
built.

## Identity

| Option | Outcome |
|---|---|
| One alliance authority | Its holder can issue a certificate that opens any site's etcd and workers. |
| Pin each node's certificate | Every renewal or new node needs all organizations to accept a new file. |
| **One authority for each organization, pinned in the federation file** | Renewals and workers are local matters. |

With many authorities, a name in a certificate proves nothing: any site can issue itself one that
says `site_0`. The coordinator identifies a site by the pinned key that signed its certificate, and
the file is refused if two organizations pin the same key. Each authority's subject has a random
suffix, because TLS libraries look up issuers by subject.

Coordinators have two ports. One port with optional client certificates would make browsers prompt
for a certificate, and would turn a forgotten check in one handler into an unauthenticated endpoint.

Not built: revocation lists, and separation within a site. A worker's certificate is refused by the
coordinator, but opens its own site's store.

## Renewal without downtime

The key and the certificate share one PEM file. With two files, a handshake between the two renames
would read a mismatched pair.

Calling `load_cert_chain` again on a live context would be enough for renewal, but Python's `ssl`
cannot remove a trusted authority, so a removed site would stay trusted. A small `SSLContext`
subclass instead delegates each new connection to a context built from the current files.

Rounds that continue after a renewal prove little, because existing connections stay open. The trial
therefore also reads the certificate that each node of one site presents, etcd included, and checks
that no pid changed.

## Running nodes

A systemd unit for each node means 7 to 115 units at a site, and root for every added worker. One
`fedlabel serve` for each host reuses the local cluster's fork server, and follows the node
directories.

A joining site needs no invitation protocol. Membership is the content of the federation file, and
`federation install` is the organization's consent. The cost is that rounds wait from the first
organization's install to the last one's.

## The trial

`tests/deployment/test_guide.py` takes its commands from `docs/deployment.md` and fails if one is
unused. It runs seven hosts in network namespaces, with names and IP addresses, and one site on three
hosts. Only public files move between organizations. A site joins, one leaves with 20 untrained
labels that all get a model version, certificates are renewed, a worker is replaced, and a host
stops. It uses 2 s rounds without reply delays, and took 74 to 83 s on a loaded 8-core machine.

Checked once, outside that test: eviction of a dead site, an IPv6 host (`::1`), the guide's `rsync`
options between local directories, and the default reply delays of a deployment (10 s and 0.5 s),
with which the first round on empty pools took 24 s. The units pass `systemd-analyze verify`, but
were never started by a real systemd.

## `predict` runs the exported file

Fetching the internal classifier would need a connection and a second model format. `predict` runs
the ONNX file with the `onnx` package's NumPy evaluator, which adds no dependency. The test compares
it with ONNX Runtime, an independent implementation.
