# A server that a command leaves behind

`sh -c 'nohup python3 -m http.server &'` left a server whose first line of log failed with `EPIPE`: `nohup` redirects only a terminal, and the command's pipes were closed at its end.

| Option | Verdict |
|---|---|
| The command lasts until its pipes are closed | `exec` would never return |
| Put `/dev/null` in the place of each holder's descriptors | Needs a stop of the whole tree, and misses a descriptor in flight |
| Keep the output | No reader expects any after an exit code |
| **Keep init's ends, and read them to nowhere** | Built. The others were only reasoned about |

The slot in init's memory says so, and so a restore or a restarted worker goes on with it. A command that is hung up still has its pipes closed, or `nohup yes | head` would never end.
One read of 64 KiB every 2 ms bounds the worker's cost. When a command finds all 256 slots taken, the output that was silent for longest gives way.

# A removed working directory

After `rm -r /app` no plain command ran. Making the directory again would break the `mkdir /app` or `mv new /app` that follows. So a command goes to its home, as after a login.
A file call does not, since its relative path would then name another file.
