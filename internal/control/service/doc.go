package service

// The calls keep these rules, beyond those in the manual and the .proto files:
//
//   - A page of List ends early once its commands and labels take 2 MiB. An admin's Check without a name reports the actors that a rebuilt index
//     lacks because their heads are damaged; a tenant's says only whether there are any.
//   - If the store refuses deletes, Remove frees the name and keeps trying. An actor whose lifetime is over takes no update, and no lifetime ends
//     while the leader has heard no other node.
//   - Restarts and rollbacks are refused during a halt. A later rollback does not renew the minute for which an earlier one keeps the history.
//   - Each generation keeps the command that it ran, and a fork or import gets that. A rollback does not change what a later restart runs. While the
//     commands of a history pass 1 MiB, a restart with yet another is refused. An actor whose processes cannot be saved keeps its files alone at a
//     restart.
//   - Sharing saves a running actor first, and fails if it cannot.
//   - An interrupted removal of a store node goes on. The node is revoked once it has left, or once another with a newer bundle is ready under its
//     name. A worker that is down for a day is dropped, and revoked if it was drained. After an uncordon, the actors that are already moving, up to 8
//     a worker, still do.
