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
