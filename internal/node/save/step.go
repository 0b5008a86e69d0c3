package save

import (
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A StepKind is one thing that a driver can do.
type StepKind string

// Steps on the cut of Job.
const (
	// Examine finds out, without stopping the actor, whether a cut is worth taking.
	Examine StepKind = "examine"
	// Capture takes the cut, and tries its restore if its shape is new. Settle must follow, after an error too.
	Capture StepKind = "capture"
	// Spool makes the cut the newest provisional one, and begins to send it to the follower.
	// Upload, if not nil, has that cut already, and its Swap is under way.
	Spool StepKind = "spool"
	// Settle ends the cut. Unless Err is nil, its changes stay dirty for the next one. Settle returns the error that the job ends with.
	Settle StepKind = "settle"
)

// Steps on the commit of Cut. Job is nil for a routine commit of a provisional cut.
const (
	// Upload makes everything durable that the stream's newest cut refers to. It fails once its Deadline, if any, has passed and the instance may spool.
	Upload StepKind = "upload"
	// Swap makes Upload the actor's newest generation. It waits out an outage of the store. Book must follow.
	Swap StepKind = "swap"
	// Book returns the result of the Swap. Only then may anyone count on Cut.
	Book StepKind = "book"
)

// Steps between cuts.
const (
	// Audit checks that the store still has all that the next cut builds on.
	Audit StepKind = "audit"
	// Evict moves the actor's staged pages to disk, so that they do not hold the buffer that its neighbours' cuts need.
	Evict StepKind = "evict"
)

// A Step is one thing to do. Its kind says which fields are set.
type Step struct {
	Kind StepKind
	// Background says that the machine hands out further steps meanwhile. Steps without it take turns.
	Background bool
	Job        *Job
	Cut        Cut
	Upload     *snapshot.Upload
	Label      string
	// Lent says that the cut of a commit's step is captured and not spooled.
	Lent     bool
	Deadline time.Time
	// MayPassUntried says that a Capture should not wait long for the store to try a restore.
	MayPassUntried bool

	// An Examine finds TooLarge only if Limit is not 0.
	Limit uint64
	// Batch lets a Swap wait for other actors' commits, until somebody asks for a checkpoint.
	Batch bool
	// Handover, if not nil, is the owner that a Swap names. Accepts is as in [snapshot.CommitOptions].
	Handover *heads.Owner
	Accepts  bool
	// Again says that the job takes another cut after a Settle.
	Again bool
	Err   error

	then func(Result)
}

// A Finding is what an Examine has found.
type Finding int

const (
	// Changed says that a cut is worth taking.
	Changed Finding = iota
	// Unchanged says that the last cut still holds all of the actor.
	Unchanged
	// TooLarge says that a cut would store the step's Limit or more.
	TooLarge
)

// A Result is the end of a step.
type Result struct {
	Finding Finding
	// Cut is what a Capture has taken, and Mistrial why its restore could not be tried, or nil.
	Cut      Cut
	Mistrial error
	// Size is about the bytes that this cut's own changes would store.
	Size uint64
	// Upload is what an Upload has stored, and Kept the generation that it would be.
	Upload *snapshot.Upload
	Kept   heads.Kept
	// Stats is what a Spool has written.
	Stats snapshot.Stats
	// Head is what a Book has last seen.
	Head heads.Head
	// Whole says that an Audit has missed nothing.
	Whole bool
	Err   error
}
