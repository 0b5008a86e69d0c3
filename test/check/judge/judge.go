// Package judge holds a history against Stet's promises. It does no I/O, and
// uses none of the code that it judges. docs/promises.md states the rules.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"reflect"
	"runtime"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// A Promise is one of the ten, that of the store beneath them, or that of a feature.
type Promise int

// The promises.
const (
	Durable Promise = iota + 1
	Whole
	OneCommitter
	ShortPauses
	Back
	Fenced
	Lossless
	Unharmed
	Restorable
	Isolated
	Linearizable
	Answered
	SelfSaved
	Sleeps
	Once
	Branches
	Delivered
	Output
	Private
	Fresh
	Connected
	Logged
	Shown
	Listed
	// Promises is one more than the last.
	Promises
)

func (p Promise) String() string {
	return [...]string{
		"", "1 nothing acknowledged is lost", "2 no torn cut", "3 one committer", "4 short pauses", "5 back in time",
		"6 old instances are silent", "7 drains lose nothing", "8 no needless stop",
		"9 what is saved restores", "10 neighbours do no harm", "the store is linearizable",
		"durable replies stand", "checkpoints from inside stand", "sleep loses nothing", "calls take effect once",
		"forks and rollbacks are exact", "requests arrive once", "commands' output is whole", "tenants stay apart",
		"a checkpoint's age is true", "connections survive", "logs are whole", "inspect shows each loss", "listings are whole",
	}[p]
}

// Limits are the rules that depend on a machine's speed. A zero turns one off.
type Limits struct {
	// Pause bounds the 99th percentile of pauses outside faults.
	Pause time.Duration
	// Recovery bounds an actor's silence while the cluster is able to run it.
	Recovery time.Duration
	// Stop bounds how long an actor stands still in an outage that must not stop it.
	Stop time.Duration
	// Lag bounds the age of a bursty actor's newest cut, on its follower or in the store.
	Lag time.Duration
}

// Promised are the limits that Stet promises.
var Promised = Limits{Pause: 100 * time.Millisecond, Recovery: time.Minute, Stop: time.Second, Lag: 15 * time.Second}

// A Violation is one broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	Text    string
	// Rule is its key in [Verdict.Cases].
	Rule string
}

// A Verdict is the judgment of a history.
type Verdict struct {
	Violations []Violation
	// Checked counts the cases that each promise was held against. With none, it was not tested.
	Checked map[Promise]int
	// Cases counts them by the name of the rule, or by the kind of errand.
	Cases map[string]int
	// Failovers counts the instances that a fault ended, and Handovers those that a call did.
	Failovers, Handovers int
	// Pauses are what actors saw, OwnPauses what workers reported, Stops the longest of each actor
	// in each outage, and Recoveries the silences around failovers. All are sorted.
	Pauses, OwnPauses, Stops, Recoveries []time.Duration
}

// Broken reports whether the promise has a violation.
func (v *Verdict) Broken(p Promise) bool {
	return slices.ContainsFunc(v.Violations, func(x Violation) bool { return x.Promise == p })
}

// Quantile returns the qth quantile of a sorted list, or 0 if it is empty.
func Quantile(sorted []time.Duration, q float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(int(q*float64(len(sorted))), len(sorted)-1)]
}

type trial struct {
	*Verdict
	h      *history.History
	limits Limits
	storms []storm
	// allFaults has the harmless ones too.
	allFaults []history.Fault
	// skewed says that some wall clock was put wrong.
	skewed bool
}

// A subject is one actor on trial.
type subject struct {
	*trial
	*history.Actor
	name string
	// lives are the instances that answered, in the order of their epochs.
	lives []life
	// calls are the handovers, with the repetitions that could take effect again.
	calls []history.Handover
	// commits leaves out the generations that only repeat an older one, and rewinds are the epochs that rollbacks began.
	commits []history.Commit
	rewinds []uint64
}

// A life is an instance with its first and last reply.
type life struct {
	history.Instance
	first, last history.Reply
}

// Judge returns the verdict on a history.
func Judge(h *history.History, limits Limits) *Verdict {
	skewed := slices.ContainsFunc(h.Faults, func(f history.Fault) bool { return f.Kind == history.Clock })
	all := h.Faults
	h = withoutHarmless(h)
	t := &trial{Verdict: &Verdict{Checked: map[Promise]int{}, Cases: map[string]int{}}, h: h, limits: limits, storms: stormsOf(h), allFaults: all, skewed: skewed}
	for _, name := range slices.Sorted(maps.Keys(h.Actors)) {
		s := &subject{trial: t, Actor: h.Actors[name], name: name, lives: livesOf(h.Actors[name])}
		t.apply(
			s.repeatsDoNothing, s.rollbacksAreExact, // These two fill in what the others use.
			s.forksAreExact, s.repliesStand, s.claimsHold, s.requestsWake, s.requestsArriveOnce, s.outputIsWhole,
			s.acksHold, s.restoresAreLatest, s.savedWorkSurvives, s.cutsAreWhole, s.headsRise, s.oneCommitter, s.oneInstance,
			s.measurePauses, s.comesBack, s.reportsItsOrigin, s.oldOnesAreSilent, s.endsHaveCauses, s.drainsFinish, s.outlastsOutages,
			s.successLosesNothing, s.lossesHaveCauses, s.movesSucceed, s.ageIsTrue, s.streamsSurvive,
			s.savedWhenShort, s.labelsStay, s.logIsWhole, s.lossesShow, s.blanksHaveCauses, s.lossesAreDated,
			s.noneIsHeardEarly, s.firstSendsWait, s.confirmedWorkSurvives, s.followersCutsStand, s.cutsGoOn,
		)
	}
	for _, list := range [][]time.Duration{t.Pauses, t.OwnPauses, t.Stops, t.Recoveries} {
		slices.Sort(list)
	}
	t.apply(t.nothingIsStuck, t.imagesStay, t.pausesAreShort, t.tenantsStayApart, t.storeIsLinearizable, t.listingsAreWhole)
	t.errandsGoRight()
	slices.SortStableFunc(t.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return t.Verdict
}

// apply runs rules, which are methods, each under its own name.
func (t *trial) apply(rules ...func()) {
	for _, rule := range rules {
		method := runtime.FuncForPC(reflect.ValueOf(rule).Pointer()).Name()
		t.under(strings.TrimSuffix(path.Ext(method)[1:], "-fm"), rule)
	}
}

// under books the cases and violations of a rule to a name.
func (t *trial) under(name string, rule func()) {
	total := func() (n int) {
		for _, cases := range t.Checked {
			n += cases
		}
		return n
	}
	cases, violations := total(), len(t.Violations)
	rule()
	t.Cases[name] += total() - cases
	for i := violations; i < len(t.Violations); i++ {
		t.Violations[i].Rule = name
	}
}

func (t *trial) nothingIsStuck() {
	t.Checked[Back] += len(t.h.Mended)
	for _, text := range t.h.Stuck {
		t.fail(Back, t.h.Ended, "stuck: %s", text)
	}
}

func (t *trial) imagesStay() {
	for _, a := range t.h.Actors {
		if a.Kind == history.Imaged {
			t.Checked[Restorable]++
		}
	}
	for _, call := range t.h.ImageRemovals {
		t.fail(Restorable, call.End, "an image was removed while an actor had it")
	}
}

func livesOf(a *history.Actor) []life {
	lives := map[uint64]life{}
	for _, r := range a.Replies {
		l, known := lives[r.Epoch]
		if !known {
			l = life{Instance: a.Instances[r.Epoch], first: r}
		}
		l.last = r
		lives[r.Epoch] = l
	}
	return slices.SortedFunc(maps.Values(lives), func(a, b life) int { return cmp.Compare(a.Epoch, b.Epoch) })
}

func (t *trial) fail(p Promise, at time.Duration, format string, args ...any) {
	t.Violations = append(t.Violations, Violation{Promise: p, At: at, Text: fmt.Sprintf(format, args...)})
}

// require counts one case of a promise, and notes a violation unless it holds.
func (s *subject) require(holds bool, p Promise, at time.Duration, format string, args ...any) bool {
	if s.Checked[p]++; !holds {
		s.fail(p, at, s.name+": "+format, args...)
	}
	return holds
}

type spanned interface{ Times() history.Span }

// endedBefore returns the calls that had returned at t.
func endedBefore[T spanned](calls []T, t time.Duration) []T {
	return calls[:sort.Search(len(calls), func(i int) bool { return calls[i].Times().End >= t })]
}

// firstAfter returns the first call to return among those that began after t.
func firstAfter[T spanned](calls []T, t time.Duration) (call T, found bool) {
	for _, c := range calls[len(endedBefore(calls, t)):] {
		if c.Times().Start > t {
			return c, true
		}
	}
	return call, false
}

// lastBefore returns the last call that had returned at t.
func lastBefore[T spanned](calls []T, t time.Duration) (call T, found bool) {
	if calls = endedBefore(calls, t); len(calls) == 0 {
		return call, false
	}
	return calls[len(calls)-1], true
}
