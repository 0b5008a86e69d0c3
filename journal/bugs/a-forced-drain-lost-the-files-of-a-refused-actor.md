# A forced drain lost the files of an actor that could not be saved

**Showed** with gdb at `catch fork`: a file that had been written since was gone. A refused state can last for hours, so the loss had no bound.

**Fix.** Before a worker ends such an instance, it freezes it and commits its files. The same swap keeps those as a rollback keeps the state that it leaves, makes the last generation the newest again under a higher number, records the loss, and gives the head up.
So no restore has the old memory with the new files, and no crash can leave the files as the head. The drain's message and the actor's `loss` event name the generation.

| Option | Verdict |
|---|---|
| The leader asks for an exit and then a rollback, as `rollback --force` does | Between the two the actor has exited, and stays so if the leader is lost. It would also resume as after a user's rollback, and not as after a loss. |
| Only when the forced stop's cut fails | A passing obstacle is tried for 10 s, and the drain kills after 5. gdb's was of that kind. |
| Give that cut up sooner | It would lose the processes of actors that are only slow. |
| In the instance's end, after a refusal or the drain's kill | Chosen. It needs no new order, and a `down` gets it too. |

The first three were only reasoned about.

An actor that was never saved has no generation to go back to, and a head cannot name none. It starts again on its files, as after a reboot. A fork that has never committed must not take its source's connections, which was told by its having one generation, so the new one is marked `first`.

**Cost.** Such an actor stands for up to 8 s more, or 2 s if the store is silent.

**Left.** Nothing is kept if the files take longer than that, or if the host dies. Files beside a follower's cut [came later](a-forced-drain-keeps-only-the-cut-or-the-files.md).

**Test.** `TestAForcedDrainKeepsTheFilesOfAnActorThatCannotBeSaved`. Its first version wrote the file in the command that had waited for the refusal. A cut then held that command, which wrote the file again after the restore, and that looked like a mixture of two instants.

## Attempt to break it

A model that had not written it found one wrong answer.

**A durable request took effect twice.** A server with `--durable-connections`, which had never been saved, noted a request in a file. After a forced drain it started again on that file, and the gateway replayed the request, because the generation was marked `first`. The client was told of two entries. At d18bb8b5 there was one.

| Option | Verdict |
|---|---|
| Keep the files, and reset the connections | The client would repeat the request, with the same result |
| Keep the files beside an empty start | A head cannot name no generation |
| Keep no files of such an actor | Chosen. Nothing that it did has left it, and its anchors have all its input |

So `first` now marks only a fork or an import. `TestAForcedDrainBeforeTheFirstCommitAppliesADurableRequestOnce` failed before.

| Held | How we know |
|---|---|
| A durable command on an actor that starts again on its files runs once. One that had ended gives its result, and one that ran fails with code 137 | Run |
| Neither retention nor the old writer's collection takes the generation that is committed again. That writer no longer owns the head | Read |
| A follower's cut is spared by the same test that leaves the head for it to claim | Read |

**A second forced stop took a never saved actor back** to the files of the first, although it had no processes to gain there, and its `loss` event did not name the newer ones.
It now starts on its last files each time, and the event of an actor that goes back to a restart names them. A SQLite log, a dirty shared mapping and 150 MiB of new data were whole in each generation that was set aside.

By reading, one flaw is left. If a restart is set aside before it is confirmed, and then undone, the restart's own generation keeps the new command. The actor itself gets the old one.
