package index

// The controllers recover from these states by themselves:
//
//   - One that is put back from a backup while the others run stops once with an error, and joins as a new member at its next start. If most are put
//     back at once, any may stop and be started again, and they rebuild the index.
//   - When most start on empty directories, the rest give up their index. One that starts later with its old directory empties that, and joins.
//   - A rebuilt index keeps the request ids of run, fork, rollback and restart. While a head cannot be read, listings, new names and unknown names
//     get unavailable, as only that head has its actor's name.
//   - After all have restarted, they grant no lease until they have read the store.
//   - One whose name is listed at another address waits until that has been removed.
//   - The embedded etcd has no quota. On an external one they compact at half of the quota, defragment at 90%, and clear its alarm.
