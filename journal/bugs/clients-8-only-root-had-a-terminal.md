# clients-8: only root could have a terminal

**Found by** an independent tester of the clients. It came with the bound on terminals; 3e6ac60 does not have it.

**How it showed.** `exec -t -u nobody` failed with "operation not permitted", as did a program's own `chown` of a terminal.

**Cause.** The worker sets an actor's share by giving its devpts new options, among them `gid=5`. The kernel reads that number in the caller's user namespace, so new terminals had a group that the actor's does not map.

**Fix.** The worker gives the host's number for the actor's group 5.

**Tests.** `TestAnyUserCanHaveATerminal` and the end of `TestAnActorGetsNoMoreTerminalsThanItsShare` fail without the fix. The latter had used only the host's namespace.

**Attempt to break it,** by an independent tester. The case passes. Terminals of three users had group 5 after a move, a worker's restart, a fork and a resumption, and so had one that stayed open. So had a new one after an upgrade in place from 3e6ac60.
