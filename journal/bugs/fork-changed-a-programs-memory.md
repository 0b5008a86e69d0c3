# A fork changed a program's own memory

**How it showed.** A Python set held a database's packed device and inode. In a fork beside its parent, the set no longer had that key.

**Cause.** The restore [gave SQLite its new device number](../device-numbers.md#forks-with-open-databases) by changing every such pair in memory, and every register of every thread that had the device.

| Option | Outcome |
|---|---|
| Go on showing the old number | Not built. No kernel gives two file systems one number, and the earlier ways to answer `stat` still fail for their reasons. A detour in the C library misses Go and inlined calls, where a miss loses rows |
| Check the fields of a `unixInodeInfo` | Not built. SQLite 3.25 reordered them, and a pair followed by zeros looks the same |
| **Find each `unixFile`, and follow its pointer** | Chosen. It has the database's descriptor, and points at a VFS, at a table of methods and at the pair |

A lock on a database that no `unixFile` has open now refuses the start, as other POSIX locks do. So does a lock of an SQLite with an unknown layout.

## A cut inside an open

With records alone, a thread that is cut between its `fstat` and the link to its record makes a second record, and two connections write at once. Three Python threads that only open and close were in that step at 143 of 8,188 stops.

| Option | Outcome |
|---|---|
| Refuse every such cut | Not built: too many, by that count |
| Step the thread out of the lookup | Not built. A restore must run nothing, and `malloc` may wait for a lock in there |
| Unwind its stack | Not built. Not every build has the tables |
| **Change its registers, and its stack up to the address of its `Pager`** | Chosen. If two threads could be the one, or the device also lies between two copies of that address, the restore is refused |
| Also change a new record that those frames point at | Built and dropped. With SQLite built at `-O0` it changed the test's own pair, and at `-O2` it missed a half-made record at three instructions. Such a pointer now refuses the restore |

`TestADatabaseIsRenumberedAtEachInstructionOfItsLookup` steps a program through the lookup, and fails without this part. We also ran it, at 400 instructions in each of its three cases, on SQLite 3.54 at `-O0`, `-Os` and `-O2`, and on the one in go-sqlite3 1.1.0. None gave a wrong result.
Optimised builds were refused only while a process's first connection made its record: for 5 instructions in the old one, and from about the 200th on in the others. At `-O0` the test's own pointer refused the whole lookup.

Each move of a database in a tmpfs renumbered it then. Of about 1,150 moves of those Python threads, one was refused; we did not catch why. Since then a thread must also hold the `unixFile`'s address to count, and 360 moves of eight such threads in C had no refusal, with nine opens carried on.
SQLite translated into Go keeps its frames elsewhere, so by reading it is refused whenever it is in that step. A fork of modernc.org/sqlite 1.63 with an open transaction kept a second connection out.

**Test.** `TestAForkKeepsTheProgramsOwnCopiesOfADatabasesNumbers`.

## Attempt to break it, by a model that had not written it

It held in 68 forks of suspended templates, in chains of 24 and 10, each with a WAL and a rollback journal. Python's `sqlite3` wrote from two processes of two threads, on the volume or in a sandbox's tmpfs, and better-sqlite3 12.11 from three threads. At least half of the threads opened a new connection for each transaction.
No fork was refused, every writer found exactly its rows, each integrity check passed, and each program's own pair of device and inode was unchanged. The `sqlite3` shell, forked inside a transaction, locked out a second connection and a second process exactly as it does outside Stet. Codex and `node:sqlite` were not run.
