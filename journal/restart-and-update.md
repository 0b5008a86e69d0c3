# Restarts, and limits that change

## A restart

| Option | Verdict |
|---|---|
| Kill and spawn inside the running sandbox | Only reasoned about. It is quickest, but an exited or suspended actor needs a second way, and a failover in between brings the old program back. |
| Write a manifest with only the files | Only reasoned about. A controller would write packs, and collection would have to learn of it. |
| **A rollback to the newest generation, with a mark** | Built. One swap commits the same manifest again as `Afresh`, with the new arguments. A worker that finds the mark builds the volume and starts the program. |

So a restart has a rollback's handling of repetitions, new leaders, connections and undone commands. The old processes are in the generation before, which is also the way back from a program that cannot be run.
The first build kept that way back in the memory of the call, and killed the program whenever a checkpoint failed. [It was rebuilt](bugs/restart-destroys-first.md): the scheduler takes the steps, and the head has the way back.

## Limits

The head changes first. The worker is then told only to read it, under a lock, so calls that overtake each other do no harm. A frozen copy takes the limits of the head with which it is thawed.
If the leader dies in between and the caller does not repeat, the worker notices after its next commit.

A lower limit could kill, or leave a generation that cannot be restored. So the actor is saved, and the swap itself compares the limit with the newest footprint. The actor may still grow until its worker hears. The worker then lowers the limit only as far as the actor's use, and
again every two seconds. A footprint records the limit of its cut, and such a generation is restored with as much of that as it needs. A rollback to a large generation would turn that into a way round the quota, and is refused.

The quota counts an increase from before the swap, so two updates cannot both take the last of it. Placement goes by what actors use and not by their limits, so an update reserves nothing on a worker, just as `run` does not.

## Under faults

A script made 75 rounds of an update and a restart while a worker or controller was killed every three seconds. Each limit was seen at once, and each of 74 programs started once.
One restart failed with `aborted` and did nothing, as a move would: its worker died during the checkpoint, so the files may have lacked what the caller had just put there.

## Attempt to break it, by a model that had not written it

**A restart could lose files and report success.** After its checkpoint the actor runs on until a second save stops it, and that stop was a rollback's, which ends the actor even if the save fails. A command that wrote a file in between, and left a process that cannot be saved, lost the file.
The stop is now a suspension's: if it fails, so does the restart, and the next one makes the actor exit. `TestARestartKeepsWhatIsWrittenDuringIt` failed before. A restart now also reports a loss of the instance that it stops, as a move does.
My first guess was wrong: a slow save is not cut short. One of 36 s kept its 30 MB.

**Held:** a server that counts requests in a synced file never counted back, through 15 restarts and eight updates: with durable connections, while rewriting 150 MiB, with two of three store nodes paused for 8 s, and with a missing program. No actor was hot enough for a follower.
Of two restarts at once, one failed with "rolled back by another call".
After the fix the worker was killed 0.1 to 0.9 s into six restarts. The count went back once, and that restart said so.
