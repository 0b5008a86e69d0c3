# Deleted files: keep the inode, rebuild the name

Programs hold files that have no name: temporary files, rotated logs, replaced executables. A cut must
keep their content without a longer pause, and a restore must give back the same inode to every
descriptor and mapping, with `/proc` showing the old name and `(deleted)`.

## Decision

A cut copies nothing, but for one rare row below. An inode that is open stays allocated on the volume, so its blocks are in the
volume's cut. The state holds its number and its file handle, and the next volume links it under
`/.stet-revived`. For each old name, init then:

1. makes any missing parent directories and moves aside whatever has the name now;
2. links the inode there and opens it with `O_PATH`;
3. undoes both, and resets the directories' times.

Every descriptor and mapping is opened through that handle. Init makes these changes and not the
worker, so no path of the actor's can lead them outside the sandbox.

| Case | At the restore | Inode number |
|---|---|---|
| on the volume, also with another link alive | linked by file handle | kept |
| in a system directory, written by the actor | copied from the revived inode, less its holes | new |
| the same, with another link alive | linked from that name, found by inode number in the upper layer | as that name's |
| the host's, changed and then deleted | from a copy in the state, up to 16 MiB: the overlay hides its inode number | new |
| in a system directory, the host's | [as any host file](host-files.md) | new |
| `O_TMPFILE`, not yet linked | copied into a new `O_TMPFILE` | new |
| removed directory | made and removed again | new |
| `/proc` entry of a dead process | opened on a stand-in process, which is then killed | new |

`O_TMPFILE` is copied because the kernel lets `linkat` name an inode with no links only if that very
inode was made by `O_TMPFILE`. A large one makes its restore slower, but no cut.

## Options

- **Content into the stage.** Written first for system directories, and removed before it ever ran.
  The overlays' upper layers are on the volume and `stat` gives their inode numbers, so revival covers
  nearly all of them, with no copy in the pause. No writable place is left outside the volume.
- **Searching for the other name after the pause**, by the overlay's file handle. The seeded generator showed
  two faults: that handle is only an inode number, which an overlay's directories share with its files, and the
  actor may have renamed the file since the cut. Inotify watches in system directories still need a search. So a
  later cut checks its result in the pause, and the [BPF reader](consuming-reads.md) tells files from directories.
  Refusing a number that fits both was tried first, and refused the first test that watched a new file in `/etc`.
  It remains for hosts without BTF.
- **A hidden link made at the cut** (only reasoned about). It changes the link count that the actor
  sees, and the kernel refuses it once that count is zero.
- **The old path on a private mount** (only reasoned about). It would spare moving a successor aside,
  but `linkat` from it fails with `EXDEV`.

## What differs afterwards

The change time of a deleted file, of a successor under its name, and of their directory.

`TestKinds` has a scenario for each row. CRIU's 22 `zdtm` tests of deleted files pass. One of them first failed:
`fchdir` into a dead process's directory gives `ESRCH`, so the stand-in has to be alive for that call too.

## With no room to spare

A restore failed for good when the actor held a large `O_TMPFILE`, or any deleted file on a full disk: copies needed the file's room twice, and names needed blocks and inodes.
These replace the rows above:

| Case | At the restore | Inode number |
|---|---|---|
| `O_TMPFILE` with `O_EXCL`, as Python and glibc make them | linked by file handle: the kernel's flag says that it can never get a name | kept |
| `O_TMPFILE` that can get a name | moved a megabyte at a time, each freed before it is written | new |
| in a system directory, written by the actor | linked into the upper layer under a name that the overlay has never looked up | kept |

We had thought that nothing can be linked into an overlay from below. That holds only for names that it has cached as missing.
`EXT4_IOC_SWAP_BOOT` would swap a file's blocks without a copy, but by the kernel's source wants exactly one link.

For its length a restore borrows the blocks that ext4 reserves for itself, and 32 spare inodes. At first only deleted files had them, until Python's
multiprocessing failed under pressure: its socket is bound in a removed directory. Deleted files share their stand-in directories, and the removed
directories that they kept allocated are freed, which each restore used to leak.

## An event that nobody caused

`TestKinds/watches` once saw an inotify event after a restore. We could not make it happen again. The restore opened a deleted file's directory while other goroutines forked.
A child that inherits such a descriptor closes it only at the end of its `execve`, which can be after the watches are back: waiting for the fork is not enough, since the parent goes on when the
child's memory is replaced. That step now keeps forks away. The revived names also left the actor's root, where they changed its time.

## Many watches

To open a directory's handle the kernel searches the parent for its name, so 20,000 watches on siblings took 89 s. A parent that has been searched eight times is now read once and its directories
looked up. That failover took 6 s, with a 5 s lease.
