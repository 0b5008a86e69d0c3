# A lost write-back erased log lines that a checkpoint had saved

**Found** by a tester of 13a1cdef. A worker's thin volume failed new blocks for a second, and the host later dropped its cache of the log. `logs` lacked about 1,000 of 3,000 lines. After the worker's restart the store lacked them too, with no loss on record.

**Cause.** A log's file is never synced, and nothing collected its write-back error. Its zeros read as a page's padding. A new worker saves the log in full from that file.

**Fix.** A log keeps a CRC of each page in memory, and checks each read. Each read also collects the file's error, and after one the log writes all its pages again. A cut reads the last page, so an actor that is being saved is mended within a cut, and loses nothing.
If a page is gone already and no cut has it, the instance ends and its actor fails over from a cut that has the whole log. Until a log is mended its file has the mode that keeps the next worker from opening it. Events, commands' output and the record of past requests are such logs too.

| Option | Why not |
|---|---|
| End the instance at any such error, as a volume does | It undoes work although the host nearly always still has the pages |
| Checksums in the records | A change of format, and a page of zeros still passes for padding |

**Limit.** The sums end with the worker. The next one learns of a failure from the kernel, which forgets it if it evicts the inode between the two workers.

**Cost.** A CRC for each byte that is appended or read, a system call for each read, and about 100 KB for a full log of 16 MiB.

**Tests.** `verify_test.go` in `outlog`.

That fix caused [another bug](a-lost-page-of-a-log-ended-its-actor.md).
