# A search for new inotify watches failed a checkpoint

**Found by** `TestProgramsSurviveHostDeaths` with Chromium in its sandbox, on a busy host: one of 863 checkpoints failed with "new inotify watches had to be found".
Four rounds with moves showed it again, and the message ended with "the next attempt is in 12s".

**Cause.** Only a search after the pause found the path of a watch outside the volume, and only the next attempt could use that. So the first attempt after each restore failed.
Its pause counted as wasted, and a routine checkpoint waits a hundred times as long as such pauses, or fails if that is over 10 s. An actor that added a watch before each attempt was never saved.

The first guess, that searches took too long or followed one another, was wrong. A log showed one after each restore, for four directories.

**Fix.** The pause takes the path from the kernel's directory entry, and checks it against the watch's handle as it does a remembered one. A search is left for files that the host has removed, entries that the kernel has forgotten, and hosts whose kernel cannot be read.
The pauses before the first five searches since a cut are forgiven.

**Cost.** A pause that meets a new watch reads the actor's mounts and that watch's directories from the kernel. It spares a second pause.

**Tests.** `TestACutNeedsNoSearchForNewWatches` and the story `policy/testdata/late_search` failed before.
