# The packages: durable by default, and files as commands

## The problem

A script that drives a sandbox is not restored with it. If `files.write` has returned and a host's death then undoes it, the script goes on with a wrong
picture. With the wait for the checkpoint taken out, `TestCallsRideThroughFaults` failed on its first run.

So the packages ask for `durable`: the worker answers once a checkpoint holds the call's effect. Calls that wait together share a checkpoint.

| Go client, median ms | Not durable | Durable |
|---|---|---|
| A short command | 15 | 37 |
| Write 1 KB | 18 | 47 |
| Write 200 MB | 952 | 2,565 |

All figures here are from one machine of 32 cores that others kept at a load of 30 to 370, so only large ratios mean much.
These are from `go test ./sdk -run - -bench Interfaces -benchtime 3x` at 79b5521.

## Files

| Option | Result |
|---|---|
| The worker opens the actor's files | Reasoned only. It would need no shell and save the start of a process. But each write would have to be kept out of cuts, and a process with the host's rights would follow an actor's paths. |
| A helper program in every actor | Reasoned only. Each restore and upgrade would have to provide it. |
| Short shell scripts, run as commands | Built. Moves, cuts, rights and request ids come with that. An image without a shell has no file calls. Since replaced by [a helper program](file-calls.md). |

Contents are plain HTTP bodies, since curl cannot frame a stream and JSON would cost base64. Python's standard library has no HTTP/2, so nothing that the packages use is bidirectional.

The packages set no time limit on a reply. After 3 s of silence they open another connection to the same controller, and move on only if that fails.
TCP keepalives were the alternative, but a proxy answers those for a dead controller.

## What the timings showed

The interfaces differed little on small calls, apart from the 20 to 35 ms that a new process and connection cost curl and the command line. The gaps were in bulk data.
Each row is the median of five alternating runs, in ms.

| Change | Call | Before | After |
|---|---|---|---|
| `cp` batches the tar stream, which was a message for each header (f80299d) | 2,792 files in | 2,961 | 696 |
| HTTP/2 frames of 256 KiB, and pooled buffers in the tape (f80299d) | 100 MB of output | 949 | 627 |
| The same | Read 200 MB | 1,440 | 1,032 |
| Input in messages of 256 KiB (06e57fa) | `cp` of 200 MB in | 1,131 | 714 |
| Node sends a large body in pieces | Write 200 MB | 1,530 | 1,263 |
| One lookup of the actor for each write, not each megabyte (f80299d) | Write 200 MB by curl | 1,733 | 1,576, within the noise |
| Reading the next megabyte while the last is written. Dropped, and never committed | Write 200 MB by curl | 1,123 | 1,206 |

A write through the API is still slower than `cp`: it has one megabyte in flight to the worker, and waits for each. Large output through JSON takes about twice as long as through protobuf.

## E2B's tests against our Python package

Of the 96 synchronous tests of E2B's package for commands, files, terminals, hosts and timeouts (E2B's commit b802997), 85 passed, on a Debian image with E2B's user and home.
The others failed on [the listed differences](../docs/api.md#the-packages), on E2B's private fields, or for want of a wildcard domain.
