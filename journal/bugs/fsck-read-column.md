# `fsck`'s READ column was not what it had read

**Cause.** It was the size of the actor's own objects, from a listing. So it counted garbage, and left out images, host files and all that a fork shares: a fresh fork showed 0 B.

**Fix.** The check counts the bytes that the store returns to it, and lists nothing. Renaming the column would have been true too, but the check would still not have said how much it had verified.

**Test.** `TestACheckSaysHowMuchItHasRead` checks a fork of 1 MiB that does not compress.
