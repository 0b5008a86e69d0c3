# A command's output is kept on a tape

## The problem

Output used to go from the command's pipes straight to one HTTP/2 stream. What was in flight when a connection broke was lost, a command with no reader
blocked after 64 KiB, and after a failover the reader got output twice. Python's standard library and curl cannot hold a stream in both directions.

## Options

These were reasoned about; only the last was built.

| Option | Why not |
|---|---|
| Leave output in the pipe until the reader acknowledges it | A server stream has no acknowledgments, and a background command would block. |
| Write it to a file in the actor | It needs room on the actor's disk, and 1 GB of output would be 1 GB of checkpoints. |
| Byte offsets as cursors | After a failover the same offset can hold other bytes. Skipping to it would lose output silently. |
| Clients compare what comes again with what they had | The same logic in three languages |
| A bounded tape for each command, saved with the cut, and cursors with a length and a checksum for each output | Chosen |

The worker can then tell whether a restored command has written again what the reader had. If so the reader notices nothing, and otherwise it is told.
A command in the foreground gets at most 4 MiB ahead of what has been sent, and over 16 MiB stay behind that for what a broken connection swallows.
That is meant to exceed the HTTP/2 windows and socket buffers on the way; if it does not, the reader gets a gap and no wrong bytes.

A tape used to free old pages even while a cut still had to upload them, which would have saved holes. It now spares them.

## Measurements

A local cluster on a shared machine at a load of 30 to 175, with checksums compared.

| | Before | After |
|---|---|---|
| 1 GiB of output | not measured | 3.0, 3.3, 4.5, 4.8, 8.7 s |
| 1 GiB of input | not measured | 6.5, 11.1, 11.4, 12.4, 13.6 s |
| `cp` of 50,000 files in (two local tars: 1.5 s) | 30.6, 28.3 s | 1.6, 1.8, 1.9 s |
| `cp` of them out | 12.5, 11.7 s | 2.4, 2.2, 2.8 s |
| `run --copy` of them | 13.9 s | 3.0, 3.5, 3.3 s |

The copies were slow because each tar header crossed an unbuffered pipe by itself, and on the way in was a message of its own. Input remains the slower direction: its profile is mostly TLS and HTTP/2 framing.
