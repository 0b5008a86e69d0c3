# A restore reset an id for files that had no mapping

**Found by** a model as tester.

**Showed** as a process that read a file which it had been refused before a move. It had called `setfsuid`, and then entered a user namespace that mapped only root.

**Cause.** The process got its ids before it entered the namespace, and once more inside. `setresuid` makes the id for files the effective one, even if it changes no other, and there the old one could not be named.

**Fix.** Such a process keeps the ids that it entered with: no call sets them again, and it is not marked as having executed a program, which would do the same. Threads that would need other ids are refused by name.

**Test.** `TestLostRights/unmapped_file_ids` failed without it.
