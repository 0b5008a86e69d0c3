# E2B's programs lost output, repeated effects and ended their own sandboxes

**Found by** a model as tester of the clients, with E2B's npm package and the source of its daemon.

| How it showed | Cause | Fix |
|---|---|---|
| `exec > >(tee log); seq 5` gave code 0 and no output | Output ended with the first process | `all_output`: it ends when the pipes close, or the command is killed |
| A command that had timed out ran on beside its retry | The timeout ended only the stream | The worker kills the first process, as E2B does |
| An exit code was lost after a broken stream | `connect` saw only running commands | It sees ended ones too |
| `pkill sleep` ended the sandbox, also with Stet's packages; another `PATH` failed its creation | The program was `sleep infinity` | A shell of another name that ignores signals and waits on a pipe of its own |
| A controller's restart made two sandboxes | The package repeated a 502 | `Should-Retry: false` where a repetition would create |
| `allowInternetAccess: true` left a snapshot's copy closed | "All allowed" was sent as "inherit" | It is sent as a rule |
| `tail -f` and hard links missed a `files.write` | A new file was renamed over the old | Once it has arrived whole, it is copied into the old |
| `~` was `/home/user` whatever the account said | It was assumed | It is read at the creation |

**Not chosen.** Killing the process group at a timeout: at E2B a server that the command has started lives on. A timeout by the wall clock: it would kill a command at the end of a long pause. `tail -f` as the program: it wakes each second, so the actor never rests.

**What failed.** A shell that started `sleep` in a loop. It did so after the creation had returned, and ended the sandbox if the first command had removed that program. And at first a kill spared the jobs of a command whose shell had exited, as a tester found: the engine signalled no group after its leader's end.

**Cost.** As at E2B, `server &` without a redirection now holds its command until the timeout, and a background command is killed at its timeout. A sandbox has one more process, and its creation one more file call. A write over a file is made twice, and as at E2B a reader can see a mixture.

**Left.** `kill -9 -1` as root ended a sandbox [until later](killing-shells-ended-a-sandbox.md). A worker that is not upgraded ignores both new settings.

**Tests.** `commands`, `cleanup` and `copy` of `TestProtocol`; `TestACreationInDoubtIsNotRepeated`.
