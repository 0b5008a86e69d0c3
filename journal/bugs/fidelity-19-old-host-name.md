# A fork's old host name did not resolve

**Cause.** `/etc/hosts` had only the present name, and a program keeps the one that it read at its start.

**Fix.** The volume notes each name that it has run under, out of the actor's sight, and `/etc/hosts` leads all of them to the actor. The newest 31 and the oldest are kept.

**What is left.** A generation that the released version stored has no such note, unless it is on an image. So a fork's head now carries the name of its oldest known ancestor, which is added to the note. A node of that release drops the field if it writes the head first, and a fork that it made has none.

**Test.** `TestEarlierHostNamesLeadToTheActor` fails without it. `TestAnAncestorThatLeftNoNoteLeadsToTheActor` and `TestAForkKnowsItsOldestAncestorsName` cover the head's name. `fork-hostname.sh` passes.

**Attempt to break it.** A second look read the fix, and ran the case and the test again. It found nothing new.

**Attempt to break the head's name.** An actor of the released version was upgraded, and forked at its old generation. The name still resolved after a fork of that fork, a move, a suspension, the removal of both ancestors,
a fork that took the first name again, and one named `localhost`. Every edit of a head but a removal keeps the field. Nothing broke.
