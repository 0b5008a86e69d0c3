# File calls as typed operations

**Problem.** The controller sent a shell script for each file call. The request key hashed its text, so the text could not change, and four fixes were spliced in after the hashing.
An image needed `sh` and about ten tools, and `attr` for metadata; without `getfattr` metadata was silently missing.

## Where the operation runs

The first version was a program in C, whose binary was committed. The system is to be in Go, with nothing built in the repository, so it was written again.
Times are medians of 200 runs of a small read outside an actor, on a machine at a load of 80 or more, where `sh -c 'exec cat'` took 2.3 to 3.4 ms.

| Option | Result |
|---|---|
| C without a library, run from a memfd (05e97a9b) | **Lost**, though it was the quickest: 0.5 to 0.7 ms, 8 KiB, one thread. It was a second language and a committed binary. |
| The worker opens the files, in the actor's namespaces and with its credentials | Reasoned only. An upload or a download would be no process of the actor's, so it would not move with it, least of all to a worker of 235eed42. Each write would have to be kept out of cuts. See also [sdks](sdks.md). |
| A second program in Go | Built to measure: 1.5 MB, and 2.3 to 4.2 ms. `go install` builds one binary, so it would have to be committed. |
| Go assembly, as init is | Not tried. A recursive copy and removal would be unreadable. |
| The `stet` binary, from `main`, as the helper processes are | 28 to 45 ms, nearly all in the initialization of etcd and the like. |
| The same from an `init`, with `x/sys/unix` | 9.5 ms, or 3.7 times the shell. |
| With `syscall` in its place | 6.4 ms, or 2.8 times. |
| **Without `strings` too** | Built: 2.2 times the shell. 0.9 MB of anonymous memory, and three threads in a read. |

Go initializes whichever ready package comes first in the alphabet. So a package that waits for `strings` or `reflect` runs after most that do, and one that needs only `os` and `bytes` runs after about 35 small ones. A test holds that.

An operation is a command whose program is `/proc/stet/files`. No new message was needed. The package is `host/fileop` and not `node/files`, since controllers encode its arguments and decode its output, and may not import `node`.

### How the binary reaches the actor

At its start the worker copies the loadable part of its binary (69 of 101 MB) among the builds of host files that it keeps, and lends it to each call as a descriptor. Every release already saves and restores a process that runs such a build.

- To run `/proc/self/exe` itself would save the copy. But after a restart on another binary no worker would know that inode, and an actor's user may not be allowed to run it. Reasoned only.
- **`go install` with a C compiler at hand links the binary dynamically**, and an image need have no loader. The worker then lends its loader and libraries too. The image test and the upgrade test passed with such a build.
- A wrong guess: the file first showed as `/proc/stet/files`. A restore takes a missing file under `/proc` for one of the machine's, so the move failed with `no such device`. It shows under `/run/stet/bin`.
- Another: closing all further descriptors at the start closed the poller of a package that had been initialized before, and the first collection crashed.

| With a download under way, on a local cluster | Without | With |
|---|---|---|
| The cluster's first checkpoint of this build, which stores the binary | 0.11 s | 0.75 s, with a pause of 14 ms |
| A later checkpoint | 0.11 s | 0.10 s |
| The restore in a move | 200 to 270 ms | 180 to 275 ms |
| The first restore on a worker of another build, which fetches the binary | | 0.8 s, at a load at which later ones took 0.6 to 1.3 s |

What it costs: 69 MB of each worker's disk, as much in the store for each build that a cut has met, and threads. With 4,096 tasks as the limit, a read needs four free and a write seven or eight, where the scripts needed one to three.
With fewer the call fails and says why, and a write can leave its temporary file.

Go hands a signal to a goroutine, so the end of a write's input could overtake the signal that calls it off. The write therefore stops a second channel before its rename, which waits for signals on their way.

## Upgrades

- **An old worker** cannot find that program, and says so. The controller then starts the same request with 235eed42's script, from `proxy/scripts.go`. A worker with no room for its copy refuses in the same words, and so is sent a script too.
  The C program had been sent through a line of shell, which failed on a full disk.
- **An old controller** sends its scripts, which a new worker runs as any command. Both kinds take the same input and give the same codes for "missing" and "called off", so each controller joins a write that the other has begun.
- **Keys.** A repetition can go from a new controller to an old one, so accepting the old keys is not enough: the new one must produce them. It keeps the state of SHA-256 after each of the five old texts as a salt. They never change, so no version gate and no second look-up is needed.

## What changed for users

The exit code now holds the errno. So a repetition gets the first failure's reason, where it got "failed with code 1". Messages are the errno's text, and no longer a tool's. Owners' names come from `/etc/passwd` and `/etc/group` alone.
A rename between two mounts copies to a temporary name first, so a failure leaves the destination as it was. Trees deeper than 3,000 directories are not removed or listed.

Medians in ms from Python, not durable, calling two clusters in turn on 8 cores of a machine at a load of about 120:

| | Calls | 235eed42 | Now |
|---|---|---|---|
| Write 1 KB | 200 | 51.5 | 41.9 |
| Read 1 KB | 200 | 26.6 | 30.6 |
| Stat | 200 | 26.6 | 24.4 |
| Make a directory | 200 | 22.3 | 25.0 |
| List 20,000 files | 5 | 1,491 | 589 |
| Read 200 MB | 3 | 3,107 | 2,681 |
| Write 200 MB | 3 | 3,529 | 3,122 |

An earlier run, at a load of 165, had the read and the directory 5 ms slower than 235eed42's. No idle machine was measured.
The C program had taken a write from 21.4 to 11.6 ms and a read from 11.0 to 7.0, measured from Go in separate runs.

## Tests

`host/fileop` runs the program itself. One test stops a write at each of its system calls and signals it there, and checks that "called off" never follows the rename.
`TestFileCallsWorkThroughAnUpgrade` passed with `-old` in both orders: calls, their repetitions, and transfers that move between old and new workers. The image test deletes every program first.

Six tests had put a false `mv`, `mkdir` or `cat` in the actor's path to stop a call at a chosen point. They now pause the store, signal the process, hold back the body, or start a stand-in under the call's key.
Three of the checker's greedy tenants did the same, and would have gone on passing with no load. They now make real files under a long path, or run their writer on the saved files.

**Not done.** `watch_dir` still compares listings. E2B's suite was not run again.

## Attempt to break it, by a model that had not written the typed operations

On a local cluster, with the program in Go, these held: 100 MB and 30,000 files in an actor of 16 MiB; a tree 1,900 deep; `GOMEMLIMIT=x` and `LD_PRELOAD` in the actor's environment; renames into, out of and within `/usr`, with odd owners and set-id bits;
a rename and a write on a full disk; a host's death in a rename of 20,000 files; 400 listings of a tree that never stood still; and a download through a worker's restart, and through moves between a static and a dynamic build.

A rename between mounts gave the copy the default ACL of its new directory, and so rights that the source had not. That is fixed. The rename of a mount point copies it, empties it and then fails; no data is lost.
The rewritten tests were read against the old ones. The download's now also checks that it has found the commands to stop, and the test of the scripts' listings is back with the scripts.
The checker kept its promises in `death-in-call`, and beside `heap-of-a-call`, `throwaway-volumes`, `saved-files` and `huge-listings`.

## The packages `request` and `proxy`

`control/request` has all that a controller decides about a repetition: when the call began, its request id, its actor, and whether a refusal is final. The ids of commands and file calls stay in the actor, since only there does a failover forget exactly those that it undoes.
`control/proxy` sees the leader through three methods. The layers' test keeps both from importing the scheduler.
