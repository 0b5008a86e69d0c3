# An outage during the index's rebuild hid actors

**How it showed.** `Inspect` gave `not_found`, `List` was empty and the URL gave 404.

**Cause.** After five failed reads a head counted as absent, whatever the error.

**Fix.** Only a damaged head is given up. While another is unread, a listing, a new name and an unknown name or id give `unavailable`, and the routes are not called complete. The actors that are known are served meanwhile.

**Cost.** One unreachable head holds up `ls`, `run` and quotas until it can be read. Only that head has the actor's name and tenant, so any answer would be a guess.

**Test.** `TestAHeadThatCannotBeReachedIsNotMissing` fails on 3e6ac60 in all four ways. The case passes.

**Drains.** Such a head also held up the drain of a worker that had nothing to do with it, since the drain could not tell whether that actor had lost work there. A drain now goes ahead, and asks that of the worker:
each report says for how long it has had its lease and lost no instance (`calm_ms`, new; an older worker counts as calm from its first report). If that does not cover the call, the drain waits 10 s for the heads,
and then says that the worker may be switched off but work may have been lost. A repetition that comes after the heads does not look at them again.
`TestADrainDoesNotWaitForAnotherWorkersHead` and `TestADrainDoesNotVouchForADeadWorkerWhileAHeadIsUnread` fail without this.

Someone who did not write that found no way to a false success: an actor without a record that runs on the worker still counts as remaining, and one that it has lost ends its calm.
The first test was changed to wait until the controller listens, since a client gives up at once on a cluster that refuses every connection. Its assertions are the same, as are those of the test of a backup that was changed with it.

## Why `ls` and `run` still wait

This is defined behaviour, and `TestARunWaitsForAnUnreadHead` holds both answers. Take two stores that differ only in the unread head: in one its actor is called `other`, and in the second `hidden`. The controllers have lost their disks and no worker has the actor,
so all that can be read is the same in both. `run --name other` must be refused in the first and succeed in the second, and `ls` and a quota differ likewise. Waiting is the only answer that is right in both.

Only a second record of the name could tell them apart. These were reasoned through, and neither was built:

| Record | Why it does not close this |
|---|---|
| One for each name, which `run` claims | Its absence proves nothing. 3e6ac60 writes none, also during an upgrade or after a return to it, and only the unread head could say who made it. |
| One for each actor, beside its head | It would pass the test, whose store lists a key that it cannot read. On Stet's store a head lies in its group's metadata, and a listing needs every group. So the outage that hides a head also hides which actors there are, unless it begins in the moment between the listing and the read. |
