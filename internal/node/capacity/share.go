package capacity

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/host/volume"
)

// Why an actor's writes fail.
const (
	shortOfDisk = "its worker's disk is nearly full, so its writes fail with ENOSPC before it has used its --disk: remove files, or move it"
	fullVolume  = "its files have filled its --disk, so its writes fail with ENOSPC: remove some"
)

// leastThrowaway is what a volume that is only read from may hold, however full the disk is.
const leastThrowaway = 32 << 20

// A Volume is what the ledger needs of a [volume.Volume].
type Volume interface {
	Usage() (volume.Usage, error)
	Fetching() bool
	Withhold(n int64) error
	SetPressure(room.Pressure)
	Trim(context.Context) error
}

// An Actor describes an instance to the ledger. Its functions are called during a look.
type Actor struct {
	Volume Volume
	// Memory is its limit, Files the size of the files that it was restored with, and ImageSize how much of its volume its image takes.
	Memory, Files, ImageSize int64
	// Commands returns what its commands' output has of the disk, and is owed.
	Commands func() (held, owed int64)
	// Short is told each time that its writes begin to fail.
	Short func(reason string)
	// Abort is nil unless the instance only serves the reading of saved files. It ends that instance, whose files took FirstUsed at its start.
	Abort     func(error)
	FirstUsed int64
}

// A Share holds an actor's volume to its part of the disk. A nil *Share has no limit. Goroutines may share it.
type Share struct {
	ledger *Ledger
	ctx    context.Context
	actor  Actor
	// usage is as of the look under way. Ledger.looking guards it.
	usage volume.Usage

	// Ledger.mu guards the rest.
	taken, left int64
	shortage    string
}

// Join is for an actor whose volume may grow from now on, until ctx ends. A restore is not limited, for it needs no more than the actor had.
func (l *Ledger) Join(ctx context.Context, actor Actor) *Share {
	s := &Share{ledger: l, ctx: ctx, actor: actor, left: math.MaxInt64}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shares = append(l.shares, s)
	chans.Signal(l.joined)
	return s
}

// Status returns the bytes that the actor's files take of the disk or will, how many more they may, and why its writes fail, if they do.
func (s *Share) Status() (taken, left int64, shortage string) {
	if s == nil {
		return 0, math.MaxInt64, ""
	}
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	return s.taken, s.left, s.shortage
}

// weigh reads the volume's usage.
func (s *Share) weigh() room.Volume {
	a := s.actor
	s.usage, _ = a.Volume.Usage() // It fails only as the instance ends.
	u := s.usage
	v := room.Volume{Held: u.Held, Owed: max(0, u.Used-a.ImageSize-u.Held)}
	if a.Volume.Fetching() { // Its own blocks may have taken the place of its image's.
		v.Owed = max(v.Owed, min(a.Files, u.Used)-u.Held)
	} else { // No more than its memory can be dirty. The rest was only asked for, with fallocate.
		v.Aside = max(0, v.Owed-a.Memory)
		v.Owed -= v.Aside
	}
	if a.Abort != nil { // It reads few of its blocks.
		v.Owed = min(v.Owed, a.Memory, max(0, u.Used-a.FirstUsed))
	}
	held, owed := a.Commands()
	v.Held, v.Owed = v.Held+held, v.Owed+owed
	return v
}

// limit lets each volume grow by its number in more. Throwaway ones split the room that neither an actor nor a busy one's copy needs.
func limit(shares []*Share, more []int64, b balance, pressure room.Pressure) {
	var throwaways int64
	for _, s := range shares {
		if s.actor.Abort != nil {
			throwaways++
		}
	}
	for i, s := range shares {
		taken := b.volumes[i].Held + b.volumes[i].Owed
		if s.actor.Abort != nil {
			if b.spare == 0 && s.usage.Held > leastThrowaway { // No limit binds the blocks that it fetches.
				s.actor.Abort(errors.New("the worker's disk has no room for the actor's saved files"))
			}
			unneeded := b.allowance(keepPercent) - b.own[Busy] - b.others[Busy] - b.own[Cut] - b.others[Cut]
			more[i] = max(0, unneeded/throwaways, min(b.floor/8, leastThrowaway/2)-taken)
		}
		s.limit(taken, more[i], pressure)
	}
}

func (s *Share) limit(taken, more int64, pressure room.Pressure) {
	const little = 4 << 20
	v, u, allowed := s.actor.Volume, s.usage, more
	if allowed > ample {
		allowed = u.Unused // So the actor sees all its disk.
	}
	v.SetPressure(pressure)
	_ = v.Withhold(u.Unused - allowed) // It fails only as the instance ends.
	var shortage string
	if more < little && u.Unused > more+(u.Used+u.Unused)/32 {
		shortage = shortOfDisk
	} else if u.Full || more < little {
		shortage = fullVolume
	}
	s.ledger.mu.Lock()
	began := shortage != "" && shortage != s.shortage
	s.taken, s.left, s.shortage = taken, more, shortage
	s.ledger.mu.Unlock()
	if began {
		s.actor.Short(shortage)
	}
	if (shortage == shortOfDisk || pressure >= room.NoOverdraft) && u.Held > u.Used+little { // The actor has removed files, and may not be cut for long.
		ctx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
		defer cancel()
		_ = v.Trim(ctx) // The next look tries again.
	}
}
