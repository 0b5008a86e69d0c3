package save

import (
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
	// Upload, if not nil, is being committed meanwhile, so the follower needs the cut on both bases.
	Spool StepKind = "spool"
	// Upload makes everything durable that the cut refers to.
	Upload StepKind = "upload"
	// Settle ends the cut. Unless Err is nil, its changes stay dirty for the next one. Settle returns the error that the job ends with.
	Settle StepKind = "settle"
)

// Steps on a commit. Job is nil for that of a promotion.
const (
	// Promote uploads the newest provisional cut. Job, if not nil, waits for its commit.
	Promote StepKind = "promote"
	// OfferEarly gives the follower the newest cut as it will be after the commit of Upload.
	OfferEarly StepKind = "offer early"
	// Swap makes Upload the actor's newest generation. It waits out an outage of the store. Book must follow.
	Swap StepKind = "swap"
	// Book returns the result of the Swap. Only then may anyone count on Cut.
	Book StepKind = "book"
	// Respool sends the follower the newest provisional Cut again, on the base that has just been committed.
	Respool StepKind = "respool"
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

	// An Examine finds Ticking only if MayWait is set, and TooLarge only if Limit is not 0.
	MayWait bool
	Limit   uint64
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
	// Unchanged says that the last commit still holds all of the actor.
	Unchanged
	// Ticking says that the actor has done nothing that is worth a cut before its interval ends.
	Ticking
	// TooLarge says that a cut would store the step's Limit or more.
	TooLarge
)

// A Result is the end of a step.
type Result struct {
	Finding Finding
	// Cut is what a Capture has taken, and Mistrial why its restore could not be tried, or nil.
	Cut      Cut
	Mistrial error
	// Upload is what an Upload or a Promote has stored, and Kept the generation that the former would be.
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
