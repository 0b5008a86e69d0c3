# When a command starts again

## The problem

Release 7 started a command again whenever its caller came back in a later epoch and the actor lacked it. That hid the loss of earlier commands, and ran a cancelled job again after a move.

The rule is now: only after a recorded loss, only if the restored cut never had the command, and only if that cut holds all that had returned before the first start. A durable call needs only the first two.
The difficulty is that the worker which knew what had returned is dead. Only the caller and the cut are left.

## The design

Each cut has a count of effects: commands that have ended, been removed, or begun in the background. A command's start time has the count of its moment in its lowest 20 bits.
If the count at the restore is the same, nothing took effect between the cut and the start. Start times rise strictly, so the cut's newest one says whether it ever had the command.
The tally keeps both numbers for the last 32 restores, for a caller that comes back late.

An effect counts when it happens, which is before any caller hears of it. So the rule may refuse where nobody had heard, and never errs the other way, unless a multiple of 1,048,575 effects is lost at once.

## Options

None of the others was built.

| Option | Against it |
|---|---|
| Never start again, as in version 6 | The usual case, where the follower has everything but the start, would fail |
| The count in the cursor | A worker of release 7 refuses a longer cursor, and an upgrade moves actors between releases |
| A new field in the API | Every client and controller must pass it on. Those of release 7 would never have a command started again |
| Compare the time of the last return with that of the cut | It rests on clocks, of two machines if the cut is from an earlier epoch |
| One bit: all was committed at the start | It ignores the follower's cut, which is seconds newer |
| The count in the log of past requests | It would halve the number of requests that an actor remembers |

## What it costs

A start time is right only to a millisecond, and after a move from a worker whose clock is ahead it is ahead too, for that long.
A cut in which a command has begun or ended has one more page, nearly all zeros, and a restore reads that beside the commands' logs. A worker of release 7 drops the page, and the next failover then refuses.
