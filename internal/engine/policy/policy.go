// Package policy decides how a checkpoint goes on after each thing that it has tried. It has no I/O, clock or lock:
// the outcome of one plan and the time go in, and the next plan comes out. [engine.Tree.Cut] runs the plans.
//
// A checkpoint is a series of bursts, and a burst a series of attempts. An attempt stops the actor, perhaps
// briefly several times, and captures it. A burst ends once an attempt has got as far as the flush, whose marks
// the caller must then keep or undo, or after two seconds, so that the actor is not slowed for longer.
//
// The traces in testdata tell each story, and docs/thresholds.md has the numbers.
package policy

import "time"

// A Policy is what one actor's checkpoints have learnt. The zero value is for a new actor.
// It has one checkpoint at a time.
type Policy struct {
	slowStops int // Counts the stops that ran past their limit since the last cut.
	searches  int // Likewise for the attempts that had to find watched files.
	late      lateThreads
	sleepers  caution
	waste     waste
	flush     flushLimit
	// failingSince is the start of the first checkpoint that has failed since the last cut, or zero.
	failingSince time.Time
}

// A Request says what a checkpoint is for.
type Request struct {
	// Hold is for a move or a suspension. The actor has to stop anyway, so the limits are long from the start.
	Hold bool
	// Routine says that nobody has asked for it. It waits, or fails, while failed attempts have had their share of the actor's time.
	Routine bool
	// MayBeLong allows a long pause if nothing else helps. A routine checkpoint gets that once they have failed for longUnsaved.
	MayBeLong bool
	// OneBurst is for a caller that cannot undo what an attempt has marked.
	OneBurst bool
	// BoundToVDSO says that a thread inside this kernel's vDSO could go on with no other, so even a routine checkpoint waits for it to leave.
	BoundToVDSO bool
}

// An Action is what a plan tells the caller to do.
type Action int

// The actions.
const (
	// BeginBurst takes what the attempts of a burst share.
	BeginBurst Action = iota + 1
	// Attempt tries to capture the actor. For each of its stops it calls [Checkpoint.PlanStop] and [Checkpoint.NoteStop].
	Attempt
	// Wait lets the actor run.
	Wait
	// EndBurst gives back what BeginBurst took. After an error it also undoes the marks. Its outcome includes that error.
	EndBurst
	// Finish ends the checkpoint. Without an error, the last attempt has the cut.
	Finish
)

// A Plan is the next step of a checkpoint. Each field but the first is for the actions that it names.
type Plan struct {
	Action Action
	// Wait: for at least Delay, and at random for up to Jitter more.
	Delay, Jitter time.Duration
	// BeginBurst: its pauses may be long.
	MayBeLong bool
	// Attempt: its flush is given up after FlushLimit.
	FlushLimit time.Duration
	// EndBurst and Finish: why it has failed, or nil.
	Err error
}

// An Outcome is how a plan has ended.
type Outcome struct {
	// Err is nil for a success. Package obstacle tells whether it may pass.
	Err error
	// CalledOff says that the caller's context has ended.
	CalledOff bool
	// Paused is for how long in all an attempt has stopped the actor.
	Paused time.Duration
	// Flush is nil unless an attempt got that far.
	Flush *Flush
	// WantedShield says that an attempt has met a queue which it can read only while no thread can wake.
	WantedShield bool
}
