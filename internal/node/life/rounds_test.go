package life

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAMoveIsSlowedOrStoppedByWhatItsRoundsLeave(t *testing.T) {
	const ms, mb = time.Millisecond, 1 << 20
	for _, c := range []struct {
		name   string
		rounds []round
		want   []sequel
	}{
		{"idle", []round{{50 * ms, 0, mb}}, []sequel{stop}},
		{"idle, on a busy worker", []round{{900 * ms, 0, mb}}, []sequel{stop}},
		{"typical", []round{{900 * ms, 50 * mb, 4 * mb}, {300 * ms, 4 * mb, mb}, {100 * ms, mb, mb}}, []sequel{again, again, stop}},
		{"hot on a quick link", []round{{1100 * ms, 300 * mb, 300 * mb}, {1100 * ms, 300 * mb, 7 * mb}, {100 * ms, 7 * mb, mb}}, []sequel{againSlowed, againSlowed, stop}},
		{"hot on a slow link", []round{{7000 * ms, 900 * mb, 800 * mb}, {6500 * ms, 800 * mb, 90 * mb}, {900 * ms, 90 * mb, 9 * mb}, {400 * ms, 9 * mb, 8 * mb}}, []sequel{againSlowed, againSlowed, againSlowed, stop}},
		{"a burst after a quick round", []round{{50 * ms, mb, 400 * mb}, {3000 * ms, 400 * mb, 5 * mb}, {90 * ms, 5 * mb, mb}}, []sequel{againSlowed, againSlowed, stop}},
		{"a slow store", []round{{2000 * ms, mb, mb}, {2000 * ms, mb, mb}}, []sequel{againSlowed, stop}},
		{"out of time", []round{{time.Minute, 900 * mb, 600 * mb}, {time.Minute, 600 * mb, 500 * mb}}, []sequel{againSlowed, stop}},
	} {
		var got []sequel
		var now time.Duration
		r := rounds{began: now}
		for _, last := range c.rounds {
			now += last.took
			got = append(got, r.next(now, last))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}

// stopping returns a node that has been given o as the Stop of a running actor.
func stopping(o *Order) *Node {
	n := New("w", 1)
	n.SetLease(0, "l", time.Hour)
	l := n.life("a")
	l.state, l.open, l.owner, l.plan.Epoch = Running, true, n.self, 1
	o.Kind, o.ID, o.Epoch = Stop, "a", 1
	n.Submit(0, o)
	return n
}

// stepsUntilCut hands a running actor over, and returns its steps up to the last cut. A round takes so long, and it and a Depart each have the next of those bytes.
func stepsUntilCut(t *testing.T, to heads.Owner, took time.Duration, bytes ...uint64) (kinds []StepKind) {
	n, now := stopping(&Order{To: to}), time.Duration(0)
	for !slices.Contains(kinds, Cut) {
		step, r := n.Ready(now).Steps[0], Result{}
		if step.Kind == Round || step.Kind == Depart {
			if len(bytes) == 0 {
				t.Fatalf("a %s follows %v", step.Kind, kinds)
			}
			r.Bytes, bytes = bytes[0], bytes[1:]
		}
		if step.Kind == Round {
			now += took
		}
		kinds = append(kinds, step.Kind)
		if step.Turn {
			kinds[len(kinds)-1] = "turn"
		}
		n.Done(now, step, r)
	}
	return kinds
}

func TestASuspensionTakesOneRound(t *testing.T) {
	if got := stepsUntilCut(t, heads.Owner{}, time.Second, 400<<20, 100<<20); !slices.Equal(got, []StepKind{Round, Depart, Cut}) {
		t.Errorf("it takes %v", got)
	}
}

func TestABurstAfterTheLastRoundIsNotCarriedByTheLastCut(t *testing.T) {
	got := stepsUntilCut(t, heads.Owner{Node: "v", Lease: "m"}, 50*time.Millisecond, 1<<20, 900<<20, 900<<20, 1<<20, 1<<20)
	if !slices.Equal(got, []StepKind{Warm, Round, Warm, Depart, Round, Warm, Depart, "turn", Depart, Cut}) {
		t.Errorf("it takes %v", got)
	}
}

func TestNorIsABurstThatBeginsWhileTheMoveWaitsForItsTurn(t *testing.T) {
	got := stepsUntilCut(t, heads.Owner{Node: "v", Lease: "m"}, 50*time.Millisecond, 1<<20, 1<<20, 900<<20, 900<<20, 1<<20, 1<<20)
	if !slices.Equal(got, []StepKind{Warm, Round, Warm, Depart, "turn", Depart, Round, Warm, Depart, "turn", Depart, Cut}) {
		t.Errorf("it takes %v", got)
	}
}
