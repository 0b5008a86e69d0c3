# A controller's restart cost a background command's owner its output

**Found by** an independent tester of [the fix for clients-12](clients-12-packages-never-hold.md), from another's lead.

**How it showed.** A Python program started `seq 8000000` in the background, and read it slowly through its handle. The controllers restarted. It got 27 of 63 MB, with a handler as well as by iterating. An iteration tells of no gap.

**Cause.** A background command ran on the instant that it had no owner, and filled its log before the owner's hold was back. An iteration made no hold at all.

**Fix.** A background command that has had an owner waits 10 s for one. Its notes say so, so the next worker waits too. An iteration holds its command as a slow handler does.

**Cost.** After its owner has left for good, a command that is 4 MiB ahead stands still once, for up to 10 s. An iteration that rests keeps a hold open until it is closed. A worker of 3e6ac60 does not wait.

**Left.** A command that writes over 16 MiB before its handle first waits loses the start, as the manual says.

**Tests.** `TestABackgroundCommandWaitsForItsOwnerToComeBack` and `TestABackgroundCommandWaitsOnlyOnceForAnOwnerThatIsGone` fail without the fix. `test_a_slow_iteration_has_its_command_held` covers the package; the program above gets all of its output only with both changes.

**Attempt to break it,** by an independent tester. It held. A slow iteration got all 63 MB through a restart of the controllers, a restart of its worker, and a move in each direction.
After a `break` the command ended 11 s later, and one that nobody read did not wait. Fifty iterations left no thread behind. The package's test fails without the fix, and passed 20 times with it.
A move to a worker of 3e6ac60 was not tried, as that could not restore the actor. One [older bug](a-disconnect-beside-a-resting-iteration.md) turned up.
