# A move forgets the bytes in an egress node

**Open.** No fix has been tried.

**Found by** a model as tester of the exit code for lost last bytes.

**How it showed.** The end of a closed upload waited only in the egress node. The actor moved, and that node died. The server got about 550,000 of 900,000 bytes, and the actor exited with 0. Without the move it exited with 74.

**Cause,** by reading. A connection's record lacks `keptAtInput`, so the next owner takes all that the egress node holds for answered.

**Test.** `test/known/relays/takeover-forgets-bytes-in-the-egress-node.sh`.
