# sdk-7b: signals that go beside the stream were overtaken, stuck or lost

**Found by** an independent tester of the fix of [sdk-7](sdk-7-a-signal-during-a-move.md). The first three are in no release.

**How it showed.**
- A caller of the Go client's `Exec` sent SIGTERM and then closed the input. In 28 of 30 runs `cat && echo committed` got the end first, and committed. With 3e6ac60 none did.
- After a worker was killed in a signal, no later one arrived, not even SIGKILL.
- Signal 0, which a closed channel gives, was passed to `SignalCommand`, where it means SIGKILL. This was found by reading.
- With a move of three seconds, 13 of 40 signals for `stet exec` were still lost.

**Cause.** A call of its own is slower than the stream. The client repeated `aborted`, which is final, and the other signals queued behind it. And `stet exec` gave up two seconds after its signal, whether or not that had arrived.

**Fix.** Input waits while a signal is on its way. A signal in doubt is reported as an interruption, and the next goes on. Signal 0 is refused again. An `Exec` whose context ends first sends the signals that it has been given, for at most ten seconds.

**Cost.** An interrupted `stet exec` can take twelve seconds to end if its actor is out of reach. Its signal is a call, so it wakes a suspended `--idle-after` actor.

**Not done.** If one signal ends both `stet exec -i` and the program that feeds it, the input's end can reach `exec` before its own signal does: 5 of 20 runs, and up to 3 of 20 with 3e6ac60. Nothing orders the two. `end-of-input-overtakes-a-signal.sh` shows it.

**Tests.** The four in `client/exec_test.go` fail without the fix. On a cluster, 0 of 30 commands then committed, 25 kills of the worker held up no signal, and 80 of 80 signals arrived through moves of over two seconds.

**Attempt to break it,** by an independent tester. All 40 signals arrived through a move, and the tests passed 50 times. A command that ignores its signal was given up after the usual wait, also on a cluster of 3e6ac60.
One find is older: [`timeout` signals twice](timeout-ends-exec-before-its-signal.md).

## The end of the input waits for the signal that caused it

"Nothing orders the two" was wrong. At the end of its input, `exec` now closes each window in turn:

| The signal may be | What waits for it |
|---|---|
| On its way through the group, which the kernel walks under its list of tasks | `setpgid`, which takes that lock for writing |
| Pending in this process | A round trip of signal 63, as lower numbers are taken first |
| In a handler whose thread was preempted | `AllThreadsSyscall`, since Go's handlers block all signals |
| In the runtime's queue | A second round trip |
| In the client's channel | The client looks there before it sends the end |

The study's trial had the first two, and proposed a short sleep for the third. It also held the end back until `exec` gave up, so a command that traps the signal and reads on never got it. The end now follows the signal, as in a local pipeline.
The order of the kernel's steps was reasoned from its locks, not traced.

**Left.** A program that signals the two processes one after the other has ordered them itself.

**Test.** `TestTheEndOfTheInputNeverOvertakesTheSignalThatCausedIt` replaces the known script, and fails on 235eed42.
