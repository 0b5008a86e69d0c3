// Package gc deletes the packs that no head needs any more, and ends the pins that forks have outgrown.
//
// Each deletion needs a [Warrant], whose lock is the only one here. A running instance's writer
// collects its own packs through this package, without listing them.
package gc

// The rules of compaction and collection are these.
//
// A head keeps every generation that was the newest during the minute before the last cut (by most nodes' clocks, and at most
// 256), up to 64 named ones, and the one that a restored volume is still fetching from. On a store that is short of room the
// minute shrinks to 3 s, by a swap that needs no cut: the owner makes it, or the leading controller if there is none.
//
// An owner compacts in the background: it copies the live pages of some packs, and its next generation reads the copies. It
// takes the oldest and emptiest packs once their dead bytes pass two fifths of the actor's size or five quarters of its stored
// size (a quarter of that on a store that is short of room). It takes the smallest once more than 28 hold under 128 KiB each,
// or 768 under 1 MiB.
//
// An owner follows each pack that it writes or inherits, and deletes it once no kept or pinned generation reads it. That takes
// no listing. It sweeps only when there may be more: after a restore, a failed upload or the end of a pin, and every six hours.
// A listing asks each group of the store, so a worker spaces its sweeps out to 40 such questions a second, or 160 while the
// store is short of room. That pace doubles for each two minutes that a sweep has waited.
//
// A sweep lists an actor's keys, then reads its head, then deletes what the head does not reach, other than uploads of the
// running epoch that may still commit. A worker sweeps an actor 15 s after its instance has ended, unless it runs on elsewhere
// and that instance had swept. That takes the uploads that were under way, and collects an actor that is never awake for long.
// In case it does not live that long, the leader sweeps the actors that it has lately removed again, 15 s after any lease has
// begun or ended. It also lists all of data/, at 1,000 objects a second, when its term begins and then with six hours' rest.
//
// A fork keeps the generation that it began from, until it reads nothing of it. A removed fork keeps only what its own forks
// read, and narrows its pin to that. If they read nothing of its own, and it has only one, it hands that one to its parent. So
// a line of forks stores about what its last one needs.
//
// An object that a head has stopped reaching is never reached again, unless the store is recovered. So a deletion either
// follows a swap in the same call, or ends within 5 s of a reading of the head that shows no new recovery. In a commit stream
// it also names the last recovery that its sender knew before that, and its group refuses it if the group's guard names
// another. An owner's deletions also need the head to be of its epoch. A commit that meets a new recovery or losses first lists
// the packs that it reads, and fails if one is gone or noted as lost. The worker then captures the spaces concerned in full,
// and cuts again.
