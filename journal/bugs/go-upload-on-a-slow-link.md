# The Go client's upload never ended on a slow link

**Found by** a tester of 13a1cdef.

**How it showed.** At 500 kbit/s, `Files.Write` of 2 MB was unfinished after 75 s. At 2 Mbit/s it sent 7 MB, and failed with "the actor went back to an earlier state during the call", although nothing had gone back.

**Cause.** The controller allowed frames of 1 MiB, and the client sent 512 KiB. Only a whole frame earns a window update. After 2 s without one the client pinged, the ping waited behind the upload, and 4 s later the client dropped the connection. Its next attempt joined the command that the first one then called off, and the controller blamed a rollback for every such end.

**Fix.** The controller's API takes frames of at most 32 KiB, which cross 256 kbit/s in a second. That covers older clients too. Servers between nodes keep their large frames. The error names both causes, since the command's exit code does not tell them apart.

**Cost.** On loopback and a loaded machine, 100 MB took 1.3 to 2.1 s (median 1.75), against 1.4 to 2.0 s (1.62), in nine alternated runs each.

**Test.** `TestAFrameOfAnUploadCrossesASlowLinkBeforeTheClientPings`. The error's wording has none.

**Left.** By that count the ping can still fail below about 130 kbit/s. That was not run.
