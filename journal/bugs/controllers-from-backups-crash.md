# Controllers from backups crashed, or were left without a quorum

**Found** by a model, when `test/clustertest` ended once with Raft's "need non-empty snapshot". The same story crashed real controllers three times of three.

**Cause.** Two members that have forgotten entries can elect one of them. The third then answers with a committed index beyond that leader's log.
If the third led first, both were found outdated, and no quorum was left to take them in. The same held for two empty disks.

**Fix** (`index/dispute.go`). Each controller follows its etcd's write-ahead log, and tells its peers of it.

| A controller finds | It |
|---|---|
| That most logs lack an entry which some member has committed, or that the caller has committed another history or does not say | Refuses Raft's new streams and posts |
| While it has no leader, that its own committed entry is such a one, or that most members have another history or no log | Gives up its log, and ends with an error |
| That it has no log, and that most others have none and no other answers with one | Founds a new index with them. Outdated ones did not count before. |

The index's serial then has the leader rebuild what is lacking from the store, as before. A controller that Raft finds outdated only after it was ready now ends too; it used to hang.

At first the restored test still crashed in half of its runs. A member that had given up closed its port half a second before its etcd ended, and a caller that did not answer was let in.

| Not chosen | Why |
|---|---|
| Drop the one message | Etcd has no hook between its transport and Raft. |
| Know a copy by its files' birth times | A disk's snapshot keeps those. |
| Count an empty disk as a log that lacks the entry | One lost disk beside a member that only lags would cost a sound index. |

**Cost.** A new stream of Raft waits for one round of questions, which takes 1 s beside a peer that neither answers nor refuses. Two controllers talk only if each can connect to the other.
Two controllers that start without their volumes now cost the index what only it has, such as creation times, where they used to wait for an operator.
If one of the two dies within seconds of the third's return, the two histories wait for it. The third is [not listed as `ready`](a-controller-with-a-rival-log-is-ready.md) until it has joined.
Controllers of version 5 tell nothing, so the rules need most to be upgraded. A third that returns within the others' very first election can still crash one, whose restart then goes by these rules.

**Tests.** `TestTheControllersOutliveTheDisksOfMostByThemselves` has four stories on real processes, and `TestATailFollowsEtcdsLog` the reading. `TestTwoControllersFromBackupsCostNoActorAnything` starts both at once again.
