# A drain by a client that had connected earlier failed for a connection that was lost before the call

**Found by** an independent tester of [check-16](check-16-drain-reports-an-old-loss.md)'s fix, by reading. Another showed it on a running cluster.

**How it showed.** A Go client made a call, an egress node was killed, and later that client drained the worker. The drain ended with "connections were lost", although it had lost none.

**Cause.** A call counts from when its connection was made. A rollback within that span gets `unavailable`, so that the client repeats the call on a new connection. A lost connection within it did not.

**Fix.** It does, before the drain stores anything. A caller that sends no `Stet-Waited` still gets `aborted`, and its connection is closed, as after a rollback.

**Cost.** A repetition of such a drain.

**Test.** `TestAnEgressNodeFails/a_drain_says_so` now ends with such a drain, which failed without the fix. It asserts all that it did before.

**Attempt to break it,** by an independent tester. It held. In two runs, 22 drains by Go clients that had connected before a loss succeeded, four at a time among them. A loss during such a client's drain was still reported both times.
The changed test only gained a check. It passed four times, and fails without the fix. A caller that sends no `Stet-Waited` was not tried.
