# A command stood still after `disconnect`

**Found by** an independent tester of [the fix for an owner that is cut off](an-owner-that-is-cut-off.md). It was there before that fix too.

**How it showed.** A Python program took one piece from an iterator over its handle, kept the iterator, and called `disconnect`. The command, `seq 8000000`, had not ended 130 s later.

**Cause.** Only the iteration's next step closed its stream and its hold, so the command kept an owner who read nothing.

**Fix.** Dropping a reader ends its hold, and the stream if no other reader is left. The command now ends 10 s later.

**Test.** `test_a_disconnect_lets_go_of_a_resting_iteration` fails without the fix.

**Attempt to break it,** by an independent tester. It held. 64 handles were each disconnected six times beside a resting iteration, with other threads that iterated, waited or disconnected from a handler. A last `wait` gave each one's whole output, and none of the 384 calls took half a second.
So did a `wait` after each of 15 cancelled asynchronous ones. The first case ended after 11 s, and the test passed 15 times.
