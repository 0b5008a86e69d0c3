# A worker's restart dropped a moved actor's closed upload

Found by a model as tester. With `--direct`, an actor sent 2 MB to a busy server, closed the socket, and was moved. After a restart of its old worker up to 900 kB never arrived, and a drain said "drained".

A closed socket has no descriptor, so the holder kept nothing for it, and both the stopping worker and the next removed the link. The holder now keeps the instance's network namespace while such a socket sends. The next worker looks there, and a drain waits as before.

`TestAClosedSocketIsFlushedThroughAMoveAndARestart` fails without the fix.
