package policy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

// TestTraces runs each story in testdata on one actor. Run it with -rewrite to record what has changed.
//
//	begin [routine] [hold] [may-be-long] [one-burst] [after=DURATION] [quiet]
//	attempt [err=KIND] [threads=(N,...)] [paused=DURATION] [took=DURATION] [flush=DURATION] [times=N] [until-finished] [quiet]
//	call-off
//
// Each command goes on to the next attempt or the end, and waits take their least time. An attempt takes
// as long as its pause, and the pause of a slow stop is its limit. A flush is late if it would take longer than its limit.
// With quiet, only the last lines are shown. After call-off, the caller's context has ended.
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, (&trace{now: epoch}).run)
	})
}

var epoch = time.Unix(1e9, 0)

var errorsByName = map[string]error{
	"busy": obstacle.Busy, "slow-stop": obstacle.SlowStop, "woken": obstacle.Woken, "exposed": obstacle.Exposed,
	"in-vdso": obstacle.InVDSO, "backlog": obstacle.Backlog, "long-pause": obstacle.LongPause, "growing-pause": obstacle.GrowingPause,
	"searched": obstacle.Searched, "slow-flush": obstacle.SlowFlush, "unsupported": errors.ErrUnsupported,
}

type trace struct {
	policy     Policy
	checkpoint *Checkpoint
	plan       Plan
	now        time.Time
	calledOff  bool
	lines      []string
}

func (tr *trace) run(t *testing.T, d *datadriven.TestData) string {
	tr.lines = nil
	switch d.Cmd {
	case "begin":
		var after time.Duration
		d.MaybeScanArgs(t, "after", &after)
		tr.now, tr.calledOff = tr.now.Add(after), false
		tr.checkpoint = tr.policy.Begin(Request{Hold: d.HasArg("hold"), Routine: d.HasArg("routine"), MayBeLong: d.HasArg("may-be-long"), OneBurst: d.HasArg("one-burst"),
			BoundToVDSO: d.HasArg("bound-to-vdso")})
		tr.advance(Outcome{})
	case "attempt":
		times := 1
		d.MaybeScanArgs(t, "times", &times)
		for n := 0; n < times || d.HasArg("until-finished") && tr.plan.Action == Attempt; n++ {
			if tr.plan.Action != Attempt || n > 1000 {
				d.Fatalf(t, "attempt %d was not due:\n%s", n+1, strings.Join(tr.lines, "\n"))
			}
			tr.attempt(t, d)
		}
	case "call-off":
		tr.calledOff = true
	default:
		d.Fatalf(t, "unknown command")
	}
	if d.HasArg("quiet") {
		tr.lines = tr.lines[max(len(tr.lines)-2, 0):]
	}
	return strings.Join(tr.lines, "\n")
}

func errorIn(t *testing.T, d *datadriven.TestData) error {
	var name string
	var numbers []int
	if d.MaybeScanArgs(t, "err", &name) && errorsByName[name] == nil {
		d.Fatalf(t, "unknown error %q", name)
	}
	d.MaybeScanArgs(t, "threads", &numbers)
	kind, ok := errors.AsType[obstacle.Kind](errorsByName[name])
	if !ok {
		return errorsByName[name]
	}
	var threads []pidns.HostPID
	for _, n := range numbers {
		threads = append(threads, pidns.HostPID(n))
	}
	return kind.By(threads...)
}

func (tr *trace) attempt(t *testing.T, d *datadriven.TestData) {
	o, stop := Outcome{Err: errorIn(t, d), Paused: 5 * time.Millisecond, WantedShield: d.HasArg("shield")}, tr.checkpoint.PlanStop()
	if tr.checkpoint.NoteStop(stop, o.Err); errors.Is(o.Err, obstacle.SlowStop) {
		o.Paused = stop.Limit
	}
	var flush time.Duration
	if d.MaybeScanArgs(t, "flush", &flush) {
		o.Flush = &Flush{Took: min(flush, tr.plan.FlushLimit), Late: flush > tr.plan.FlushLimit}
		if o.Paused = o.Flush.Took; o.Flush.Late {
			o.Err = obstacle.SlowFlush
		}
	}
	d.MaybeScanArgs(t, "paused", &o.Paused)
	took := o.Paused
	if len(stop.Late) > 0 && errors.Is(o.Err, obstacle.SlowStop) {
		took = stop.LateLimit
	}
	d.MaybeScanArgs(t, "took", &took)
	tr.now = tr.now.Add(took)
	tr.advance(o)
}

// advance runs the plans that need no script.
func (tr *trace) advance(o Outcome) {
	for line, refused := "", 0; ; {
		o.CalledOff = tr.calledOff
		tr.plan = tr.checkpoint.Next(tr.now, o)
		switch o = (Outcome{Err: tr.plan.Err}); tr.plan.Action {
		case BeginBurst:
			if line += "new burst, "; tr.plan.MayBeLong {
				line += "may be long, "
			}
			continue
		case Wait:
			if tr.calledOff {
				o.Err = context.Canceled
			} else {
				line += fmt.Sprintf("wait %v, ", tr.plan.Delay.Round(time.Millisecond))
				tr.now = tr.now.Add(tr.plan.Delay)
			}
			continue
		case EndBurst:
			if strings.Contains(line, "new burst") { // It has made no attempt.
				refused++
				line = fmt.Sprintf("refuse %d times, ", refused)
			}
			continue
		case Attempt:
			line += "attempt: " + tr.describeAttempt()
		case Finish:
			if tr.plan.Err != nil {
				line += "fail: " + tr.plan.Err.Error()
			} else {
				line += "captured"
			}
		}
		tr.lines = append(tr.lines, fmt.Sprintf("%.2fs %s", tr.now.Sub(epoch).Seconds(), line))
		return
	}
}

// describeAttempt leaves out what is as usual.
func (tr *trace) describeAttempt() string {
	s := tr.checkpoint.PlanStop()
	parts := []string{fmt.Sprint("stop in ", s.Limit)}
	add := func(shown bool, format string, args ...any) {
		if shown {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(len(s.Late) > 0, "%v first for %v", s.Late, s.LateLimit)
	add(!tr.checkpoint.MayRush(), "no rush")
	add(len(s.Servers) > 0, "%v last by %v", s.Servers, s.Grace)
	add(s.Sleepers == StopAll, "all sleepers")
	add(s.Sleepers == LeaveUntimed, "timed sleepers")
	add(s.Sleepers == LeaveSheltered, "exposed sleepers")
	add(s.AvoidsVDSO, "not in the vDSO")
	add(s.Nudging != nudging, "nudge for %v", s.Nudging)
	add(s.Braking, "brake")
	add(s.Lead != 0, "%d leads by %v", s.Lead, s.Leading)
	add(tr.plan.FlushLimit != usualFlush, "flush in %v", tr.plan.FlushLimit.Round(time.Millisecond))
	return strings.Join(parts, ", ")
}
