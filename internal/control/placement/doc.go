package placement

// These are the finer rules behind docs/thresholds.md.
//
// # Where an actor goes
//
//   - A new one goes to the least loaded of 16 random workers.
//   - A dead worker's goes to its follower, unless that is much busier and the actor changes little.
//   - A moving one goes to the least loaded of 256, by preference in its zone. A hot actor prefers its follower.
//   - A resuming one goes to the worker that suspended it and has kept a copy, unless that is much busier.
//
// # Followers
//
// A worker's load is the share of its processors' time that was used or withheld over about 30 s. It is too busy for an actor if that, with
// the busy siblings that it follows, is over 70% and an eighth more than the fleet's mean. The present follower may have another eighth.
// One whose memory is a sixteenth fuller than its zone's mean is not chosen. Idle actors leave it at an eighth, and busy ones at a quarter.
// A worker that follows under half as many actors as the others is given idle ones.
//
// # Many deaths at once
//
// A zone is lost when three quarters of it have been silent for 4 s, while nine tenths of the other workers are heard. For 30 s,
// those others count as dead only after 8 s.
//
// There is a storm while over 500 actors, and over a twentieth of all, wait to be restored. Compaction, collection and following
// then pause. Other actors wait for the busy ones for up to 20 s. If there is no room for all, idle actors wait.
//
// # A worker that is partly cut off
//
//   - One that has lacked the store for 10 s, while half of the workers reach it, connects through three of those. An actor that
//     has waited 10 s for pages which it had yet to fetch fails over.
//   - If it loses the store in a move's or suspension's last commit, the leader makes that commit after about 10 s, with no loss.
//     An exit waits for the store.
//   - No actor is moved for want of a gateway if over a twentieth of the workers are reached by none.
//   - To one that reaches only the store, the leader passes suspensions, rollbacks and forced drains through the heads, after 10
//     s.
//
// # A sick or slow worker
//
// Each step for a stalled disk takes a minute longer on btrfs or with iostats off. A disk whose single writes have lately taken
// seconds gets more time too. A forced drain also expels the actors that a worker has not ended after 12 s.
//
//   - A restore is slow once it has taken 10 s, plus 5 s for each GiB. A second worker then
//     rebuilds the actor too, and the first to be ready gets it.
//   - So it does, once, if memory has loaded at under 4 MiB/s for 10 s after a failover.
//   - The restores of at most a twentieth of the workers, or three, get such a rival in any minute.
//   - A follower's cut gets a rival once half of its time has passed, however many do. That rival wins only after the time is up.
//   - If a quarter of a worker's checkpoints are overdue by 45 s, plus 20 s for each GiB, while half of the workers are well,
//     those actors are moved.
//
// # A move
//
// The source's rounds end when one takes under 200 ms or gains little, or after six. If the last took over 1.2 s, more follow in
// which the actor runs for a fiftieth of the time. If a step before the handover fails, or the target is silent for 2 s, the
// actor runs on where it was, and a drain tries another target. After a blackout of over 4 s the actor runs for a second, and the
// next attempt has twice the time.
//
// On one kernel, as in a local cluster, two copies cannot have the same device numbers. So the target's first rebuild is only a
// rehearsal there.
