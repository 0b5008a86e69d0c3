# A thousand waiting clients stopped an actor's checkpoints

**Found by** a model as tester. Clients connected to a Unix listener and closed before it accepted them. From about 1,000 on, each checkpoint failed with "Unix socket from another network namespace".

**Cause.** The first part of a netlink dump has a page, unless the socket has been read with a larger buffer before. A listener whose list of clients does not fit ends the dump without an error.

**Fix.** One reply is read before the dump. **Cost.** Two system calls in a pause that finds a Unix socket.

**Test.** `TestLostRights/gone_clients` in `engine/nest`.

**Left.** By reading, the same happens beyond about 8,000 clients, which takes a sandbox that has raised `somaxconn`.
