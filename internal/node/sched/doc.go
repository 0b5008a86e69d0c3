// Package sched decides who on a worker cuts, sends, fetches and compacts next.
//
// A [Plan] admits jobs, and a [Window] admits the transfers that jobs make. Neither does I/O
// or reads a clock, so a simulator drives them as they ship. [Scheduler] and [Link] put them
// behind a lock and the real clock. docs/thresholds.md has the rules on one screen.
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
	// In a storm of failovers, a routine cut waits for stormPatience at most. Afterwards they come back over stormWake.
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
