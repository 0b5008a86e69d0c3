# fidelity-2: a changed host file got a new inode number

**Cause.** An overlay shows a copy under its lower file's number only while it has the inode cached, unless it can decode the origin that the copy names. Ours could not: the inner overlay has no file handles.

**Options.**

| Option | Verdict |
|---|---|
| Give the inner overlay handles | Its mounter would need the capability that reads the host's secrets, and another host has other numbers. Only reasoned about |
| Have the restore repeat the copy-up | It moves all the content at each restore, and needs a host with the same numbers. Only reasoned about |
| Refuse in `CheckDevices` | Every worker would refuse |
| **A layer of origins** | Chosen |

**Fix.** A cut saves the number of each changed host file. For those that are open, the restore makes a sparse ext4 in memory with an empty inode of that number, mounts it as the lower layer whose position gives the same high bits, and writes its handle into the copy's `trusted.overlay.origin`. The handle's generation is the copy's own number, so a stale mark leads nowhere. Only that outer overlay gets `CAP_DAC_READ_SEARCH`; it could already override permissions, and reaches the host only through the inner one.

The first try wrote a UUID of zero, as `uuid=off` promises, and the origin was not found. With the file system's real UUID and `uuid=null` it was.

**Cost.** No two layers share their high bits, so the unchanged files of that system directory get new numbers at that restore, as on a host with other inodes. Such a restore runs `mke2fs` and `debugfs` and takes a loop device. The copy's change time moves once. The generation needs a worker of format 4.

**Left.** Numbers that ext4 cannot hold, and those of the sandbox's own three files in `/etc`, are not kept; a cut is refused while such a file is locked. Eleven layers can be in use at once. A generation that 3e6ac60 stored does not have the number.

**Test.** `TestChangedHostFiles/numbers` and `numbers_elsewhere` failed on 3e6ac60. `TestNumberedHasEachNumber`. `changed-host-database.sh` failed there and passes.

**Attempt to break it.** A second look found two new faults.

- The unchanged files lost their numbers whenever one changed file was open, which 3e6ac60 had kept. On a cluster, a `find` in `/usr` then ended with "No such file or directory". A restore now has the new overlay make the copy again, empty, and moves the content and attributes into it, so nothing is renumbered. The layer of origins then remained for a file that is renamed or linked, for a host with other numbers, and beyond 64 files or 64 MiB. If the path turns out not to lead to the host's file, the sandbox is started again with that layer. It costs a read and a new upload of that content at each restore, and new change and birth times. Its first form broke a deleted second name, which is found by the copy's number (`numbers_with_a_deleted_name`).
- On a full disk the mark did not fit beside a file's own extended attributes, and every restore failed. It now borrows a block. A file that has no room even then loses its number, with a warning in the log (`marks_without_room`; the same program without the rename failed before).

With the first mended, that `find` and a database of 30 MB came through two host deaths, a move and a suspension (see also `numbers_of_the_rest`). The move took 1.5 s where it had taken 1.0, in one run each on a busy machine. `TestRandomChangesToHeldAndWatchedFiles` matched its model in 240 restores under pressure, on 16 fresh seeds.

A watch and a lease on a numbered file held. A file that is held only under a deleted name, or only by a mapping, still gets the number of its copy. The added capability was read again, and not attacked beyond the existing test.

A third look tried the new copy, and found four faults. Each scenario of `TestChangedHostFiles` that is named here failed before its fix.

- A renamed or linked file still renumbered the rest. The restore now searches the upper layer for the name that covers the host's file, sets aside what is there, has the overlay copy the file, and links it to its present names (`rest_after_a_rename`, `_rotation`, `_link`).
- A renamed directory above any held host file did too, since that file was looked for on the host under its new path (`rest_after_a_directory_moved`).
- The copy lost the blocks that `fallocate` had set aside inside the file, as a revived deleted file did. They now move with the content, also beyond the end (`reserve`).
- Extended attributes were set in random order, and a full set then did not fit, which failed the restore (`packed_attributes`).

An ACL, a capability and a full disk held. On a cluster, a rotated and linked file of 40 MiB that was mapped and locked kept its bytes and all numbers through a host's death, a move and six resumes with the worker killed 0.1 to 0.8 s into them. A slow store was not tried. `marks_without_room` now reaches the marks with a large file, since a rename no longer does.

A fourth look found six faults. Each scenario that is named here failed before its fix.

| Fault | Fix |
|---|---|
| On most kernels a renamed or linked file still renumbered the rest, and five scenarios and the random program always failed. An overlay forgets a new hard link, and gives the next look-up a second inode with the copy's own number. The kernel on which they were written did not | The held name is given by a rename. Other names are links, and show what a link shows on that kernel. The tests now ask of a link only the number that it had before the cut |
| Over 64 files or 64 MiB renumbered the rest (`rest_beside_many_files`, `rest_beside_a_large_file`) | The new copy takes over the old one's blocks with `EXT4_IOC_SWAP_BOOT`, so nothing is read or saved anew, and the limits are gone. `TestSwappedContentIsSavedInASoundFileSystem` runs `e2fsck` on the result. No cut sees a volume between two swaps, and a failed restore's volume is dropped |
| A file that took another's old name did (`rest_after_a_succession`) | The other goes first, and a whiteout hides its host file |
| A directory at the old name did (`rest_after_a_directory_took_the_name`) | It is set aside like a file |
| A held host file whose directory was renamed and then removed, as by `pip`, made the host look like another, and all its files got new numbers (`rest_after_a_package_was_replaced`) | The cut saves a deleted file's path on the host |
| The search read the marks of all directories above each one, which is cubic in the depth | It carries them along. This was found by reading |

A fifth look checked the swap against the kernel's `swap_inode_boot_loader`, and ran every scenario with `e2fsck -n` at each restore. Three swaps leave the boot loader's inode as empty as it began, and the volume has neither
quotas nor inline data. These held: a sparse file of 16 TiB, an empty one, a block map in place of extents, flags, a shared block of attributes and a mapping, through four restores (`odd_shapes`); 300 renamed files with no block or inode free
(`many_without_inodes`); and a file that the host has made append-only, which takes the layer of origins. An actor cannot make a file immutable.
On a cluster, an actor that 3e6ac60 had suspended then held 200 changed and renamed files. It kept all their bytes and numbers through a host's death, a move, and five resumes with the host killed 0.15 to 1.2 s into them; no kill was aimed between two swaps.

| Fault | Fix |
|---|---|
| With 3,000 links on a full volume, the second restore and all later ones failed (`linked_without_inodes`) | See [the restore's errors](restore-errors-descriptors.md) |
| Each copy and each of its names took one more of the worker's descriptors, which no cut counted | Only held names are pinned, and the cut counts those |
| Held files that had exchanged names renumbered the rest (`rest_after_an_exchange`, which failed before) | One goes by a spare name until the others are done |
| Nobody may remove an SELinux label, so on such a host each of these restores would fail | The label is left alone. This was found by reading, and has no test |

The loosened tests ask all that this kernel shows without a restore, apart from a link's own number.

A link that is held under the copy's own number gets that of the new copy (`TestKnownNumberOfALinkToAHostFile`). The new copy would have to get the old one's number on the volume, and
[the attempt to choose a number](fidelity-18-numbers-and-times.md) failed.

**A sixth look** broke the code to check the changed tests. `numbers_after_an_exchange` does copy two files again before the third fails, and it fails if the spare name is not given back.
`marks_without_room` reaches the marks, and fails if a mark without room is an error. It passes without the borrowed block, as did its form with an exchange, so that has no test.
Without the spare name `rest_after_an_exchange` fails, and `rest_after_an_exchange_of_links` passes. These, `odd_shapes` and the two without inodes passed 20 times.

**A removed directory, and a file below its old name.** Both were left open by the looks above, and each renumbered the rest. Their scenarios failed before the fix.

| Case | Fix | Scenario |
|---|---|---|
| The file lies below its own old name, or another's | It goes by a name at the top of the system directory until all are copied, as files that had exchanged names did | `rest_beside_buried_files` |
| Its old directory is removed | After a complete search of the upper layer, the host's directories that nothing shows are searched. A redirected directory stands in for the one that has the file. It is then moved out of the layer, and removed at the next start: the overlay keeps hold of it, so a removal would leak its inode | `rest_after_many_lost_their_directory` |

That costs an inode and a block for each such directory. A disk without those takes the layer of origins. `marks_without_room` and `numbers_after_an_exchange` had reached the marks with a file
below its old name. They now do with one that the host has made private, and check that they did.

**Left.** The rest is still renumbered if the search passes 10,000 names (`TestKnownAMovedHostFileAmongVeryManyRenumbersTheOthers`). Each look may wait for the store, and only saving the host's path in the cut would spare the search for a source; a link's names would still need it.

**Attempt to break it,** by an independent tester. Twelve random runs opened, wrote, renamed, exchanged, linked and buried host files, and removed and renamed their directories, between four moves each. Names, bytes, times and the numbers of held and unchanged files stayed. `marks_without_room` and `numbers_after_an_exchange` ask what they did, and now also that the marks were reached. They and the new scenarios passed 8 times.

## The search has no bound

The search for a renamed copy's source ended at 10,000 names, and that in removed directories at 20,000. Past those, all other files of the system directory were renumbered. The bounds were to spare a restore its waits for the store. But a restore is given up only when it stops fetching, and the volume reports each fetch, so a long search costs time and nothing else. It still ends as soon as every copy is found, and begins in the copy's own directory.

Both bounds are gone. `TestChangedHostFiles/rest_after_a_rename_into_a_multitude` has 10,001 files, and fails with them. An actor with a million files in `/usr` and such a renamed, open file pays one `lstat` for each; that was not measured.

The tests' `keeps` compares device numbers again. A commit about inotify had dropped that with no reason given, and the suite passes with it.

## A link keeps its number

The new copy of a file with several names now gets the old copy's inode, through `volume.KeepNumber`. The old one must be freed right before the overlay makes the copy, while its content is still needed, so a double takes that over first. The double also keeps the way back: if the overlay makes no copy, it returns under all the names.

`KeepNumber` works only within one second of the clock. Here a miss is accepted, because a restore with thousands of links would otherwise fail at some turn of a second every time. To make it rare, it waits out the last 20 ms of a second.

Linux 7.3 shows such a link under the original's number, so the known test passed there. `TestAChangedHostFileWithLinksKeepsItsInode` looks at the volume instead, and fails without the fix on any kernel. `rest_after_a_link` compares a link's own number again. Neither was run on an older kernel.
