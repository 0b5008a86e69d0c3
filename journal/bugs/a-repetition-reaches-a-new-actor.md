# A repeated call reached a new actor of the same name

**Found by** an independent tester of the clients.

**How it showed.** A caller's connection broke in a `commands.run`. Meanwhile its sandbox was removed, and another was made under the name. The command ran again in that one, deleted its files, and succeeded.
A repeated change of a file did the same, and `logs -f` went on in the new actor.

**Cause.** A repetition has only the actor's name, and request ids are kept in the actor. The new one took an unknown id for a call that had not arrived, or that a failover had undone.

**Fix.** The leader tells the age of each actor that it has created. A controller refuses a repetition, with `not_found`, if its call is older than the actor. All clients now send `Stet-Attempt` and `Stet-Waited` with streams and file contents too.
Only lengths of time on monotonic clocks are compared, with a hundredth to spare for their rates.
Besides, a worker starts a `RunCommand` again only in a later epoch than that of its cursor. That needs neither header, so it serves the clients of 3e6ac60.

**Cost.** A call that began before its actor existed, was served by it, and lost its answer gets `not_found` for its repetition.

**Left.** A leader knows no age for an actor from before its term, and one of 3e6ac60 knows none. So a repetition still reaches the new actor if the leader also changes between its creation and the repetition, unless the rule of epochs stops it. `repetition-finds-a-new-actor.sh` shows it.

**Not chosen.** The wall clock for such actors: after a change to a leader whose clock is behind, every attached command would end.
The actor's ID in each call: a call by name has none until it is answered, and a handle that outlives its sandbox works on the next one in 3e6ac60.

**Tests.** `TestNoRepetitionReachesANewActorOfTheSameName`, for all three clients, and `TestACommandIsStartedAgainOnlyInALaterEpoch` fail without the fix. The tester's script passes.

**Attempt to break it,** by an independent tester. It held. The first case passes. In 12 new sandboxes, a command, a write and a new directory had their connections cut three times in the first half second, and none was refused or made twice.
Commands and writes also went on through a rolling upgrade from 3e6ac60. The test of all three clients passed 5 times. Its sleep only makes the calls older: it would fail if a repetition took 5 s to reach the leader, or if the leader changed just then.
`TestACommandIsStartedAgainOnlyInALaterEpoch` was seen to fail with the rule of epochs taken out.

## Calls now name the actor's ID

**Problem.** The age of an actor was known only to the leader that had created it, so a repetition reached a namesake after a change of leader.

**Fix.** A client looks up the ID before its first attempt, and sends it in `Stet-Actor` with each. It remembers the ID for the next call. If that is out of date, the controller refuses
and gives the present ID, provided that the request is the call's first, or that the actor is shown to be older than the call. The client then goes on with that ID. So a handle that outlives its sandbox still works on the next one,
which was the reason against IDs above. A controller also binds each request once: the steps of one upload used to look the name up again.

**Clients of 235eed42 send no ID.** The study proposed to refuse each of their repetitions that is older than the leader's term. That would end every attached `exec` and `commands.run` at each change of leader, and so in each upgrade. Instead:

| Evidence | Outcome |
|---|---|
| The term, the instance's uptime or the head's `Ran` is longer than the call. All three are monotonic and none exceeds the actor's age. | Served |
| The leader created the actor after the call began | `not_found` |
| Neither, and the call names a command by `started` or by a package's random ID with a cursor | Served, but it may only attach, never start |
| Neither, and it follows a log | A cursor now holds the actor's ID, and old Go clients echo it as an unknown field. Without one it is served: the reader has had nothing, or its cursor is from an old controller |
| Neither | `aborted`, as the first attempt may stand |

**Cost.** One more round trip at a client's first call on a name, so once for each run of the command line. `Inspect` with `id_only` asks no worker, and does not wait for etcd.

**Only reasoned about.**
- The wall clock for actors from before the term: it fails either way with skew.
- A look-up for each call: it doubles the round trips of small file calls.
- Letting the first attempt carry "unknown" and learn the ID from a refusal: an old controller would serve it, and a lost first attempt across a change of leader would be in doubt for ever.
- Recording the binding in etcd: a write for each command.

**Left.** A caller that sends none of the headers cannot be told from a new call. Calls that the leader serves, such as `Remove`, are bound by the mark in its ledger, and are not if all controllers lose their disks between two attempts.

**Tests.** `TestNoRepetitionReachesANewActorOfTheSameName` now also restarts every controller, for all three clients. `TestARepetitionWithoutAnIDReachesNoNewActorUnderANewLeader` replaces the known script, and fails on 235eed42.
`TestANewCallReachesTheActorThatHasTheName` covers the remembered ID.

**Attempt to break it,** by a model that had not written the fix. It held. Two clients of 235eed42 and two new ones piped 100 KB into 338 commands, through 14 moves that each met a restart of the leader, half also one of the worker, and some one of the gateway.
None was refused, run twice or given wrong input. An actor that exited under three commands with much unread output was saved whole, and each caller was told. The Python and TypeScript packages were not tried.
