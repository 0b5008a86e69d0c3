# The TypeScript package's upload never ended behind a long queue

**Found by** a tester of 13a1cdef.

**How it showed.** At 2 Mbit/s behind a router's queue of 2 s, `files.write` of 5 MB had sent 18 MB after 75 s.

**Cause.** The package probes a silent controller with a new connection. Only a reply's bytes ended a silence, and the probe had 3 s for both its round trips, which waited in the queue that the upload had filled.

**Fix.** Each piece of 256 KiB that the kernel takes ends a silence too, and a probe's failure counts only if nothing has moved since it began. Each round trip has 3 s, as in Python. The upload now took 21 or 22 s in five runs of five, as curl's did.

**Cost.** On loopback and a loaded machine, 100 MB took 1.5 to 2.2 s (median 1.73), against 1.3 to 2.0 s (1.61), in nine alternated runs each.

**Test.** `TestAnUploadThatMovesOutlastsAFailedProbe`.

**Left.** Neither package sees progress while its kernel sends what it has taken already. A probe that fails then repeats the upload: Python sent the file twice in two of those five runs, and succeeded. A fix needs the socket's count of unacknowledged bytes, which Node does not give, or acknowledgements from the controller. `TestKnownAFailedProbeRepeatsAnUploadThatIsInTheKernel` shows it.
