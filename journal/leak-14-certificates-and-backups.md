# LEAK-14: Certificates, stolen keys and backups

Found by a review of the documented exceptions. It is open, and no fix was tried. No part gives anything to
the coordinator or to another site, unless it steals a file or reaches a site's port.

| Part | Serious? | Reason |
|---|---|---|
| Any worker's certificate opens its site's whole store. | Yes | Workers are the most numerous hosts. One stolen key lets a thief read and change labels, accounts and the privacy ledger. Store members check only the issuer. A fix needs a second authority, or etcd's role-based access. |
| Old certificates survive renewal. | No | [Rotation](key-rotation.md) revokes them. Renewal alone leaves a copied key valid until it expires. |
| A stolen masking key unmasks past vectors. | Yes, if the coordinator also recorded them | Masks have no forward secrecy, and one site's vector has only its share of the noise. Rotation protects only later rounds. |
| Backups are unencrypted. | No, on an encrypted disk | They hold raw frames, as the workers' disks do, and no keys. |
| Old backups keep erased groups. | No, if the operator deletes them | fedlabel does not manage copies that it cannot reach. |
| `/health/nodes` needs no token. | No | It shows node names and states, and nothing that depends on data. [Dashboards](dashboards.md) has the reason. |

**Test.** `tests/node/test_tls.py` shows the first two parts, as expected failures. For the first it uses the TLS
context of a store member's supervisor. etcd trusts the same authority.
