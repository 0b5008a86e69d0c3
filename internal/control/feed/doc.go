package feed

// A feed keeps these rules, beyond those in docs/controls.md and feed.proto:
//
//   - Totals are read when the record is made. Records wait while the store is away. A worker that reaches the store writes all its counters there
//     every 10 s.
//   - A request that fails is followed by no new state, and an actor that was never stored has no record. Each new instance has a record of the kind
//     running. Its cause is empty for a move that Stet chose, and for an instance that goes on after a partition.
//   - Each object has a copy, except those that were written before version 6.
//   - After the loss of the index, each actor's present state or removal is added. Requests that had yet to appear are left out.
//   - After a recovery of the store or the deletion of a feed, cursors leap past all that were used. One whose record is gone goes on with the first
//     new record.
