# File calls as typed operations

**Problem.** The controller sent a shell script for each file call. The request key hashed its text, so the text could not change, and four fixes were spliced in after the hashing.
An image needed `sh` and about ten tools, and `attr` for metadata; without `getfattr` metadata was silently missing.

## Where the operation runs

| Option | Result |
|---|---|
| The worker opens the files | Reasoned only, and rejected as in [sdks](sdks.md): each write must be kept out of cuts, and a privileged process follows an actor's paths. |
| The `stet` binary, run in the actor | Reasoned only. It has 100 MB, and a generation would carry it as a host file across each upgrade. |
| A second program in Go | Reasoned only. About 2 MB and several threads in each cut, and either a second build step or a large committed binary. |
| Go assembly, as init is | Not tried. A recursive copy and removal would be unreadable. |
| **C without a library** | Built: 8 KiB, one thread. `go generate` compiles it and the result is committed, as the protocol's code is, so building Stet needs no C compiler. A test compares a hash of the sources with the one at the binary's end. |

The design review put the program in `/run/stet` or among the host files. It runs from a memfd instead, as init does. The engine of 235eed42 already saves and restores such a process, so an upload can move to an old worker half way,
and no path appears in the actor. The package is `host/fileop` and not `node/files`, since controllers encode its arguments and decode its output, and may not import `node`.

An operation is a command whose program is `/proc/stet/files`. No new message was needed.

## Upgrades

- **An old worker** cannot find that program, and says so. The controller then starts the same request with a line of shell that writes the program to `/dev/shm`, opens and deletes it, and runs it. That is about 20 lines, where keeping the scripts would have kept two implementations.
  Until its worker is upgraded an actor needs `sh`, `chmod`, `rm` and 8 KiB of room, even to read or remove a file.
- **An old controller** sends its scripts, which a new worker runs as any command. Both kinds take the same input and give the same codes for "missing" and "called off", so each controller joins a write that the other has begun.
- **Keys.** A repetition can go from a new controller to an old one, so accepting the old keys is not enough: the new one must produce them. It keeps the state of SHA-256 after each of the five old texts as a salt. They never change, so no version gate and no second look-up is needed.

## What changed for users

The exit code now holds the errno. So a repetition gets the first failure's reason, where it got "failed with code 1". Messages are the errno's text, and no longer a tool's. Owners' names come from `/etc/passwd` and `/etc/group` alone.
A rename between two mounts copies to a temporary name first, so a failure leaves the destination as it was. Trees deeper than 3,000 directories are not removed or listed.

Medians in ms, not durable, on 8 cores of a machine at a load of about 80, one run each:

| | 235eed42 | Now |
|---|---|---|
| Write 1 KB (`go test ./sdk -run - -bench 'Interfaces/^go$' -benchtime 5x`) | 21.4 | 11.6 |
| Read 1 KB | 11.0 | 7.0 |
| Write 200 MB | 1,934 | 1,853 |
| Read 200 MB | 1,281 | 1,095 |
| List 20,000 files, from Python | 1,246 | 475 |

Calls that did not change differed by up to 20% between the two runs, so the large transfers show nothing.

## Tests

`host/fileop` runs the program itself. One test stops a write at each of its system calls and signals it there, and checks that "called off" never follows the rename.
`TestFileCallsWorkThroughAnUpgrade` passed with `-old` in both orders: calls, their repetitions, and transfers that move between old and new workers. The image test deletes every program first.

Six tests had put a false `mv`, `mkdir` or `cat` in the actor's path to stop a call at a chosen point. They now pause the store, signal the process, hold back the body, or start a stand-in under the call's key.
Three of the checker's greedy tenants did the same, and would have gone on passing with no load. They now make real files under a long path, or run their writer on the saved files.

**Not done.** `watch_dir` still compares listings. E2B's suite was not run again.

## The packages `request` and `proxy`

`control/request` has all that a controller decides about a repetition: when the call began, its request id, its actor, and whether a refusal is final. The ids of commands and file calls stay in the actor, since only there does a failover forget exactly those that it undoes.
`control/proxy` sees the leader through three methods. The layers' test keeps both from importing the scheduler.
