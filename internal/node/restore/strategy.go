// Package restore decides how a worker rebuilds a generation, and shares the worker among the rebuilds that it has at once.
//
// [Choose] is pure: it turns a plan and a generation's [Profile] into a [Strategy], which package actor carries out.
// A [Wave] orders the loads. Each lock in the package is a leaf.
package restore

import (
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// hotMemory is how much an actor has just rewritten if it is hot.
	hotMemory = 256 << 20
	// An actor is idle if its last few generations have changed less memory than this, for each second between two.
	idleChange = 12 << 20
	// A volume of up to SmallVolume bytes is loaded at once if over busyFiles of them have just been written,
	// and a larger one if one part in hotShare has.
	SmallVolume, busyFiles, hotShare = 1 << 30, 1 << 20, 128
)

// A Profile is how busy an actor was up to a generation.
type Profile struct {
	// RecentMemory and RecentFiles are the bytes that its last few generations have written. Files is the size of its volume.
	RecentMemory, RecentFiles, Files uint64
	// Swapped says that most of its memory was in swap.
	Swapped bool
}

// ProfileOf walks the index of a generation. Kept has earlier ones, as far as they are known.
func ProfileOf(g *packstore.Generation, kept []heads.Kept) Profile {
	stale := lastStale(kept, g.Manifest.CutAt)
	return Profile{RecentMemory: g.Recent("mem/", stale), RecentFiles: g.Recent(volume.Space, stale), Files: g.Space(volume.Space).Present().Len(), Swapped: g.Manifest.Footprint.MostlySwapped()}
}

// lastStale returns the newest generation that says nothing of an actor's pace at a cut, or 0.
// One that changes nothing makes no generations, so its last few may reach back to its last burst, or to its start.
func lastStale(kept []heads.Kept, cutAt time.Time) (generation uint64) {
	const lately = 30 * time.Second
	for _, k := range kept {
		if cutAt.Sub(k.CutAt) > lately {
			generation = k.Generation
		}
	}
	return generation
}

// NeedsFiles reports whether the actor was so busy with its files that it had better have them all.
// Each block that it has to ask for stops it for milliseconds.
func (p Profile) NeedsFiles() bool {
	return p.RecentFiles >= busyFiles && (p.Files <= SmallVolume || p.RecentFiles >= p.Files/hotShare)
}

// WantsMirror reports whether a restore would be slow for long without a mirror of the volume. hot says that the actor sends provisional cuts.
func (p Profile) WantsMirror(hot bool) bool {
	// All the files of a young actor are recent, whatever its pace.
	return hot && p.NeedsFiles() || p.Files > SmallVolume && p.RecentFiles >= busyFiles && p.RecentFiles < p.Files/2
}

// A Start is what an instance begins with.
type Start int

const (
	// Processes are those of the generation.
	Processes Start = iota
	// Seed is the actor's program on its copied files, before any generation.
	Seed
	// Restart is a new program on the generation's files.
	Restart
	// FilesOnly has no program, and is never saved.
	FilesOnly
)

// Clocks says how the restored clocks treat the time since the cut.
type Clocks int

const (
	// Continue is for a move.
	Continue Clocks = iota
	// Later sets them past all that a lost instance can have read.
	Later
	// Slept adds the time for which the actor was suspended.
	Slept
)

// Connections says what becomes of those that the generation has to the outside.
type Connections int

const (
	// Foreign ones belong to the source of a fork or an import, or to the past of a rollback.
	Foreign Connections = iota
	// Ended ones were the actor's own, and are reset.
	Ended
	// Carried ones have stood still since the cut.
	Carried
	// Replayed ones may have gone on since the cut.
	Replayed
)

// Memory says when the processes' pages are loaded.
type Memory int

const (
	// Eager loads them all before the actor runs. Faults would only delay a busy actor's return to full speed.
	Eager Memory = iota
	// Backfill lets an idle actor run at once. It has few faults, and the rest comes last of all loads.
	Backfill
	// Waking lets an actor answer its caller, which it can do without most of its pages. The rest is loaded gently.
	Waking
	// WakingHot loads the rest at full speed.
	WakingHot
	// Moving loads on demand only what would make the blackout long.
	Moving
)

// A Strategy is all that a rebuild does differently from one occasion to another.
type Strategy struct {
	Profile
	Start       Start
	Clocks      Clocks
	Connections Connections
	Memory      Memory
	// Repeats says that another instance may have run from this generation, and drawn the same random numbers.
	Repeats bool
	// ExpectsChurn says that the pages which the generation has stored are about to be written again.
	ExpectsChurn bool
	// Climbs says that the actor was hot, and cannot be so again before its files are loaded.
	Climbs bool
	// HurryVolume has the volume loaded from its mount on. In a failover the lease has yet to end, while any other start has a caller who waits.
	HurryVolume bool
	Check       volume.Check
	// MayGoElsewhere says that another worker can be tried if this one lacks the actor's device numbers.
	MayGoElsewhere bool
	// MayBeHollow lets a rehearsal leave out the memory that a move's rounds have just read whole.
	MayBeHollow bool

	older volume.Older
	// insists says that a move waits longer for an older copy that holds locks.
	insists bool
}

// Choose returns the strategy for a plan whose generation has that profile. now is by the wall clock.
func Choose(plan life.Plan, p Profile, now time.Time) Strategy {
	head, hot := plan.Head, p.RecentMemory > hotMemory
	s := Strategy{
		Profile: p, Start: startOf(plan), Connections: connectionsOf(plan), Climbs: hot && p.NeedsFiles(),
		Repeats: head.Abandoned || head.RollbackID != 0, MayGoElsewhere: true, older: volume.Await,
	}
	if keepsFailing(head) {
		s.Check = volume.Always
	}
	switch plan.Why {
	case life.Recovery:
		s.Clocks, s.Repeats, s.HurryVolume, s.older = Later, true, p.NeedsFiles(), volume.Ignore
		s.ExpectsChurn = head.Hot(now) || plan.From.Generation > head.Generation
		if p.RecentMemory < idleChange*cadence(head) {
			s.Memory = Backfill
		}
	case life.Move:
		// A move whose source has ended has nothing to go back to, and that source was on this machine.
		s.Memory, s.ExpectsChurn, s.MayBeHollow, s.MayGoElsewhere, s.insists = Moving, head.Hot(now), true, !plan.Final, true
	case life.Resume:
		s.Clocks, s.Memory = Slept, Waking
		if hot {
			s.Memory = WakingHot
		}
	case life.Browse:
		s.Check, s.MayGoElsewhere = volume.IfUnknown, false
	}
	// Its working set is small, and the rest has a long way to go. A failover goes by what it has changed, as it may have just woken.
	if p.Swapped && !hot && plan.Why != life.Recovery {
		s.Memory = Backfill
	}
	if SharesFiles(plan) {
		s.Climbs = false
	}
	if !plan.Final {
		s.older, s.insists = volume.Rehearse, false
	}
	return s
}

// leastShared is the size from which a fork shares its parent's files. Fewer cost less to copy than to ask for.
const leastShared = 16 << 20

// SharesFiles reports whether the plan is the first start of a fork that is to leave its parent's blocks in one copy
// for all such forks on the worker, and to take only those that it reads. See journal/forks-share-blocks.md.
func SharesFiles(plan life.Plan) bool {
	head := plan.Head
	return plan.Why == life.Resume && head.Parent != "" && head.Borrowed() && head.Footprint.Files >= leastShared
}

// Older says what the rebuild does about another worker on this machine that has the actor. locks says that the actor holds one on a file that it may write.
func (s Strategy) Older(locks bool) volume.Older {
	if s.insists && locks {
		return volume.Insist
	}
	return s.older
}

func startOf(plan life.Plan) Start {
	switch {
	case plan.Why == life.Browse:
		return FilesOnly
	case plan.From.Afresh:
		return Restart
	case plan.From.Generation == 0:
		return Seed
	}
	return Processes
}

// connectionsOf lets durable connections outlast a suspension that nobody has asked for.
func connectionsOf(plan life.Plan) Connections {
	head, from := plan.Head, plan.From.Generation
	switch {
	case head.Borrowed() && from == head.Generation, head.RollbackID != 0 && from <= head.Generation:
		return Foreign
	case plan.Due && head.Spec.DurableConnections:
		return Replayed
	case plan.Why == life.Resume:
		return Ended
	case plan.Why == life.Recovery, head.Abandoned && from == head.Generation:
		return Replayed
	}
	return Carried
}

// cadence returns the least of the last few times between an actor's cuts, in whole seconds from 1 up to the default interval.
func cadence(h heads.Head) uint64 {
	const few = 3
	if len(h.Kept) <= few {
		return 1
	}
	least, last := spec.DefaultInterval, h.Kept[len(h.Kept)-few-1:]
	for i := range few {
		least = min(least, last[i+1].CutAt.Sub(last[i].CutAt))
	}
	return uint64(max(1, least/time.Second))
}

// keepsFailing reports whether the actor has lost three instances in a minute of running, as it would to a damaged file system.
func keepsFailing(h heads.Head) bool {
	n := len(h.Losses)
	return h.Abandoned && n >= 3 && h.RanSince(h.Losses[n-3]) < time.Minute
}
