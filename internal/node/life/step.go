package life

import (
	"errors"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A StepKind is one thing that a worker can do.
type StepKind string

// Steps on the store. Each gives up after some seconds, and may then still land.
const (
	// Read returns the head and, if it TakesOver, the provisional cut that the worker has for it.
	// With the Cut of a move, it may return the head that the last Warm has seen, if Cut is the next generation of that one in Epoch.
	Read StepKind = "read"
	// Claim swaps exactly Head for one that names Owner, which may be nobody, and returns that. If it is Unheard, it is heads.Table.ClaimUnheard.
	Claim StepKind = "claim"
	// Accept swaps a head that says that Owner has not run Epoch for one that says that it may have, and returns that.
	// If it has a Tag, that head is Head.
	Accept StepKind = "accept"
	// Reclaim swaps a head that names this worker in Epoch over to the lease of Owner, and returns it.
	Reclaim StepKind = "reclaim"
	// Upload stores the live pages of Cut for Head, which has been claimed. It returns that cut with the manifest that the store has.
	Upload StepKind = "upload"
	// Adopt commits Cut for Owner in Epoch, and Forgo rules that out. Each returns the head as whichever came first has left it.
	// If that is the Forgo, the worker forgets the cut.
	Adopt StepKind = "adopt"
	Forgo StepKind = "forgo"
)

// Steps on the instance.
const (
	// Rebuild makes the instance of Plan, frozen and cut off. It leaves nothing if it fails.
	Rebuild StepKind = "rebuild"
	// Thaw lets it run under the lease that Head names, and undoes all of a handover short of its Commit.
	// If it is Unheard, the instance began from Cut, and nothing of it reaches anyone until a Hear with the Head that has that cut.
	Thaw StepKind = "thaw"
	Hear StepKind = "hear"
	// Open readies it to commit to Head, and begins its routine checkpoints.
	Open StepKind = "open"
	// Round saves it while it runs, and returns the Bytes that it has carried. After one that is Slowed it stays slow.
	Round StepKind = "round"
	// Depart waits until a Cut can begin at once, and returns the Bytes that this would carry. No other cut is taken until a Round or a Thaw.
	Depart StepKind = "depart"
	// Cut follows a Depart. It stops the instance, uploads all that it has done, and returns the generation that this would be.
	Cut StepKind = "cut"
	// Fence keeps it from running even if the worker dies, and fails if it has run since a Cut, or if the store has lost any of that.
	Fence StepKind = "fence"
	// Commit commits the Cut and gives the head to Owner, or suspends the actor. It waits out an outage of the store.
	Commit StepKind = "commit"
	// Exit commits its files, its output and Code. It too waits for the store.
	Exit StepKind = "exit"
	// Terminate is Exit for a program that still lives. After a snapshot.ErrVoid the instance may run on.
	Terminate StepKind = "terminate"
	// End removes whatever there is of it, for Cause.
	End StepKind = "end"
)

// Steps on the worker at Address, which a move is for.
const (
	// Warm has it fetch the newest generation. One for a Turn only waits until it has nothing else to do that would lengthen a blackout.
	Warm StepKind = "warm"
	// Send gives it Order, and returns the error of its reply.
	Send StepKind = "send"
)

// A Step is one thing to do for the actor ID. Its kind says which fields are set.
type Step struct {
	Kind  StepKind
	ID    string
	Epoch uint64
	Head  heads.Head
	Owner heads.Owner
	Plan  Plan
	Cut   heads.Provisional
	// Tag is what a Read has returned with Head, or empty.
	Tag string
	// TakesOver says that a Read is for a Start or a standby.
	TakesOver bool
	// Unheard marks the Claim and the Thaw of an adoption.
	Unheard bool
	// IfIdle makes a Cut fail if the actor is busy.
	Slowed, IfIdle, Turn bool
	// Unasked is that of a Cut's order.
	Unasked bool
	// Flush makes a Fence first wait until the connections that the program has closed are sent to their ends.
	Flush bool
	// Unrun says that the owner from which a Claim takes the head never ran its epoch.
	Unrun bool
	// Accepts says that the owner whom a Commit names takes an Accept step before it runs the actor.
	Accepts bool
	Code    int
	Cause   error
	Address string
	Order   *Order
	// It begins after Delay. Limit, if not zero, is the time after which it fails.
	Delay, Limit time.Duration

	then func(Result)
	// optional says that a change of lease, or the program's exit, cancels it.
	optional bool
}

// A Result is the end of a step.
type Result struct {
	Head heads.Head
	Cut  heads.Kept
	// Tag is the store's for the Head of a Read that TakesOver.
	Tag string
	// Provisional is zero unless a Read has found one, or an Upload has stored it.
	Provisional heads.Provisional
	// Bytes is an estimate of what a cut stores.
	Bytes uint64
	// Rehearsal says that a Rebuild has worked, but that its copy must not run: an older one on the
	// same kernel holds something that it needs. It is never so for a plan that is Final.
	Rehearsal bool
	// Ahead says that a follower may have a cut, which the store lacks, of the instance that an End has removed.
	Ahead bool
	// Accepts says that the release of the worker which a Send has reached knows the Accept step.
	Accepts bool
	// Unrun says that a Thaw has failed because the actor's program cannot be run.
	Unrun bool
	Err   error
}

// An Occasion is why an instance is made.
type Occasion int

// The occasions.
const (
	Recovery Occasion = iota // its last instance was lost, or it is new
	Move                     // its last owner hands it over
	Resume                   // it was suspended, or is a fork
	Browse                   // its files are wanted, and the instance is no part of its life
)

// A Plan says what an instance is made of.
type Plan struct {
	// Head is the actor's head as last seen. It may have yet to reach Epoch and From.
	Head  heads.Head
	Epoch uint64
	// From is zero for an actor that starts anew.
	From heads.Kept
	Why  Occasion
	// Due says that a Resume is from a head that only waited for a worker.
	Due bool
	// Final says that the head names the instance already.
	Final bool
	// Uncommitted says that From is a provisional cut, whose manifest and newest packs only this worker has.
	Uncommitted bool
}

// is reports whether the plan makes exactly the instance that h names.
func (p Plan) is(epoch uint64, from heads.Kept) bool {
	return p.Epoch == epoch && p.From.Generation == from.Generation && p.From.Manifest == from.Manifest
}

// The causes of an instance's end, besides [*ExitError], [heads.ErrFenced] and its own failures.
var (
	ErrHandedOver = errors.New("the actor was handed over")
	ErrSuspended  = fmt.Errorf("%w to nobody", ErrHandedOver)
	ErrKilled     = errors.New("the instance was ended")
	// ErrForcedOut ends a running instance that could not be saved in time. Its End first keeps its files, if that is quick.
	ErrForcedOut = fmt.Errorf("%w unsaved", ErrKilled)
	// ErrUnused ends a frozen copy that was never given the head.
	ErrUnused = errors.New("the copy was not needed")
)

// An ExitError says that an actor's program ended by itself, and that its head says so.
type ExitError struct{ Code int }

func (e *ExitError) Error() string { return fmt.Sprintf("exited with code %d", e.Code) }

// TerminatedCode is the exit code after a Terminate: that of a program which SIGKILL has ended.
const TerminatedCode = 128 + 9

// A CaptureError is the failure of a Round or a Cut to capture the actor, before the store had any part in it.
type CaptureError struct{ Err error }

func (e *CaptureError) Error() string { return e.Err.Error() }

func (e *CaptureError) Unwrap() error { return e.Err }
