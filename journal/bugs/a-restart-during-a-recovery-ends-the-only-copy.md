# A worker's restart during a recovery ended the only whole copy of an actor

Found by an independent tester of the store's fixes.

**How it showed.** On four store nodes, an actor's head had lost its last commit, and the generation before that a pack. `node recover` said that it carried on. Its worker restarted 3 s into the recovery.
The instance was ended, and the actor could not be started again: 5 of 5 such actors, and none without the restart. With the fix, 7 of 7 were saved.

**Cause.** The new worker [fenced any instance](a-restarted-worker-builds-on-a-head-that-lost-commits.md) whose head was older than its note. The recovery had set the lost numbers aside for it, so the head was not skipped either, and the next instance began in the same epoch.

**Fix.** Only a recovery that lets an instance carry on sets aside a number that the instance has committed. A worker that finds that [saves all of it again](a-restarted-worker-cannot-open-a-lost-generation.md), and builds on nothing.

**Cost.** None otherwise. An actor on an image runs on unsaved, and says so, where it was ended.

**Not chosen.** To skip the head would have put the loss on record at once, and still ended the only copy.

**Test.** `TestAnInstanceThatIsToCatchUpOutlivesItsWorker` lacks its last file without it.

**Attempt to break it,** by an independent tester. The first script passed once, as did the two that had shown wrong bytes after a worker's restart. The test passed three times.
By reading, such an instance is saved in full or not at all, never over an older generation. A writer can also set a number aside. A backup that has caught such a head might leave the instance unsaved, and saying so, where it was fenced. That was not tried.
