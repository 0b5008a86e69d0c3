package restart

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// Unless a [Sleep] is known, the kernel does not tell how much of a timeout is left. It does tell when a thread last
// ran, on its processor's task clock, which is when its sleep began. That clock leaves
// out interrupts and time that a hypervisor stole, so a sleep seems no longer than it was.

// A Nap is a sleep that a thread was seen in shortly before a stop.
type Nap struct {
	Began     time.Duration // On the caller's monotonic clock.
	Ends      time.Duration // The same for its timeout, if the kernel has shown that.
	Switches  int           // The thread's voluntary context switches then.
	call      uint32        // The call that restart_syscall was continuing, if it was in that.
	Remainder Remainder
	lasted    bool // It is known to have lasted until the stop, whatever the switches since.
}

// Lasted reports whether the now stopped thread was still in that sleep. The stop is one more switch.
func (n Nap) Lasted(switches int) bool { return n.lasted || switches == n.Switches+1 }

// EndedAt returns what holds of the deadline of a thread that has stopped with that count, and is about to be switched further.
func (n Nap) EndedAt(switches int) Nap {
	if !n.Lasted(switches) {
		return Nap{}
	}
	return Nap{Began: n.Began, Ends: n.Ends, lasted: true}
}

// left returns how much of its timeout the now stopped thread has left, or more if that is unknown.
func (n Nap) left(timeout time.Duration, switches int) time.Duration {
	switch length := max(hostproc.Monotonic()-n.Began, 0); {
	case !n.Lasted(switches):
	case n.Ends != 0:
		timeout = n.Ends - hostproc.Monotonic()
	case n.Began != 0:
		timeout -= length - length/1000 // The two clocks may be tuned differently.
	}
	return max(timeout, 0)
}

// ObserveNaps finds those of the running threads that sleep with a timeout, and those that sleep in an
// exec or a close. It moves the calling thread, which must be locked, over their processors.
func ObserveNaps(tids []pidns.HostPID) (naps map[pidns.HostPID]Nap, awaited []pidns.HostPID) {
	type sighting struct {
		tid      pidns.HostPID
		Switches int
		lastRan  time.Duration
	}
	byCPU := map[int][]sighting{}
	naps = map[pidns.HostPID]Nap{}
	for _, tid := range tids {
		nr, args, ok := hostproc.SleepingCall(tid)
		if IsExec(nr) || Closes(nr) {
			awaited = append(awaited, tid)
		}
		if ok && nr == unix.SYS_RESTART_SYSCALL {
			naps[tid] = identifyRestart(tid, args[0])
		}
		if ok && remainderAddress(nr, args) != 0 {
			naps[tid] = ObserveRemainder(tid)
		}
		if !ok || !mayHaveTimeout(nr, args) {
			continue
		}
		lastRan, switches := readSched(tid)
		if stat, err := hostproc.ReadStat(tid); err == nil && stat.State == 'S' && lastRan != 0 {
			byCPU[stat.Processor] = append(byCPU[stat.Processor], sighting{tid, switches, lastRan})
		}
	}
	var anywhere unix.CPUSet
	if len(byCPU) == 0 || unix.SchedGetaffinity(0, &anywhere) != nil {
		return naps, awaited
	}
	defer func() { _ = unix.SchedSetaffinity(0, &anywhere) }()
	for cpu, sightings := range byCPU {
		var only unix.CPUSet
		if only.Set(cpu); unix.SchedSetaffinity(0, &only) != nil {
			continue
		}
		clock, _ := readSched(pidns.HostPID(unix.Gettid()))
		now := hostproc.Monotonic()
		for _, s := range sightings {
			naps[s.tid] = Nap{Began: now - max(clock-s.lastRan, 0), Switches: s.Switches}
		}
	}
	return naps, awaited
}

// IsExec reports whether the call nr replaces the program.
func IsExec(nr uint32) bool { return nr == unix.SYS_EXECVE || nr == unix.SYS_EXECVEAT }

// Closes reports whether the call nr can close a descriptor.
func Closes(nr uint32) bool {
	return nr == unix.SYS_CLOSE || nr == unix.SYS_CLOSE_RANGE || nr == unix.SYS_DUP2 || nr == unix.SYS_DUP3
}

// identifyRestart finds out which call a thread in restart_syscall began with. Any wakeup
// without a handler, such as a signal that another thread takes, drops the call's number
// and its tag. The kernel function that the thread sleeps in still tells.
func identifyRestart(tid pidns.HostPID, firstArgument uint64) Nap {
	status, err := hostproc.ReadStatus(tid)
	where, _ := hostproc.ReadFile(hostproc.Path(tid, "wchan"))
	n := Nap{Switches: status.VoluntarySwitches}
	switch {
	case err != nil || status.State != 'S' || len(where) <= len("0") || bytes.Contains(where, []byte("signal")) || bytes.Contains(where, []byte("freez")):
	case bytes.Contains(where, []byte("poll")):
		n.call = unix.SYS_POLL
	case bytes.Contains(where, []byte("futex")):
		n.call = unix.SYS_FUTEX
	case firstArgument < page.Size || bytes.Contains(where, []byte("cpu")): // A clock, not a pointer.
		n.call = unix.SYS_CLOCK_NANOSLEEP
	default:
		n.call = unix.SYS_NANOSLEEP
	}
	return n
}

// readRestartBlock is like identifyRestart for a thread that is out of its sleep, as a stopped job's is. It returns 0 if the kernel does not tell.
// What that keeps for the calls is a union. It begins with the first argument of a poll or a futex, and with the clock of a sleep.
func (t *Thread) readRestartBlock() uint32 {
	var r kernel.Reader
	task, argument := r.Task(t.Tid, 0), t.Regs.Rdi
	first, clock := task.Number("restart_block.poll.ufds"), task.Number("restart_block.nanosleep.clockid")
	count, timed := task.Number("restart_block.poll.nfds"), task.Number("restart_block.poll.has_timeout")
	switch sleeps := first != argument || argument != 0 && argument < page.Size; {
	case r.Err != nil:
		return 0
	case sleeps && (argument < page.Size || uint32(argument) == uint32(clock)):
		return unix.SYS_CLOCK_NANOSLEEP
	case sleeps:
		return unix.SYS_NANOSLEEP
	case timed > 1: // A futex has its flags there, with that for a timeout.
		return unix.SYS_FUTEX
	case argument == 0 || count != 0 || timed != 0: // Otherwise it may be a sleep on a clock of processor time.
		return unix.SYS_POLL
	}
	return 0
}

// restartLeft returns the time to the deadline that the kernel keeps for the restart of the call nr, if it tells.
// That deadline is on the host's clocks, and stands while the thread is stopped.
func (t *Thread) restartLeft(nr uint32) (_ time.Duration, known bool) {
	if kernel.Load() != nil {
		return 0, false
	}
	var r kernel.Reader
	task, clock := r.Task(t.Tid, 0), int32(unix.CLOCK_MONOTONIC)
	var ends uint64
	switch nr {
	case unix.SYS_FUTEX:
		ends = task.Number("restart_block.futex.time")
	case unix.SYS_POLL:
		ends = task.Number("restart_block.poll.tv_sec|restart_block.poll.end_time.tv_sec")*uint64(time.Second) +
			task.Number("restart_block.poll.tv_nsec|restart_block.poll.end_time.tv_nsec")
	default:
		ends, clock = task.Number("restart_block.nanosleep.expires"), int32(task.Number("restart_block.nanosleep.clockid"))
	}
	var now unix.Timespec
	err := unix.ClockGettime(clock, &now)
	return max(time.Duration(ends)-time.Duration(now.Nano()), 0), err == nil && r.Err == nil
}

// mayHaveTimeout reports whether a call's timeout could have been running for a while,
// and the kernel will not report its remainder.
func mayHaveTimeout(nr uint32, arg [4]uint64) bool {
	const negligible = 2 // Milliseconds.
	switch nr {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(arg[3]) > negligible
	case unix.SYS_POLL:
		return int32(arg[2]) > negligible
	case unix.SYS_NANOSLEEP:
		return arg[1] == 0
	case unix.SYS_CLOCK_NANOSLEEP:
		return arg[3] == 0 && arg[1]&unix.TIMER_ABSTIME == 0
	case unix.SYS_FUTEX:
		return isRelativeFutexWait(arg[1]) && arg[3] != 0
	case unix.SYS_RT_SIGTIMEDWAIT:
		return arg[2] != 0
	}
	return waits[nr].failsOnStop
}

// readSched returns when the thread last ran, or 0 if the kernel does not say, and its
// voluntary context switches.
func readSched(tid pidns.HostPID) (lastRan time.Duration, switches int) {
	b, _ := hostproc.ReadFile(hostproc.Path(tid, "sched"))
	for line := range bytes.Lines(b) {
		key, value, _ := bytes.Cut(line, []byte(":"))
		switch text := string(bytes.TrimSpace(value)); string(bytes.TrimSpace(key)) {
		case "se.exec_start":
			lastRan, _ = time.ParseDuration(text + "ms")
		case "nr_voluntary_switches":
			switches, _ = strconv.Atoi(text)
		}
	}
	return lastRan, switches
}
