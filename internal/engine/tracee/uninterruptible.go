package tracee

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// An interrupt makes the kernel give up a core dump, and end a close that lingers. Neither can be carried on.
// So a stop waits for both before it touches any thread, and never interrupts one that a signal is killing.

// longestLinger bounds the time for which closes put off stops, since a program may linger for ever and must still be saved.
const longestLinger = 30 * time.Second

// killedBySignal is the kernel's PF_SIGNALED. A thread has it before its dump begins, which clears any earlier interrupt.
const killedBySignal = 0x400

// dying reports whether a signal is ending the thread, and it has yet to exit. address is that of its task, or 0.
func dying(tid pidns.HostPID, address uint64) bool {
	const exiting = 0x4 // PF_EXITING
	if v := tasks(); v != nil && address != 0 {
		room := rows.Get().(*[512]byte)
		defer rows.Put(room)
		if row, p := v.home.read(tid, address, room[:]); p.address != 0 {
			return row.Number(v.homeFlags)&(killedBySignal|exiting) == killedBySignal
		}
	}
	stat, _ := hostproc.ReadStat(tid) // One that is gone has no flags.
	return stat.Flags&(killedBySignal|exiting) == killedBySignal
}

// dumpsCore reports whether the thread will do so if it takes sig.
func dumpsCore(tid pidns.HostPID, sig unix.Signal) bool {
	switch sig {
	case unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS:
		status, err := hostproc.ReadStatus(tid)
		return err == nil && (status.Caught|status.Ignored)&(1<<(sig-1)) == 0
	default:
		return false
	}
}

// spared reports whether the seized thread must not be interrupted.
func (t *Thread) spared() bool {
	var address uint64
	if roster := t.tracer.group.options.Roster; roster != nil {
		address = roster.address(t.Tid)
	}
	return t.doomed || dying(t.Tid, address)
}

// interruptAgain repeats the interrupt of a thread that has yet to stop.
func (t *Thread) interruptAgain() {
	if !t.spared() {
		_ = t.ptrace(unix.PTRACE_INTERRUPT, 0) // The poll notices one that is gone.
	}
}

// awaitUninterruptible waits, for up to the stop's limit, for the end of each core dump and of the closes that those threads sleep in.
func (s *stopper) awaitUninterruptible(closing []pidns.HostPID) error {
	var dumping []pidns.HostPID
	for tid, seen := range s.roster.threads {
		if seen.killed {
			dumping = append(dumping, tid)
		}
	}
	if closing = slices.DeleteFunc(closing, func(tid pidns.HostPID) bool { return !lingers(tid) }); len(closing) == 0 {
		s.roster.lingersSince = time.Time{}
	} else if s.roster.lingersSince.IsZero() {
		s.roster.lingersSince = time.Now()
	}
	for b := ptrace.NewBackoff(); ; b.Wait() {
		dumping = slices.DeleteFunc(dumping, func(tid pidns.HostPID) bool { return !dying(tid, s.roster.address(tid)) })
		closing = slices.DeleteFunc(closing, func(tid pidns.HostPID) bool {
			return s.options.EndLingers || time.Since(s.roster.lingersSince) > longestLinger || !lingers(tid)
		})
		switch {
		case len(dumping)+len(closing) == 0:
			return nil
		case s.ctx.Err() != nil:
			return s.ctx.Err()
		case b.Elapsed() < s.options.Limit:
		case len(dumping) > 0:
			return busyWith(dumping[0], "is writing a core dump")
		default:
			return busyWith(closing[0], "lingers in closing a socket")
		}
	}
}

// reapingTime bounds the time for which new core dumps' zombies put off stops.
const reapingTime = time.Second

// checkDumped puts off a stop that holds the zombie of a core dump, whose parent may be about to reap it. No restore can give it its core flag.
func (s *stopper) checkDumped() error {
	roster := s.roster
	i := slices.IndexFunc(s.Zombies, func(z hostproc.Status) bool {
		if seen := roster.threads[z.Tgid]; seen != nil && seen.settledZombie() && roster.hasLasted(z.Tgid) {
			return false
		}
		stat, _ := hostproc.ReadStat(z.Tgid) // One that has gone has no status.
		return unix.WaitStatus(stat.ExitCode).CoreDump()
	})
	if roster.dumpedSince = cmp.Or(roster.dumpedSince, time.Now()); i < 0 || time.Since(roster.dumpedSince) > reapingTime {
		roster.dumpedSince = time.Time{}
		return nil
	}
	return busyWith(s.Zombies[i].Tgid, "has just written a core dump")
}

// lingers reports whether the thread sleeps in a close that a signal would end.
func lingers(tid pidns.HostPID) bool {
	nr, _, _ := hostproc.SleepingCall(tid)
	status, _ := hostproc.ReadStatus(tid) // One that is gone has no state.
	return restart.Closes(nr) && status.State == 'S'
}

func busyWith(tid pidns.HostPID, what string) error {
	status, _ := hostproc.ReadStatus(tid) // It only adds to the message.
	return fmt.Errorf("pid %d %s: %w", status.NSTid, what, obstacle.Busy)
}
