# An upload's index kept whole headers alive

**Found by** a tester of the bounds on builds.

**How it showed.** Two uploads of 1 MB took the leader to 2.9 GiB. Each had 900 links whose PAX headers held a comment of a megabyte.

**Cause.** Package `tar` returns names, links and attributes as parts of one string for the whole header. The index counted the parts, and kept the whole.

**Fix.** It clones them, and so does the reader of images' archives.

**Test.** `TestAnIndexKeepsNoHeaderAlive`.
