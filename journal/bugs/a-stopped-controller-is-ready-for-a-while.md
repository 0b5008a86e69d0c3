# `node ls` showed a stopped controller as `ready` for 3 s

**Found by** an independent tester of the operator's tools.

**How it shows.** A script wipes one controller, sees all nodes `ready` at once, and wipes the next. No quorum is left, until all their directories are emptied. No actor's data is lost.

**Cause.** A controller counts as ready for 3 s after its last announcement. Store nodes are asked directly.

**Fix.** The leader asks each such controller for its health as it lists them. A refused connection is `down`. No answer within a second, or no leader known there, is `unreachable`, a state that workers have already.
A new state `unknown` and a wait of 300 ms were proposed. The longer wait keeps a loaded controller from looking bad, and is paid only in the 3 s after one has begun to hang.

On a local cluster, a controller whose host had just been killed showed as `unreachable` at once.

**Test.** `TestAStoppedControllerIsNotReady`.
