package tracee

import (
	"fmt"
	"slices"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// CrossCheck returns an error if /proc or kcmp contradicts what was read from the kernel's
// memory, and stops the sleepers. It is for tests.
func (g *Group) CrossCheck() error {
	g.untouched = false
	err := g.onTracers(func(tr *tracer) error {
		for _, t := range tr.members() {
			if t.sketch == nil || t.state == vforking {
				continue
			}
			got := t.Status
			want, err := hostproc.ReadStatus(t.Tid)
			if err != nil {
				return err
			}
			// Timers run on, calls count as switches, and a twin is one more child.
			want.State, want.TracerPid, want.Caught, want.Ignored, want.VoluntarySwitches = got.State, got.TracerPid, 0, 0, got.VoluntarySwitches
			want.Pending, want.SharedPending = want.Pending&got.Pending, want.SharedPending&got.SharedPending
			if t.state != asleep {
				want.Blocked = got.Blocked
			}
			if t.Tid == g.root { // Its parent is no member. The sandbox's builder is that until its exit ends, which nobody waits for.
				want.PPid = got.PPid
			}
			children, _ := hostproc.Children(t.Tid)
			if got != want || t.Tid != g.root && len(children) != len(t.Children) {
				return fmt.Errorf("cross-check: a status is %+v with children %v, and by /proc %+v with %v", got, t.Children, want, children)
			}
			for r := hostproc.AddressSpace; r <= hostproc.Handlers; r++ {
				if first := t.Process.Threads[0]; t.Shares(r, first) != (hostproc.Compare(r, t.Tid, first.Tid) == 0) {
					return fmt.Errorf("cross-check: pid %d shares otherwise by kcmp", t.NSTid)
				}
			}
		}
		sleepers := slices.DeleteFunc(slices.Clone(tr.threads), func(t *Thread) bool { return t.state != asleep })
		if err := tr.rouseAny(sleepers); err != nil {
			return err
		}
		if slices.ContainsFunc(sleepers, (*Thread).returnedByItself) {
			return obstacle.Woken
		}
		return nil
	}, nil)
	if err == nil {
		g.woken.Store(false) // That they could have woken would hide every difference.
	}
	return err
}

// returnedByItself reports whether a sleeper's call had ended when it was stopped, with a timeout or a packet to explain that.
func (t *Thread) returnedByItself() bool {
	return !t.Waiting() && t.Regs.Rax != amd64.Interrupted && (t.Sleep.exposed || t.Sleep.endsBefore(hostproc.Monotonic()))
}
