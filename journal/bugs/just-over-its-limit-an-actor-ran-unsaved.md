# Just over its limit, an actor with pages in swap ran on unsaved

With cgroup v2 a cut was refused at any excess over `--memory`, and the kill came only at 8 MiB and 256 KiB for each processor.

**Fix.** While its swap is open, a cut passes whatever the kill spares. Other pages then go out as the cut reads those in. A failure to open or close the swap is now also tried again.

**Test.** `TestAGroupThatMaySwapIsEitherSavedOrKilled`, on plain files in place of a group's. No kernel with swap has run such a cut.
