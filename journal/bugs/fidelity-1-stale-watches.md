# fidelity-1: a watch on a removed directory or a socket's file was unrestorable

**Cause.** A watch on the volume is saved as a file handle, and a restore frees or replaces some inodes.

**Fix.**

| The watch is on | Now |
|---|---|
| A removed directory above a deleted file | It becomes a ghost, in which the restore plants that file, so the watch still hears of it |
| A removed working directory, or a file that only a mapping holds | Watches are named after every other part of the cut |
| A bound socket's file | The restore notes the handle before it binds, and watches the new file. That also mends stored generations |
| An image's `/etc/hosts` | The file is written in place |
| A memfd (found on the way: the watch silently ended) | It names the shared object |
| Anything else that has gone | It is put on a memfd that is closed at once, which gives `IN_DELETE_SELF` and `IN_IGNORED` |

**Left.** The watch on the removed directory above a deleted socket's file ends at the restore and not at the socket's close. A watcher of a memfd sees one `IN_ATTRIB`.

**Test.** The `watched_` scenarios of `TestAFileIsItsInode`, and `TestAnotherHostNameKeepsTheInodesOfAnImage`. Those for the five ways failed on 3e6ac60. `watched-removed-directory.sh` and `watched-socket-file.sh` failed there and pass.

**Attempt to break it.** A second look gave three directories one path in turn, each watched and each with a deleted file. All the files came back in the last removed one, so one watch ended and another heard of strangers. A file now names the removed directories above it, and a restore raises each directory together with what is in it (`watched_namesakes` and `watched_system_namesakes`, which failed before). Watches on deleted links and FIFOs, pipes, sockets and mount points restored, and one on a changed host file goes on hearing of it. A generation that 3e6ac60 stored with watches on a removed directory, a socket's file and a deleted one was resumed by the new binary. 

The watch on a deleted socket's file ended at the restore too. It now names the socket, and goes on the file that the restore binds that to (`watch_lasts_with_its_socket`, which failed before). It ends with a listener, even if connections stay. 3e6ac60 ignores the new field.
