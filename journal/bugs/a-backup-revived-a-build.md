# A backup revived a build, which took the tag

**Found by.** A tester of 13a1cdef.

**How it showed.** A backup had a build in the state `building`. After its recovery and a newer build, the next leader ran the old one, which replaced the newer one's tag.

**Cause.** Nothing compared a build with the tag that it replaced.

**Fix.** Records and tags have the time of the build's start. A build that was read back from the store fails rather than replace one that was started later.

**Cost.** That also fails a build which a later one has overtaken and whose leader has then died. The times are the controllers' wall clocks. A record of an earlier release has no time, and is not compared.

**Test.** `TestTheNextLeaderKeepsABuildsBaseAndALaterBuildsTag`.
