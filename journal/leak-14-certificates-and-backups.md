# LEAK-14: Certificates, stolen keys and backups

Found by a review of the documented exceptions. The first part is [fixed](#the-workers-authority), and the others are open. No part gives anything to
the coordinator or to another site, unless it steals a file or reaches a site's port.

| Part | Serious? | Reason |
|---|---|---|
| Any worker's certificate opens its site's whole store. | Yes | Workers are the most numerous hosts. One stolen key lets a thief read and change labels, accounts and the privacy ledger. Store members check only the issuer. A fix needs a second authority, or etcd's role-based access. |
| Old certificates survive renewal. | No | [Rotation](key-rotation.md) revokes them. Renewal alone leaves a copied key valid until it expires. |
| A stolen masking key unmasks past vectors. | Yes, if the coordinator also recorded them | Masks have no forward secrecy, and one site's vector has only its share of the noise. Rotation protects only later rounds. |
| Backups are unencrypted. | No, on an encrypted disk | They hold raw frames, as the workers' disks do, and no keys. |
| Old backups keep erased groups. | No, if the operator deletes them | fedlabel does not manage copies that it cannot reach. |
| `/health/nodes` needs no token. | No | It shows node names and states, and nothing that depends on data. [Dashboards](dashboards.md) has the reason. |

**Test.** `tests/node/test_tls.py` shows the second part as an expected failure.

## The workers' authority

| Option | Outcome |
|---|---|
| etcd's role-based access by common name | etcd refuses certificate names through its JSON gateway, which is the only interface that we use. Not built. |
| Workers' certificates without `clientAuth` | Workers fetch segments from each other, and Python cannot change the purpose that OpenSSL verifies. They could also still pose as a server to cameras. Not built. |
| A second root with its own key | One more secret to create, rotate and back up, held by the same administrator. Not built. |
| **A second root with the same key and another subject** | Issuers are matched by name, so etcd, the supervisors, the coordinator and clients refuse it. Any command can recreate it, so a killed one leaves no state to repair. |

`tests/web/test_access.py` tries every kind of certificate at every port of real etcd members.

Closing the store's ports was not enough. Three other paths led from a worker to the store:

- Any worker could post an account table to another worker, and the site servers merged the workers' copies, so it
  could add an operator. A worker's certificate now only permits GET at other workers.
- A worker could put that operator into its own copy. Running servers now take only revocations from the copies.
  `restore --workers-intact` still takes additions, since the operator vouches for the workers there.
- The manual's `rsync` line copied every node's key to every host.

A worker still reads all frames of its site, and can stop the site by revoking tokens or by a false watermark.

A certificate of an earlier release is indistinguishable for etcd, so the upgrade needs `certificates renew`, and the status
asks for it.
