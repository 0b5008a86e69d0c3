# record-5: a repeated call was refused for a suspended actor, though its first try stood

Found by an independent tester, with a record of what clients saw.

**How it showed.** A start of a command or a change of a file took effect, its answer was lost, another caller suspended the actor, and the call was repeated. It got `failed_precondition`.
A caller that resumed the actor and called anew, with a fresh id as the packages make, did it twice.

**Cause.** These ids are kept in the actor, and a controller refused a call on a suspended actor without asking a worker.

**Fix.** Before it refuses a call that has a request id, the controller passes it to any worker with the header `Stet-Recall`. That worker changes nothing, and reads the notes of the commands from the newest generation.

| The generation has | The call gets |
|---|---|
| Nothing of the request | The refusal |
| A start, signal, removal, write or file change that is complete | The first outcome. A file change that failed has its exit code in place of its message |
| The command of a `RunCommand` or `Exec` | A wait for the resumption, as a reader that was attached does |
| A file change or write that may go on after a resumption | `unavailable`, also in its first try. An upload that lacks some of its body is refused |

**Cost.** Such a refusal reads the generation's index and about 512 KiB of each command's log at most, or all of one log for a write. It waits for the store.

**With no worker up** the call got the refusal too. It now gets `deadline_exceeded`, which is not final, unless it has `Stet-Attempt: 1`. `TestARepetitionIsNotRefusedForGoodWhileNoWorkerIsUp` fails without that.

**Left.** The refusal stands if the worker that is asked is of 3e6ac60, and for a write that the command has forgotten or that has no bytes. An actor that has exited is not asked about.
`repetition-after-an-exit.sh` shows the last. None of these was tried: the first ends with the upgrade, and an exited actor cannot be resumed, so a new call cannot do the work twice.

**Not chosen.** Waiting for the resumption would hang each call that is repeated for another reason, such as a controller that was down.

**Test.** `TestASuspendedActorAnswersARepetition` fails without it, and replaces `repetition-at-rest.sh`. It has no `Exec`, and no worker of 3e6ac60.

**Attempt to break it,** by an independent tester. Ten threads broke off and repeated starts, runs, writes, uploads and new directories through 23 suspensions. Each of 722 successes took effect once, and none of 570 refusals did.
Another tenant with the same names and ids got only refusals. Workers of 3e6ac60 refuse as before; with one of each release, the answer depends on which is asked, and the manual now says so.
While the store is down, a new `exec` on a suspended actor waits too: it had no answer after 45 s. That is [fixed](a-suspended-actor-and-a-dead-store.md).

**Attempt to break it,** by a later independent tester, for the call with no worker up. It was read, and its test passed 5 times. Nothing was found.

## An exited actor is asked too

**Wrong guess.** Asking a worker about an exited actor changed nothing at first: the generation of an exit had no commands. It now has their logs, as any other cut does, which costs an upload of their unsaved output.
What the exit has interrupted gets `aborted`, since nothing will resume it. So does a stream whose command had started. An actor that exited under 235eed42 still gives the plain refusal.

A write that the command may have forgotten now gets `aborted` at rest, by the rules of a running command. The end of the input is answered from the note that goes before it, which proves only that it was not closed; so it counts as done once the command has ended, and as unfinished before.

**Tests.** `TestAnExitedActorAnswersARepetition` replaces the known script. It and the new part of `TestAWriteThatTheCommandHasForgottenIsNotDoubled` fail on 235eed42.
