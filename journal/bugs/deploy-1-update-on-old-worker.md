# An update wrote a head that its worker could not read

**How it showed.** `update --lifetime` for an actor on a worker of 5cecbc3 left it unsaved and unmovable.

**Cause.** Placement compared levels, and updates did not.

**Fix.** An update is refused if the actor's worker, its holder or the target of a command lacks the level, or if no worker has it. Publishing a port needs level 3 of the present worker. The swap checks the head's owner again. From the update's start, the record's `level` keeps placement off older workers.

**Cost.** Such an update fails during an upgrade, with the worker's name.

**Test.** `TestNoUpdateOutrunsAWorker` fails without the comparison of levels. The case passes; it was not run again on 3e6ac60.

**Left.** A new leader does not know of a move to an old worker that the last one began. A controller of 5cecbc3 cannot read such a head either, as the changelog says.

**Attempt to break it.** A second look read the fix and ran the case again with a build of 5cecbc3, which passes. It found nothing new.
