package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/fileop"
)

// A command that a failover has undone may start again only on a state with all that it could count on at its first start.
// So each cut has a count of the commands' effects, and each start time has the count of its moment in its lowest bits.
// Callers and nodes of every release pass that time on. See journal/starting-a-command-again.md.

const (
	tallySpace = "tape/command-tally"
	// startTick is the nanoseconds of a start time that give way to a count. No count reaches noCount.
	startTick = 1 << 20
	noCount   = startTick - 1
	// keptRestores bounds the epochs that a caller may have missed.
	keptRestores = 32
)

// The refusals to start a command again.
var (
	// ErrUndone is for one that a rollback has undone.
	ErrUndone = errors.New("a rollback has undone the command, and it was not run again")
	// ErrStranger is for one that its caller has had from another actor.
	ErrStranger = errors.New("the command was not run again, since this actor has never had it: an earlier actor of that name may have been removed")
	// ErrNotUndone is for one that no failover has undone.
	ErrNotUndone = errors.New("the command has been removed, and was not run again")
	// ErrLostEarlier is for one whose predecessors are undone too.
	ErrLostEarlier = errors.New("a failover has undone the command, and may have undone earlier commands or changes to files, so it was not run again: repeat those first, or make them durable")
)

// An Again describes a command that its caller has had before.
type Again struct {
	// Seen is an epoch in which the caller has had it, and Started is its [Info.Started], or 0 if the caller does not say.
	Seen    uint64
	Started int64
	// RolledBack and FailedOver say that such a loss is recorded for that epoch or a later one.
	RolledBack, FailedOver bool
	// Durable says that answers wait for checkpoints, so that the caller counts on nothing that a failover undoes.
	Durable bool
}

// A tally is what a set keeps to judge an [Again].
type tally struct {
	Epoch uint64
	Now   standing
	// Restores are oldest first.
	Restores []restore
	// stamped is the last start time that was given out. No cut has it, as one may come before its command is in the set.
	stamped int64
}

// A standing is how far the commands have come at an instant.
type standing struct {
	// Effects counts, modulo noCount, the commands that have ended, been removed, or begun in the background. Reads of files are none.
	Effects int64
	// Started is the newest start time of a command that the set has had. Each is later than those before, whatever the clocks say.
	Started int64
}

// A restore says that epoch To began at a standing of epoch From. Of the epochs between them nothing is left.
type restore struct {
	From, To uint64
	At       standing
}

// begin takes the tally of a generation, or the zero one, into an epoch.
func (t *tally) begin(epoch uint64) {
	if t.Epoch >= epoch { // It is that of a fork's parent.
		t.Epoch, t.Restores = 0, nil
	}
	t.Restores = append(t.Restores[max(0, len(t.Restores)+1-keptRestores):], restore{t.Epoch, epoch, t.Now})
	t.Epoch = epoch
}

// count notes an effect of a command.
func (t *tally) count(i Info) {
	if isRead := len(i.Args) > 1 && i.Args[0] == fileop.Path && !fileop.Kind(i.Args[1]).Changes(); !isRead {
		t.Now.Effects = (t.Now.Effects + 1) % noCount
	}
}

// stamp returns the start time of a new command. The start of one in the background is itself an effect, which a cut without it lacks.
func (t *tally) stamp(now time.Time, background bool) int64 {
	tick, count := max(now.UnixNano()/startTick, max(t.Now.Started, t.stamped)/startTick+1), t.Now.Effects
	if background {
		count = noCount
	}
	t.stamped = tick*startTick + count
	return t.stamped
}

// judge returns why a command that the set lacks must not start again, or nil.
func (t *tally) judge(a Again) error {
	i := slices.IndexFunc(t.Restores, func(r restore) bool { return r.From <= a.Seen && a.Seen < r.To })
	known := i >= 0 && a.Started != 0
	switch {
	case a.RolledBack:
		return ErrUndone
	case a.Seen >= t.Epoch:
		return ErrStranger
	case !a.FailedOver, known && a.Started <= t.Restores[i].At.Started:
		return ErrNotUndone
	case a.Durable, known && a.Started%startTick == t.Restores[i].At.Effects:
		return nil
	}
	return ErrLostEarlier
}

func (s *Set) withTally(use func(*tally)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use(&s.tally)
}

func (s *Set) loadTally(ctx context.Context, saved page.Space) error {
	var t tally
	data := make([]byte, page.Size)
	if err := saved.Read(ctx, data, 0); err != nil {
		return err
	}
	if _, err := cbor.UnmarshalFirst(data, &t); err != nil {
		return fmt.Errorf("read %s: %w", tallySpace, err)
	}
	t.begin(s.config.Epoch)
	s.withTally(func(own *tally) { *own = t })
	return nil
}

// forget is for a worker that takes over from one that has died in the same epoch. Its count must not pass for that of an earlier cut.
func (t *tally) forget() {
	t.Now.Effects, t.Restores = rand.Int64N(noCount), nil
}

// encode returns the tally's one page, or nil while its standing is that of a new actor.
func (t *tally) encode() []byte {
	if t.Now == (standing{}) {
		return nil
	}
	data, _ := cbor.Marshal(t) // It has only numbers, and fits.
	return append(data, make([]byte, page.Size-len(data))...)
}

// tallyChange takes the tally's space from one result of encode to another.
func tallyChange(committed, cut []byte) page.Change {
	if bytes.Equal(committed, cut) {
		return page.Change{Space: tallySpace}
	}
	return page.Change{Space: tallySpace, Written: page.Ranges{{End: page.Size}}, Data: bytes.NewReader(cut)}
}
