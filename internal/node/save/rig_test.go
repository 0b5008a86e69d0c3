package save

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
)

// A rig drives a machine by hand, and stands in for its scheduler and its instance.
type rig struct {
	*Machine
	t   *testing.T
	now time.Time
	// results has those of the next steps of each kind. Other steps succeed.
	results map[StepKind][]Result
	// background has the steps that wait for [rig.finish], and last the newest step of each kind.
	background, last map[StepKind]*Step
	generation       uint64

	// spooled counts the cuts in the spool, taken those that the last upload took, and stored those that are committed.
	spooled, taken, stored int
	// size is that of each cut, and slow has swaps wait for [rig.finish].
	size                       uint64
	slow                       bool
	noSpool, hurried, wasteful bool
	// told has the scheduler's calls that begin or end something.
	told []string
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Unix(1000, 0), results: map[StepKind][]Result{}, background: map[StepKind]*Step{}, last: map[StepKind]*Step{}}
	r.Machine = New(Config{Scheduler: func() Scheduler { return rigScheduler{r} }, Instance: rigInstance{r}, Batches: true})
	return r
}

// expect takes all the steps that the machine has, which must be of these kinds.
func (r *rig) expect(kinds string) {
	r.t.Helper()
	var taken []string
	for s, _ := r.Next(r.now); s != nil; s, _ = r.Next(r.now) {
		taken, r.last[s.Kind] = append(taken, string(s.Kind)), s
		if s.Kind == Upload {
			r.taken = r.spooled
		}
		if s.Background && (s.Kind != Swap || r.slow) {
			r.background[s.Kind] = s
		} else {
			r.Done(r.now, s, r.carryOut(s))
		}
	}
	if !slices.Equal(taken, strings.Fields(kinds)) {
		r.t.Fatalf("the steps were %q, want %q", taken, kinds)
	}
}

func (r *rig) finish(kind StepKind) {
	r.Done(r.now, r.background[kind], r.carryOut(r.background[kind]))
}

func (r *rig) carryOut(s *Step) (result Result) {
	if planned := r.results[s.Kind]; len(planned) > 0 {
		r.results[s.Kind] = planned[1:]
		return planned[0]
	}
	switch s.Kind {
	case Capture:
		result.Cut.At, result.Size = r.now, r.size
	case Spool:
		r.spooled++
		if s.Upload != nil {
			r.taken = r.spooled
		}
	case Upload:
		result.Upload = &snapshot.Upload{Generation: r.generation + 1}
	case Book:
		r.generation, r.stored = s.Upload.Generation, r.taken
	case Settle:
		result.Err = s.Err
	}
	return result
}

// request asks for a checkpoint, and has the scheduler grant it. The result fills with its answers.
func (r *rig) request(label string) *[]Outcome {
	answers := new([]Outcome)
	r.Ask(&Request{Label: label, Then: func(o Outcome) { *answers = append(*answers, o) }})
	r.Granted(sched.Job{})
	return answers
}

func (r *rig) spoolOne() {
	r.t.Helper()
	r.Granted(sched.Job{Provisional: true})
	r.expect("examine capture spool settle")
}

// beginCommit leaves the machine Uploading a provisional cut.
func (r *rig) beginCommit() {
	r.t.Helper()
	r.spoolOne()
	r.Granted(sched.Job{Kind: sched.Commit})
	r.expect("upload")
}

type rigInstance struct{ *rig }

func (r rigInstance) Backlog() (snapshot.Stats, bool) { return snapshot.Stats{}, r.spooled > r.stored }
func (r rigInstance) MaySpool() bool                  { return !r.noSpool }
func (r rigInstance) Hurried() bool                   { return r.hurried }
func (rigInstance) Charged() int64                    { return 0 }
func (rigInstance) Used() time.Duration               { return 0 }
func (rigInstance) Deserted() bool                    { return true }
func (r rigInstance) Wasteful() bool                  { return r.wasteful }
func (rigInstance) CheckLabel(string) error           { return nil }
func (rigInstance) SpoolEvicted()                     {}

type rigScheduler struct{ *rig }

func (r rigScheduler) tell(call string) { r.told = append(r.told, call) }

func (r rigScheduler) Begin(uint64) bool       { r.tell("begin"); return true }
func (r rigScheduler) Ask()                    { r.tell("ask") }
func (r rigScheduler) Hurry()                  { r.tell("hurry") }
func (r rigScheduler) End(sched.Outcome)       { r.tell("end") }
func (r rigScheduler) Committed(sched.Outcome) { r.tell("committed") }
func (rigScheduler) Followed(bool)             {}
func (r rigScheduler) Want(sched.Kind)         { r.tell("want") }
