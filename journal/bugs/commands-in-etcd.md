# Commands in etcd

Heads had an actor's command, environment and URL secret [encrypted](../encryption.md). The index had the command, a restart's command and the URL secret in plain text, and so had the kept answers to calls. Users do put keys in arguments, and etcd may be a shared one with backups.

| Option | Outcome |
|---|---|
| Leave them out of the index | Not built. Listings and routes would need every head, and so the store. |
| Encrypt them with the cluster's key, or each actor's | Not built. A change of key would rewrite 150,000 records. |
| Encrypt whole values | Not built. A controller of version 4 that came back could win etcd's election, fail to load, and never be deposed. |
| **Encrypt those fields with a key of the index, which etcd holds wrapped** | Kept. A change of key is one write. |

A leader of version 4 drops the encrypted field if it rewrites a record. The next leader deletes such a record, and makes it again from the head.
An upgraded cluster's values are encrypted before `key status` calls its first key complete. An index under a retired key is an old copy, and is rebuilt; a controller that lacks the key in use touches nothing.
Nonces are random. After 2^32 writes, which is over a year at 100 a second, the chance that two are equal is 2^-33.

A new leader grants no lease while it loads the index. `BenchmarkLoad` has 150,000 actors, here on four cores of a busy machine:

| | Plain | Encrypted |
|---|---|---|
| A key derived for each value | 1.26 s | 1.82 s |
| One key, and the list of records allocated once | 0.68 and 0.72 s | 0.76 and 0.82 s |

`TestEtcdHoldsNoSecretAndALeaderReadsThemAllUnderTheNextKey` reads every value, and `TestAWorkersCredentialsDecryptNoStrangersActor` searches the controllers' files.

## Attempt to break it, by a model that had not written it

**Broken:** after all controllers' disks were wiped, the new leader made records from the heads while it was still fetching the choice of key. They were encrypted moments later, but etcd's log and database kept the commands in 4 of 5 wipes.
A leader with an empty index now carries out none of its scheduler's commands, and so adopts no head, before the index has its key. Holding back only the rebuild failed 12 of 12 runs, as workers' reports lead to heads too. Holding back writes would have delayed leases. A damaged choice ends the wait, so that actors still run.
The test is `TestARebuiltIndexNeverHasACommandInPlainText`; three more wipes of a local cluster left no plain text.

**Held,** on a new cluster and on one upgraded from version 4: a new key while actors were being created, with the leader killed after the restarts; the old key deleted, and the leader killed again; a start with no key or only the old one, which named the right one and kept a drain's mark; and a wipe. Four counters, their commands and their URLs stayed exact.

By reading, a leader that dies between storing a choice and wrapping the index's key leaves the index under the old key. If that is deleted before `key status` allows it, the index is rebuilt, without its cordons and request ids.
