# Calls waited without end for a leader that could not read the store

Found by an independent tester of the store's fixes, and shown by another.

**How it showed.** All controllers restarted while the store was down. `stet ls` and `stet inspect` said nothing until they were interrupted.

**Cause.** The leader waits 10 s for the store, and then answers `unavailable`. Every client takes so long an attempt as served, and tries again.

**Fix.** Once its term has lasted 75 s, such a leader answers a user's call with `deadline_exceeded` and the same reason. That serves the clients of every release.

**Not chosen.** Counting from the call's start, which reaches the leader for only a few calls. Ending the calls of nodes too: gateways and attached commands are meant to outlast an outage.

**Cost.** If an index takes over 75 s to rebuild, calls fail meanwhile that used to wait.

**Drains, logs, commands and files** at first still waited. A drain now ends in the same way. For the others a controller tells the leader that the call has had no answer yet.
So `logs -f`, an attached command and a repeated wait outlast the outage as before. On a local cluster `logs` was silent for over 100 s without this, and ended with the reason with it. The test below has the leader's part.

**Tests.** `TestAUsersCallDoesNotWaitForTheIndexWithoutEnd` fails without it. On a local cluster `ls`, `inspect`, `run` and `checkpoint` each ended after 71 s with the reason, and `node recover` then succeeded.

**Attempt to break it,** by an independent tester. It held. `ls`, `inspect`, `resume`, `suspend`, `rm` and the `ls` of 3e6ac60 each failed after 83 s at most, and a call of the Python package after 44 s. Once the store was back, calls succeeded at once.

**Attempt to break it,** by a later independent tester, for drains, logs, commands and files. It held. With all controllers restarted and the store away for 105 s, `logs`, `events`, `exec`, `cp`, `command wait` and a drain ended with the reason after 83 s.
`logs -f`, `command logs`, and `exec` and `command wait` of both releases had begun before, and went on to their right ends. Callers with a token failed, attached or not, since a new leader cannot check tokens without the store.
No test in the repository has the controller's part, which the deleted `logs-wait-for-the-store.sh` had. It would take over 75 s.
