package restore

// These notes give the order in which a restored actor's data is loaded.
//
// Loads take turns by the work at stake: memory first, beginning with the actor that was rewriting most and with idle ones'
// working sets, then busy actors' files, and last what idle ones have not touched. None gives way for more than 3 s, and a page
// or block that an actor waits for needs no turn. They leave one processor to those. Each process's own programs and libraries
// are read ahead, up to 32 MiB. Workers hash the large host files that the cluster's actors use ahead of time. A worker keeps
// one copy of each build of a host file that its own host lacks, until nothing has used it for ten minutes or so.
//
// A follower's cut of up to 256 MiB is encoded for the store ahead of all loads. Larger ones have a quarter of the processors
// ahead of memory, and another behind it. Smaller cuts have the link first.
//
// With a mirror, only the blocks that this lacks are fetched. If the actor is hot, the files of over 128 KiB that it has
// modified in its last five minutes are read into the page cache from the mount on, with about half of the processors.
//
// Without a mirror, an actor's files are fetched at full speed if its last eight generations wrote 1 MiB of them, and above 1
// GiB also one part in 128. In a failover that begins with the standby, and else after the memory. What it used last comes
// first, and then what it wrote last. A hot actor's first routine checkpoint waits for that load for up to 3 s, unless it has
// an --interval.
//
// Otherwise they are fetched as it reads them, and in the background, one volume at a time on each worker. That load is gentle
// unless the actor spends a tenth of its time waiting for blocks. An actor that misses 200 blocks a second, or mostly waits,
// skips the queue.
//
//   - An actor is idle if its last eight generations, as far as they span 30 s, changed under 12 MiB, or up to five times that
//     if they were seconds apart. After its failover, what it does not touch comes after the worker's other rebuilds, one actor
//     at a time for every eight processors.
//
// While memory loads, the worker sees each system call before it is made. It loads what the call is about to unmap or discard,
// and holds back a fork, an exec, an exit and any rare call until the load is over. Checkpoints and new commands wait too, so
// after 10 s a load that has its turn gives way to nothing. A worker that is asked to stop finishes the load first. If it is
// killed meanwhile, the actor is restored again from the same generation.
//
// A worker keeps a copy of each actor that was suspended on it, and the controller resumes the actor there unless that worker
// is much busier than another. The oldest copy goes when its room is needed. One also goes within four minutes once its actor
// is removed or runs elsewhere, and all go at a restart of the worker. Between the rebuild and the thaw the worker notes in the
// head that it runs the actor. If it dies before that note, no loss is recorded.
