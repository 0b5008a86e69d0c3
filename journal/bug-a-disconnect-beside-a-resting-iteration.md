# A command stood still after `disconnect`

**Found by** an independent tester of [the fix for an owner that is cut off](bug-an-owner-that-is-cut-off.md). It was there before that fix too.

**How it showed.** A Python program took one piece from an iterator over its handle, kept the iterator, and called `disconnect`. The command, `seq 8000000`, had not ended 130 s later.

**Cause.** Only the iteration's next step closed its stream and its hold, so the command kept an owner who read nothing.

**Fix.** Dropping a reader ends its hold, and the stream if no other reader is left. The command now ends 10 s later.

**Test.** `test_a_disconnect_lets_go_of_a_resting_iteration` fails without the fix.
