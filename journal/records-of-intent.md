# A restart finishes copies and uploads from their records

## The problem

A restart ends every process, also one that is half way through a change to files. Release 7 guessed from a command's arguments what to undo, ran that for at most 20 s, and then started the program.
It did not know bulk uploads, it undid a copy that could only be finished, and what outlasted the 20 s ran on beside later writes.

## The design

Each change stages its data, makes a record, and only then touches what the actor sees.

| Change | Its record | After a restart |
|---|---|---|
| A write in place | A hard link to the file, beside the whole draft | The draft is renamed over the file, or copied into it if it has other names or another owner |
| A write of many files | The path that it is writing, in `/` or `/tmp` | As for that one file |
| A rename to another mount | A symbolic link to the source | The rest of the source goes, if the copy is in place |
| `stet cp` | The list of its stages, and a mark once it renames | The rest is renamed if the mark is there |

The command's log, which is cut together with the files, says where the record is, whose it is, and whether the command still ran. The worker's own file program reads it.
That runs nothing of the actor's, so it needs no deadline, and the actor's program starts after it. A record's name has a random tag, since pids are used again.

## Options

- **One directory of records, which a start empties.** It needs no knowledge of commands. But any user must be able to write there, and root would then act on their word.
  It cannot tell a change that the restart ended from one that was killed a week ago, whose finish would overwrite later writes. And a worker of release 7 would finish nothing.
- **The caller declares the record.** `stet cp` does. File calls do not, since a controller of release 7 would not. So `fileop.Finisher` still maps three kinds of operation to their records.
- **Keep the copy's shell script, and make it repeatable.** That needs the actor's `sh`, which may never end, and so a deadline.
- **Always copy the draft in.** It must then be fetched first, and a start took most of a minute for 40 MiB on a slow link. No process has the file open after a restart, so a rename usually does as well.
- **All files of a bulk upload, or none.** E2B's call is split into several commands, so only each file can be whole.

## Limits

A copy or an upload whose own process is killed [is finished at once](bugs/killed-copy-stays-unfinished.md). A rename to another mount is not: its caller is told, and the next restart removes its drafts.
The stages of a copy by the command line of release 7 stay if a restart interrupts it.
