# Running inside a company's network

## Problem

A site behind a mandatory proxy could not join, etcd sent its peer traffic to that proxy, the pages broke under a path
prefix, an account without a home could not start, `sudo fedlabel certificates renew` stopped the site, and every browser
had to trust a root that was valid for any name.

## Outbound proxy

| Option | Outcome |
|---|---|
| aiohttp's `trust_env` | Rejected. It also reads `.netrc`, silently ignores an `https://` proxy, has no networks in `NO_PROXY`, and would send a local cluster's loopback traffic to the proxy. |
| `find_proxy`, only in the uplink | Chosen. The default of every other connection stays direct. |

Two libraries read the variables by themselves. etcd now gets an environment without them. obstore has no switch, so it gets a
proxy from which every host is excluded. The cost: a bucket that is reachable only through the proxy cannot be used.

With a wrong password, three sites sent 12,000 refused `CONNECT` requests in 4 minutes. A refusal now waits 10 s.

The test runs nginx 1.31. Squid 5.7 and Tinyproxy 1.11 passed it by hand, with nginx 1.22 as the reverse proxy.

## Reverse proxy

The server never learns its prefix: pages use relative URLs, and the OpenAPI document has the server `.`. Reading
`X-Forwarded-Prefix` would need a list of trusted proxies, and would change `image_url`, which programs append to their base URL.
A page that came through a proxy no longer tries the replicas' own addresses.

The service worker answered from its cache whenever a fetch failed, and a gateway's redirect to its sign-in page counts as a
failure. So an expert whose gateway session had expired could never have signed in again. It now passes on every status below 500.
Its first version returned a response whose timeout still ran. Three tests of a reload failed on overloaded cores, and
the Fetch standard has an abort end an unread body too, so the timer is now cleared.

A policy's `connect-src` has no syntax for an IPv6 address, so those replicas are listed as `https://*:PORT`.

## Commands as root

| Option | Outcome |
|---|---|
| `chown` after each write | Rejected. Root would still follow links that the service account can plant. |
| Give up root at the start | Only for `serve` and `cluster`. The others read files that only root may read, such as an ACME client's key. |
| Change the effective user while the directory is locked | Chosen. |

## Name constraints

A constrained root in the federation file would publish each site's host names, and a new host would need every member's
consent. A root is identified by its subject and key (RFC 5280, 6.1.1), so the organization signs two certificates for one key:
`ca.pem` with constraints for its own clients, and one without for the pin, which only the uplink trusts. A new host re-signs
`ca.pem`. Nodes restart only when its key changes. Both a DNS name and an address are always listed, because a type
that is not listed is not constrained.

The company's certificate replaces ours on the API ports. Choosing by SNI was rejected: our probes and the browsers use the same
name, and a client that connects to an address sends none.

## Buckets

Ids are whole URLs, so no root has to match between `ingest`, the site and a label file.

S3 lists only by name, 1,000 keys a request. A watcher that lists everything at each poll is late by the time of that
listing, and one that lists only after the last key misses other keys. It does both, and gives the full listing a fifth of its
time. Notifications were rejected: each server has its own kind. The state file keeps the rows of deleted objects.

Wrong guess: that checking the components between slashes confines a key to its prefix. SeaweedFS reads a backslash as a
separator, and served `site/..\site-private/a.tif`. Such names are now refused.

On two shared cores that also ran SeaweedFS and three sites, with 3,000 TIFF files of 77 kB and an extractor that costs
almost nothing:

| | Directory | Bucket on loopback |
|---|---|---|
| `ingest`, three runs each, in seconds | 6.6, 10.4, 11.7 | 9.4, 12.8, 13.9 |
| An uncached preview, median and 99th percentile of 200, in ms | 0.8, 6.3 | 6.7, 24 |

So a bucket adds about 1 ms an image, beside 150 ms for the default extractor. Listing the 3,000 keys took 0.15 s.

obstore fails a whole page of a listing if one key has an empty component (STALL-160), and has no option to skip it.

## Found on the way

The unprivileged account ran Debian 12's Python 3.11.2, and that site refused a valid CSV file with quotes. Before 3.11.5, a
possessive group in `re` ends where its failed last attempt did. With a final `(?!)` alternative, both versions agree with the
former result of 3.11.7 on all 87,381 strings of up to 8 characters from `a`, a quote, a comma and a line feed.

## etcd

conda-forge still ends at 3.4.16, so STALL-57 stays open.

## A server that hangs behind nginx

nginx detects a stopped process only in the TLS handshake of a new connection. With 32 idle upstream connections and their default timeout of 60 s,
a client with the pages' timeouts got no response for 70 s. With `keepalive_timeout 1s` it got one after 2.5 s. Each was one run.
