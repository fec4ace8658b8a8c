# Key rotation and revocation

## Problem

A stolen node key stayed valid for 13 months, and a stolen authority or masking key for good. The only
remedy was to evict the site and join under a new name, without any of its frames.

## Options

| Design | Outcome |
|---|---|
| A revocation list for each authority | etcd and OpenSSL both support one. It does not help against a stolen authority key, must reach the coordinator through the federation file anyway, and leaves open connections alone. A theft from a server also takes the masking key, which lies beside the node key. |
| Two phases: pin both authorities, switch, then drop the old one | No pause of rounds, but two federation changes, during which the thief still opens the store and the workers. |
| Replace everything at once, and pin afterwards | Chosen. The site's data is closed to the thief within seconds, without anyone's consent. Rounds wait for one federation change, and labeling goes on. |

So one command covers every kind of theft, and nobody has to judge which keys were taken.

## Details that mattered

- etcd reloads its certificate for each connection, but its authority only at start. Open connections
  outlive a certificate everywhere. So each node exits when `ca.pem` changes, and `serve` restarts it.
  The test holds connections to a worker and a store member with the old key, and sees them end.
- `ca.pem` is written last. A killed rotation is repaired by rotating again, and `certificates renew`
  refuses an authority key that does not match.
- The old masking key must stay. An open round was planned under it, and its masks must still cancel.
  The key file is now a list, and the site uses the key that the round's federation pins.
- A site had no reason to close its link to a coordinator whose pin had changed. It does now.

## Tokens

`client.json` lies beside the keys, so a rotation that kept the tokens left a thief with operator access.

| Design | Outcome |
|---|---|
| Revoke them through the API | Needs running servers, and the thief can add an account until the nodes restart. |
| A higher generation of the account table, as after a restore | A thief with a node key can write the store, and so a still higher generation. |
| **A random `key_id` in the servers' configuration** | Chosen. Tables with another id are ignored, whether they come from the store, a worker or an old backup. |
