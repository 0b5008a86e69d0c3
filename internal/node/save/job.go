package save

import (
	"errors"
	"time"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A Purpose says why a job is taken.
type Purpose int

const (
	// Follow is a cut that no commit follows at once.
	Follow Purpose = iota
	// Routine is a checkpoint that nobody waits for.
	Routine
	// Requested is a checkpoint that answers requests.
	Requested
	// Round is a checkpoint of a handover, after which the actor runs on. It is a Requested one that needs no grant.
	Round
	// Last is the checkpoint that ends a departure. The actor stays stopped, and the commit waits for [Machine.HandOver].
	Last
	// Flush takes no cut. Once no commit is under way it begins a departure, unless one has begun, and ends.
	// A Last cut, or the commit of an exit's files, then waits for nothing.
	Flush
)

// A Job is one cut and, unless its purpose is Follow, its commit.
type Job struct {
	Purpose Purpose
	// Label, if not empty, keeps the generation.
	Label string
	// Caller is for the driver.
	Caller any
	// Held hears the generation that a Last cut would be, once that cut is uploaded.
	Held func(heads.Kept)
	// Then, if not nil, hears the outcome. Neither function may wait.
	Then func(Outcome)

	// lent counts its cuts that have been, and lendsOnly keeps further ones from the spool.
	lent      int
	lendsOnly bool
	// whole has its cut lent at any size.
	whole bool
}

func (j *Job) tell(o Outcome) {
	if j.Then != nil {
		j.Then(o)
	}
}

// An Outcome is how a job or a commit has ended.
type Outcome struct {
	// Generation is 0 unless a cut has been committed.
	Generation uint64
	// Head may be newer than the commit, if the instance has been fenced since.
	Head heads.Head
	// Spooled says that the cut has gone to the spool.
	Spooled bool
	Stats   snapshot.Stats
	Pause   time.Duration
	Err     error

	// commits says that the job of a spooled cut goes on in the commit lane.
	commits bool
}

// A Moment is a point in an instance's life, as fine as its cuts can tell.
type Moment uint64

// A Cut is what the commit of a cut needs to know of it, after its pages have left the actor.
type Cut struct {
	// Moment is the first moment that the cut does not hold.
	Moment    Moment
	At        time.Time
	Pause     time.Duration
	HostFiles []fileref.HostFile

	// untried says that its restore could not be tried.
	untried bool
}

var (
	// ErrCalledOff ends a job that its submitter has given up.
	ErrCalledOff = errors.New("the handover was called off")

	// errCommitWaits fails a cut that can no longer be spooled, while the commit of an earlier one is under way.
	errCommitWaits = errors.New("the last commit still waits for the store")
)

// IsLost reports whether err says that the store has lost pages which a cut builds on. The next cut holds those pages again.
func IsLost(err error) bool {
	_, lost := errors.AsType[*snapshot.LostError](err)
	return lost
}
