# streams-11: without an egress node, a cut-off upload ended in good order

**How it showed.** A forced drain killed an actor in mid-upload, and its server saw a clean end.

**Cause.** The processes were killed while their link was open, so their kernel sent FIN.

**Fix.** Every kill of an instance first destroys its outward sockets, which sends resets, and closes its link. On a kernel that cannot destroy sockets the far end is not told, and still sees no orderly end.

**Cost.** A removal now resets such connections too.

**Test.** `TestAKilledActorsDirectConnectionIsReset` in `test/e2e` fails on 3e6ac60. The case `cut-off-upload-ends-in-good-order` passes.

**Attempt to break it.** A second look only reran the case, which passes.
