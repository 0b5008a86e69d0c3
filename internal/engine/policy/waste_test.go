package policy

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

func TestFailedCutsStopAnActorForAtMostAFiftiethOfItsTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w waste
		var stopped time.Duration
		longest := rapid.Int64Range(int64(10*time.Millisecond), int64(lastLimit)).Draw(t, "longest")
		began := time.Unix(1e9, 0)
		for now := began; now.Add(w.wait(now)).Sub(began) < 10*time.Minute; {
			pause := time.Duration(rapid.Int64Range(longest/2, longest).Draw(t, "pause"))
			now, stopped = now.Add(w.wait(now)+pause), stopped+pause
			w.note(now, pause, obstacle.Busy)
			most := now.Sub(began)/wasteShare + wasteAtOnce + pause
			if time.Duration(longest) > checkpointTime/wasteShare {
				most += 4 * time.Duration(longest) // The first waits are cut short.
			}
			if stopped > most {
				t.Fatalf("stopped for %v of %v", stopped, now.Sub(began))
			}
		}
		if stopped > 10*time.Minute/50 {
			t.Fatalf("stopped for %v in ten minutes", stopped)
		}
		if w.note(began, 0, nil); w.wait(began) != 0 {
			t.Fatal("a cut must wait after one that succeeded")
		}
	})
}

func TestAttemptsThatAdaptToASlowHostDelayNoOther(t *testing.T) {
	var p Policy
	now := time.Unix(1e9, 0)
	for _, kind := range []obstacle.Kind{obstacle.SlowFlush, obstacle.Woken, obstacle.SlowFlush, obstacle.Exposed} {
		p.Begin(Request{Routine: true}).learn(now, Outcome{Err: kind, Paused: wasteAtOnce, Flush: &Flush{Late: kind == obstacle.SlowFlush}})
		if p.waste.wait(now) != 0 {
			t.Fatalf("the next attempt waits for %v after %q", p.waste.wait(now), kind)
		}
	}
}

func TestLongFailedPausesPutOffNoRoutineCutForLongerThanTheyWarrant(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 10 * time.Second} {
		for _, err := range []error{obstacle.SlowStop, obstacle.Busy} {
			var w waste
			now := time.Unix(1e9, 0)
			if w.note(now, pause, err); w.wait(now) > max(checkpointTime, 2*pause) {
				t.Errorf("the attempt after one of %v is in %v", pause, w.wait(now))
			}
		}
	}
}

func TestAThreadThatWasLongLateIsSoonFoundToBeBack(t *testing.T) {
	var w waste
	now := time.Unix(1e9, 0)
	for range 10 {
		now = now.Add(w.wait(now) + lastLimit)
		w.note(now, lastLimit, obstacle.SlowStop)
	}
	for last := now; w.wait(now) > checkpointTime; now = now.Add(time.Second) {
		due := now.Sub(last) >= checkpointTime
		if w.probes(now) != due {
			t.Fatalf("%v after the last attempt, a probe is due: %v", now.Sub(last), due)
		}
		if due {
			last = now
		}
	}
}

func TestADiskThatLongFailedToFlushIsSoonFoundToBeBack(t *testing.T) {
	var p Policy
	var stopped time.Duration
	now := time.Unix(1e9, 0)
	back := now.Add(time.Hour)
	for plan := (Plan{}); plan.Action != Finish || plan.Err != nil; now = now.Add(time.Second) {
		c := p.Begin(Request{Routine: true})
		for plan = c.Next(now, Outcome{}); plan.Action != Finish; {
			o := Outcome{Err: plan.Err}
			if plan.Action == Attempt && now.Before(back) {
				o = Outcome{Err: obstacle.SlowFlush, Paused: plan.FlushLimit, Flush: &Flush{Late: true}}
			}
			now, stopped = now.Add(plan.Delay+o.Paused), stopped+o.Paused
			plan = c.Next(now, o)
		}
	}
	if now.Sub(back) > 3*checkpointTime || stopped > time.Hour/40 {
		t.Errorf("it was stopped for %v, and saved %v after the disk's return", stopped, now.Sub(back))
	}
}
