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
	// Routine is a checkpoint that nobody waits for.
	Routine Purpose = iota
	// Requested is a checkpoint that answers requests.
	Requested
	// Round is a checkpoint of a departure, after which the actor runs on.
	Round
	// Last is the checkpoint that ends a departure. The actor stays stopped, and the commit waits for [Machine.HandOver].
	Last
	// Flush takes no cut. It ends once no promotion is under way, so that an exit can commit the actor's files.
	Flush
)

// A Route is the way that a job's cut takes. A cut that cannot be spooled goes to the store, whatever its route.
type Route int

const (
	// ToStore commits the cut at once.
	ToStore Route = iota
	// ToFollower spools the cut.
	ToFollower
	// ViaSpool spools the cut and promotes it at once, so that further cuts reach the follower while gigabytes are stored.
	ViaSpool
)

// A Job is one checkpoint. Its submitter sets the exported fields, except Route.
type Job struct {
	Purpose Purpose
	Route   Route
	// Label, if not empty, keeps the generation.
	Label string
	// CopyToFollower has the follower sent the packs while they are stored.
	CopyToFollower bool
	// Caller is for the driver.
	Caller any
	// Held hears the generation that a Last cut would be, once that cut is uploaded.
	Held func(heads.Kept)
	// Then, if not nil, hears the outcome. Neither function may wait.
	Then func(Outcome)

	// cuts counts the captures. evicts says that a lasting failure moves the actor's stage to disk.
	cuts   int
	evicts bool
}

func (j *Job) tell(o Outcome) {
	if j.Then != nil {
		j.Then(o)
	}
}

// An Outcome is how a job or a promotion has ended.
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
	// Inherited says that an earlier worker has captured the cut, which therefore has no moment.
	Inherited bool
}

var (
	// ErrCalledOff ends a job that its submitter has given up.
	ErrCalledOff = errors.New("the handover was called off")
	// ErrNotAhead ends a job of [Machine.Stream] that has saved nothing. The same job can go straight to the store.
	ErrNotAhead = errors.New("the instance cannot run ahead of the store")

	// errCommitWaits fails a cut that can no longer be spooled, while the swap of an earlier one is under way.
	errCommitWaits = errors.New("the last commit still waits for the store")
)

// IsLost reports whether err says that the store has lost pages which a cut builds on. The next cut holds those pages again.
func IsLost(err error) bool {
	_, lost := errors.AsType[*snapshot.LostError](err)
	return lost
}
