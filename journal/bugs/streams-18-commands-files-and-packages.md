# Smaller wrong answers of commands, file calls and the packages

| It showed as | Cause and fix | Test |
|---|---|---|
| TypeScript listed an entry `~` by a path that means the home directory | It joined the paths itself. It now gives the server's absolute ones. | "a listed path leads to its entry"; the case |
| `exists` and `remove` took a file behind a closed directory for missing | The scripts now look at the nearest directory that exists, and say "permission denied". | `withoutPermission` in `sdk`, which fails on 3e6ac60; the case |
| `cp` from a job that exits hung for 75 s | It was sent to saved files, which have no command to go on with. It now fails at once, and says to try again. | `TestADownloadAcrossAnExitIsWholeOrFails`; the case |
| `logs -o json` broke characters | A record's unfinished character now waits for the next of its stream. | `TestJSONKeepsCharactersThatStraddleRecords`, which fails without it |
| `wait` said that a running sandbox was killed | It looked for a word in the message. It now asks whether the sandbox is there. | `test_what_a_rollback_has_undone_is_named`; the case |
| `watch_dir` called a removal a rename | Inode numbers are reused. Type, size and time must now match too, so a file that was renamed and changed counts as removed and created. | `test_listings_streams_and_watches`; the case |
| No file call worked after `rm -rf /app` | Calls with absolute paths now begin in `/`. | `test_files_need_no_working_directory`, which fails on 3e6ac60 |
| `exec --session` removed a `-d` command | It removes only foreground ones. | `TestExecOnABackgroundCommand`, which fails on 3e6ac60 |
| A call during the exit failed with "the actor is frozen" | That is now `unavailable`, which the controller repeats. | `TestACallThatFindsTheActorStillFrozenIsRepeated` |
| Go's `Files.Write` stored data that ended before its size | The body now fails, which calls the write off. | `TestAWriteThatFallsShortLeavesNothing` |
| An interrupted write left its script and `.stet-write-N` | The script is ephemeral and held by its controller, and cleans up when hung up. | The same, which fails on 3e6ac60. It sends the hangup itself, in place of a minute's wait. |
| An async `watch_dir` died at its first error | It logs a warning and keeps looking, unless the sandbox is gone. | `test_a_watch_outlives_a_pause` |
| A stalled `command logs` stopped a `-d` command | The command leaves an onlooker behind after 10 s without progress. | `TestABackgroundCommandLeavesAStalledOnlookerBehind`, which fails without it |

The additions to the scripts of changes stand before the text from which a request's key is made, so a call that is repeated across an upgrade still takes effect once.
A background handle of a package of 3e6ac60 counts as an onlooker: if it stalls for 10 s under more than 16 MiB of output, its result is `truncated`.

**Attempt to break it.** The cases `typescript-tilde-removes-home`, `remove-succeeds-without-permission`, `cp-hangs-when-actor-exits`, `json-logs-break-characters` and `package-wrong-answers` pass again. Nothing was found.
