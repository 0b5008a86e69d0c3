# Commands whose caller has gone

After 255 runs of `stet exec a -- seq 10000000 | head -1`, `exec` and `cp` failed: each command waited for a reader who would never come.

A worker cannot tell a dead caller from one who is about to reconnect, and commands must survive broken connections. But it can know whether anyone *could* come back.
A client that makes up the name marks the command ephemeral, and the mark is saved with it.

| Option | Verdict |
|---|---|
| End a command when its stream breaks | A controller's restart would end every command. |
| Only catch SIGPIPE in the client | It misses a killed client, a dead host and the packages. Kept as the quick path. |
| A minute without a reader | Chosen. Clients give up after 30 s. Alone it would still let a fast loop fill the table, so a new command evicts one that has been unread for 2 s. |
| End only those that block on output | Shells and `cat` block on input, and pile up as well. |

It sends SIGHUP and closes the streams, as ssh does. SIGKILL would take `nohup` jobs with it and allow no cleanup.
