# An image's hard links to a symbolic link became separate links

An independent tester suspected it.

**Showed:** in the actor, each name had a link count of 1. Both led to the right target.

**Cause:** the unpacked tree has one inode for both, and `mke2fs -d` looks for further names of everything but symbolic links.

| Option | Outcome |
|---|---|
| `debugfs` with `rm`, `ln` and `sif` | Worked on a scratch image. Not chosen: it takes names in a script, where an image's newlines and quotes would become commands |
| Mount the new file system and link there | Not built: an import would need a loop device |
| Pass the link through `mke2fs` as a regular file, and turn its inode back | Chosen. The pass that mends times already visits each inode, and no name is handled |

The directory entries then have the wrong type, which `e2fsck` corrects. It runs only for an image that has such a link.

**Test:** `TestAnImageKeepsTheNamesOfASymbolicLinkTogether`, with targets on both sides of the 60 bytes that fit in an inode. It replaces a script that failed before and passed after.
