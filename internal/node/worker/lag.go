package worker

import (
	"time"

	"github.com/stet-run/stet/internal/node/actor"
)

const (
	// Loads crawl once all together have brought under crawlBytes a second, on average over crawlSamples seconds.
	crawlBytes, crawlSamples = 4 << 20, 10
	// An actor goes unsaved once its checkpoint is overdue for unsavedSamples seconds and the time that its memory takes at unsavedRate bytes a second.
	unsavedSamples, unsavedRate = 15, 50 << 20
	// unsavedSlack is the age beyond its interval from which that is overdue. A hot actor's grows old on a sound worker too.
	unsavedSlack = 30 * time.Second
	// A follower is slow once it has not been sound for slowSamples seconds and the time that the actor's changes can take at
	// followerRate bytes a second, in which a new one catches up. Its cut must be as old, or a new one would only add to the age.
	slowSamples, followerRate = 5, 200 << 20
)

// A followerWatch tells when an actor is better off with another follower.
type followerWatch struct {
	address string
	// late rises by two for each sample at which the follower is not sound and falls by one for each other, so that one which catches up for moments still counts.
	late int64
	// sent is what the actor's followers had taken at the last sample.
	sent uint64
}

// sample returns the address of the follower if that is slow, and otherwise "". An owner whose own processors are saturated
// sends slowly, and would to any follower. So it blames only one that takes next to nothing.
func (f *followerWatch) sample(s actor.Status, saturated bool) string {
	if saturated && s.FollowerBytes-f.sent >= crawlBytes {
		s.SlowFollower = ""
	}
	f.sent = s.FollowerBytes
	catchUp := slowSamples + (s.Memory+min(s.Disk, 2*s.Memory))/followerRate
	enough := 2 * catchUp
	switch s.SlowFollower {
	case "":
		f.late = max(f.late-1, 0)
	case f.address:
		f.late = min(f.late+2, enough+slowSamples)
	default:
		f.address, f.late = s.SlowFollower, 2
	}
	if f.late < enough || time.Since(s.FollowerAt) < time.Duration(catchUp)*time.Second {
		return ""
	}
	return f.address
}

// A loadWatch tells when the memory of a worker's restored actors comes in so slowly that they are better off elsewhere.
type loadWatch struct {
	// samples counts those in a row at which something was left, and loaded has the bytes of the latest.
	samples int
	loaded  [crawlSamples]int64
}

// sample takes the bytes that have come since the last, and those that are left. It reports whether the loads crawl, and are far from over.
func (l *loadWatch) sample(loaded, left int64) bool {
	if left == 0 {
		*l = loadWatch{}
		return false
	}
	l.loaded[l.samples%crawlSamples] = loaded
	l.samples++
	var sum int64
	for _, n := range l.loaded {
		sum += n
	}
	const enough = crawlSamples * crawlBytes
	return l.samples >= crawlSamples && sum < enough && left > max(sum, enough/2)
}

// isLate takes a sample, and reports whether an actor's newest cut has of late mostly been older than its interval.
func (u *usage) isLate(s actor.Status, interval time.Duration, now time.Time) bool {
	if interval > 0 && cutAge(s, now) > interval+time.Second {
		u.lateness = min(u.lateness+1, slowSamples)
	} else {
		u.lateness = max(u.lateness-1, 0)
	}
	return u.lateness == slowSamples || u.late && u.lateness > 0
}

// cutAge returns the age of the newest cut that the store or the follower has.
func cutAge(s actor.Status, now time.Time) time.Duration {
	return min(now.Sub(s.CutAt), now.Sub(s.FollowerAt))
}

// goesUnsaved takes a sample, and reports whether an actor's checkpoint has long been overdue although nothing about the actor prevents it.
// It counts samples, so the time before a restore or a worker's restart is held against nobody.
func (u *usage) goesUnsaved(s actor.Status, interval time.Duration, now time.Time) bool {
	if u.overdue++; interval <= 0 || s.LastError != "" || cutAge(s, now)-unsavedSlack <= interval {
		u.overdue = 0
	}
	return u.overdue > unsavedSamples+s.Memory/unsavedRate
}
