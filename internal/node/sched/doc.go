// Package sched decides who on a worker cuts, sends, fetches and compacts next.
//
// A [Plan] admits jobs, and a [Window] admits the transfers that jobs make. Neither does I/O
// or reads a clock, so a simulator drives them as they ship. [Scheduler] and [Link] put them
// behind a lock and the real clock. docs/thresholds.md has what users see of them.
package sched

import "time"

// These are all the constants that decide how a worker spends its bandwidth.
const (
	// aim is the greatest age of a working actor's last cut, where the scheduler chooses. It is also the first wait after a failure.
	aim = 700 * time.Millisecond
	// The cadence stretches so that cuts take at most one in processorShare of the node's
	// processors, and pauses with write faults, and waits for the store, at most these shares of an actor's time.
	processorShare, pauseShare, storeShare = 4, 33, 3
	// longCut is when a cut stops counting as a user of a processor. It may be waiting for a disk.
	longCut = 250 * time.Millisecond
	// patience is the longest that a job gives way to restores, moves and requests, or to a large cut that sends nothing yet.
	patience = 5 * time.Second
	// A routine commit gives way to failovers, here or in a storm, for stormPatience at most. After a storm they come back over stormWake.
	stormPatience, stormWake = 15 * time.Second, 5 * time.Second
	// Of the byte budget, as a time, a node saves up mostSaved and an actor owes mostOwed. One part in repayShare repays debts.
	mostSaved, mostOwed, repayShare = 5 * time.Second, 15 * time.Second, 32
	// A request waits for requestRest at most until the one before has been paid for.
	requestRest = time.Minute
	// An actor is hot if its cuts rewrite over hotPace stored bytes a second.
	hotPace = 6e6
	// An actor is slowed while it is copied, so large cuts for a follower come copyShare times as far apart as that takes, within these bounds.
	copyShare, followerSoonest, followerAim = 10, 1500 * time.Millisecond, 3 * time.Second
	// That stretches so that a node sends followerRate bytes a second of hot actors' cuts at most.
	followerRate = 400e6
	// Cuts of over burstSize make a burst. Much of what it writes is gone at its end, so its commit waits for that, for burstPatience at most.
	burstSize, burstPatience = 16 << 20, 15 * time.Second
	// Such a cut is also heavy. One is encoded for every processorsPerEncoder, among those within peerRatio of its size, for longestEncoding at most.
	processorsPerEncoder, peerRatio, longestEncoding = 16, 4, 10 * time.Second
	// At the compressors it gives way to smaller ones that are captured within the time which it would take at encodeRate.
	encodeRate = 100e6
	// A cut waits commitGrace at most to be committed at once, which spares it the spool.
	commitGrace = 300 * time.Millisecond
	// A follower that has lagged counts as lagging for lagMemory, if it is sent nothing more.
	lagMemory = 10 * time.Second
	// A commit gives way to smaller ones that begin within the time which it would take at yieldRate.
	yieldRate = 20e6
	// No rate puts off the commit of over mostBacklog bytes, which a takeover would have to upload.
	mostBacklog = 3 << 30
	// Shrink is by how much pages are expected to be smaller once stored.
	Shrink = 2

	// small is the most bytes of a job that wait for no larger one.
	small = 4 << 20
	// Taking a cut can last overlap times as long as sending it, so that many are taken at once to keep the link busy.
	overlap = 4
	// A window is within these bounds, and holds packsInWindow packs.
	narrowest, widest, packsInWindow = 2 << 20, 64 << 20, 4
	// Fetches may go wider: many restores come at once, and nothing small suffers.
	widestFetch = 256 << 20
	// A cloud's S3 takes under 100 MB/s in each request, so a fast link needs widestBilled to be full.
	widestBilled = 256 << 20
	// A window shrinks when transfers take this much longer than the quickest, and than their bytes need at streamRate.
	uploadDelay, fetchDelay = 100 * time.Millisecond, time.Second
	// A longer queue than takeoverDelay would endanger a lease.
	takeoverDelay = 400 * time.Millisecond
	streamRate    = 40e6
	// stuck is how long a transfer waits for a window in which none succeeds.
	stuck = 45 * time.Second
)

// smooth moves a running average towards a sample.
func smooth(average, sample time.Duration) time.Duration { return average + (sample-average)/8 }

// The rules that the constants do not show are these.
//
// An actor with an --interval that has just gone quiet is cut in half the time. After a failure the next try comes in 0.7 s,
// and then after twice as long each time. An actor that nothing has changed is not cut, and has an age of zero.
//
//   - How is bandwidth shared? Each actor has a balance of bytes. The worker's bandwidth accrues in equal shares to the actors
//     whose balance is less than their last checkpoint took. A cut begins once the balance covers it. So a hot actor waits
//     before its cut, and gets only what the others leave. One that has calmed down is noticed, and goes at once.
//   - What is not charged? First checkpoints, whatever makes an actor larger than it has been, restores and moves. A requested
//     checkpoint is charged afterwards, and so is the one after a cut in which the actor was still growing. The next request
//     waits until that is paid, for a minute at most.
//   - When does a cut begin? When its upload can start, that is, when no small upload is waiting. Moves and requests do not
//     wait for that, and hold others up for 5 s at most. A cut of over 4 MiB also waits until the other large ones have under
//     two windows of uploads left to send. One that fits in two windows never waits for one that does not. Its size is
//     estimated from the last cut and the actor's growth. One cut begins for every two processors.
//   - Who is encoded first? Cuts of up to 16 MiB, which never wait for larger ones. Of the larger ones that have a follower, one
//     runs for every 16 processors, the oldest first, and holds up only cuts of about its size. A capture counts half after
//     0.7 s, and not at all after 10. The turn ends once the cut is about to have reached the follower, or 10 s after
//     the capture. Routine commits from the spool and compaction get the compressors last.
//   - What gives way to a failover on its successor? A followed actor's routine cut waits 1.4 s if it works, until its interval
//     is up if it idles, and 5 s if the cut is over 16 MiB. Its commit waits 15 s at most if it is as large, or the link is
//     congested, and so does compaction. Those that have begun send one pack at a time. An actor gives no way while its newest
//     cut is on no other machine for want of a follower.
//   - What about the way to a follower? Each has its own window, in which cuts of up to 4 MiB go first and larger ones take
//     turns. While a spooled cut of over 16 MiB waits for the link, routine commits and compaction send one pack at a time,
//     except that first saves do not give way to a hot actor's routine cuts.
//     A follower lags once it has refused a cut, or has fallen 3 s behind its share of 40 MB/s.
//   - Who is sent first? Cuts of up to 4 MiB, which never wait for larger ones; then host files; then larger cuts, in turn;
//     then routine commits of cuts that a follower has, one by one and small ones first; then compaction. Heads and leases
//     never queue. If nothing gets through for 45 s, the checkpoints that wait are refused.
//   - What runs in the background? One compaction, paid for as if it were one more actor, and one restored volume's load.
//   - What happens after a worker's restart? Each actor's first cut has all of its memory, and waits for its turn at the store.
//     Only once the store has failed one, or taken it at under 50 MB/s, do they go to followers.
//   - What limits provisional cuts? A cut waits until the follower has the last. The hot actors of a worker send 400 MB/s at
//     most. An actor at rest is cut every 3 s until it is committed, in case its follower has dropped the cut.
//   - How large is the spool? What the store lacks, and about 40% more in dead pages. Beyond that, the emptiest packs are
//     merged. If volumes need the room, the actor is saved at once, outside the budget, and does without until thrice as much
//     is spare.
//   - When is a provisional cut committed? When a commit is due, and the actor's share of bandwidth covers what the store
//     lacks. A burst of cuts of over 16 MiB is committed once it is over, or after 15 s. An actor that has calmed after a
//     burst, or is filling its state, may borrow for it. With over 3 GiB a commit is due within 5 s on any store. It stores the
//     spool's large packs that are 85% live as they are, and copies the live pages of the others, while further cuts go to the
//     follower.
//   - What happens during a move? Its rounds are commits, beside which cuts go to the follower as ever. For 3 s after each, a
//     followed actor's routine commit gives way to the next.
//   - What about a program or library of the host that is new to the instance? It is stored in the background. If that takes
//     over 0.2 s, the follower is sent the file with the cut, and whoever commits that cut stores it first. If the store may
//     lack the room for both, the follower keeps the cut before. Such a file never takes the room which that cut needs.
