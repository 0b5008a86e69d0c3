package tracee

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// nudgeTime is how long a thread runs on to leave the vDSO, on a host with a processor to spare.
const nudgeTime = 40 * time.Microsecond

// A nudge is a thread's latest run to leave the vDSO.
type nudge struct {
	began, until time.Time // The second is zero once the thread has been interrupted again.
	length       time.Duration
	from         unix.PtraceRegs
}

// nudge lets a thread that was caught inside the vDSO run on, and reports whether it did.
// Such a call cannot be finished on another kernel, whose data has another layout.
func (t *Thread) nudge() bool {
	t.InVDSO = int64(t.Regs.Orig_rax) < 0 && t.inVDSO(t.Regs.Rip)
	g, now, length := t.tracer.group, time.Now(), nudgeTime
	left := g.options.Nudging - now.Sub(g.Began)
	if !t.InVDSO || t.jobStop != 0 || left <= 0 {
		return false
	}
	if last := t.nudged; last != nil && last.from == t.Regs {
		length = 2 * now.Sub(last.began) // It got a processor only after the interrupt, and will wait about as long again.
	} else if last != nil {
		length = max(last.length*3/4, nudgeTime)
	}
	if g.options.Braking && t.nudged != nil { // One nudge is enough for most programs.
		g.brakes.apply(t)
	}
	t.nudged = &nudge{began: now, until: now.Add(min(length, left)), length: length, from: t.Regs}
	_ = t.ptrace(unix.PTRACE_CONT, 0) // The poll notices one that is gone.
	return true
}

// leadOut stops [Options.Lead] outside the vDSO if it can. On a busy host each nudge waits for a
// processor, and too few fit in a pause. These are in none, as all the other threads run.
func (s *stopper) leadOut(tids []pidns.HostPID) error {
	lead, nudging := s.options.Lead, s.options.Nudging
	if !slices.Contains(tids, lead) || s.roster.endangers(lead) {
		return nil
	}
	s.Began, s.options.Nudging = time.Now(), s.options.Leading
	defer func() { s.Began, s.options.Nudging = time.Time{}, nudging }()
	s.wakings++
	err := s.seize([]pidns.HostPID{lead}, nil, false)
	for err == nil && len(s.inState(running)) > 0 && time.Since(s.Began) < s.options.Leading && s.ctx.Err() == nil {
		err = s.onTracers((*tracer).gather, nil)
	}
	return err
}

// endNudge interrupts a thread whose nudge has lasted long enough.
func (t *Thread) endNudge() error {
	if n := t.nudged; n == nil || n.until.IsZero() || time.Now().Before(n.until) {
		return nil
	}
	t.nudged.until = time.Time{}
	return t.ptrace(unix.PTRACE_INTERRUPT, 0)
}

// inVDSO compares the code around one of the thread's addresses with the vDSO's, which needs no list of mappings.
func (t *Thread) inVDSO(addr uint64) bool {
	var code [32]byte
	at := addr &^ uint64(len(code)-1)
	image, err := VDSO()
	if err != nil || !hostproc.ReadMemory(t.Tid, code[:], at) {
		return false
	}
	for off := int(at % page.Size); off < len(image); off += page.Size {
		if bytes.HasPrefix(image[off:], code[:]) {
			return true
		}
	}
	return false
}
