# A fork's checkpoint did not wait for its blocks

After the store has lost the blocks that a fork shares with its parent, the fork must copy and save them. A checkpoint began the copying, and used up its three cuts before that had ended.

**Fix.** A checkpoint, a move's round and an exit now wait for the copying, for a minute at most. The last cut of a move does not, as its actor stands still. A lazy volume that is hurried is also asked every 100 ms whether it has loaded, in place of every 5 s.

**Test.** `TestAForkSavesTheSharedFilesThatTheStoreHasLost` no longer repeats its checkpoint, and asks for one right after the loss. That failed in three runs of three before.
