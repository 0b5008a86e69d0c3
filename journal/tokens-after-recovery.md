# Tokens after the store has lost writes

A survivor that had missed a revocation brought the token back. The store cannot know what it has lost, so the answer must come from outside it.

| Option | Verdict |
|---|---|
| Revoke all tokens | Safe, but it locks every tenant out, though usually nothing was lost. Kept as the fallback. |
| Record revocations in etcd too | Etcd may be emptied at any time, so an absent record proves nothing. |
| Ask the leader which are valid, and revoke the rest | Chosen. Only a leader changes them, so its memory is exact while a quorum confirms it. It is how running actors are vouched for, too. |
