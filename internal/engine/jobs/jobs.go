// Package jobs tells whether any of an actor's processes is in the middle of a job, without stopping one.
//
// A job is a process that will go on by itself: it runs, or waits for a timer. One that waits for a
// user, as a server or a prompt does, has one only in a plain sleep. Its other timers may be jobs or housekeeping.
// See journal/idle-actors.md.
package jobs

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

const (
	never time.Duration = math.MaxInt64
	// A timeout of forever or more is a program's way to say never.
	forever = 365 * 24 * time.Hour
)

// An Actor is the processes to look at.
type Actor struct {
	Pids []pidns.HostPID
	Init pidns.HostPID
	// Program is the pid of the one that the actor was started with.
	Program pidns.ActorPID
	// ClockOffset is its monotonic clock less the caller's.
	ClockOffset time.Duration
}

// An Outlook is what an actor will do by itself.
type Outlook struct {
	// HasJob says that it has a job, and NextJob how soon one goes on.
	HasJob  bool
	NextJob time.Duration
	// Timers has how soon the other waits of its servers and prompts end. An event loop shows only its
	// earliest. A wait that is its runtime's, or whose end is unknown, has zero.
	Timers []time.Duration
}

// Look says in doubt that a job goes on now.
func Look(a Actor) Outlook {
	s := &survey{Actor: a, listeners: map[string]map[string]bool{}, serving: map[pidns.HostPID]bool{}}
	next := never
	for _, pid := range a.Pids {
		if pid != a.Init && next > 0 {
			next = min(next, s.nextOf(pid))
		}
	}
	return Outlook{next < forever, next, slices.DeleteFunc(s.timers, func(left time.Duration) bool { return left >= forever })}
}

// A survey is one look at an actor.
type survey struct {
	Actor
	// listeners has the links of the listening sockets, by that of their network namespace.
	listeners map[string]map[string]bool
	serving   map[pidns.HostPID]bool
	timers    []time.Duration
}

// A thread is one that sleeps in a call.
type thread struct {
	tid pidns.HostPID
	restart.Call
}

func (t thread) awaitsChild() bool { return t.Number == unix.SYS_WAIT4 || t.Number == unix.SYS_WAITID }

// isRuntimes reports whether the thread waits for a futex on behalf of its runtime. Go's do so without
// the C library's FUTEX_WAIT_BITSET, and Java's have names of their own.
func (t thread) isRuntimes(pid pidns.HostPID) bool {
	const operation, waitBitset = 0x7f, 9
	if t.Number != unix.SYS_FUTEX {
		return false
	}
	own, _ := hostproc.ReadStat(t.tid) // One that is gone has no name.
	first, _ := hostproc.ReadStat(pid)
	return t.Args[1]&operation != waitBitset || string(own.Name) != string(first.Name)
}

func (s *survey) nextOf(pid pidns.HostPID) time.Duration {
	if s.isPlaceholder(pid) {
		return never
	}
	threads, allAsleep := observe(pid)
	files := filesOf(pid)
	if s.serves(pid) || files.pollsInput() || slices.ContainsFunc(threads, files.awaitsInput) {
		s.timers = append(s.timers, files.nextTimer(), nextSignal(pid))
		s.noteTimeouts(pid, threads, allAsleep)
		return s.nextPlainSleep(threads, allAsleep)
	} else if !allAsleep {
		return 0
	}
	next, launcher := min(files.nextTimer(), nextSignal(pid)), slices.ContainsFunc(threads, thread.awaitsChild)
	for _, t := range threads {
		// A runtime's own threads tick on while its program waits for a child. As in a server, they may also hide a job.
		if t.Timed && launcher && t.isRuntimes(pid) {
			s.timers = append(s.timers, 0)
		} else if t.Timed {
			next = min(next, s.timeLeft(t))
		}
	}
	return next
}

func (s *survey) noteTimeouts(pid pidns.HostPID, threads []thread, all bool) {
	unknown := !all
	for _, t := range threads {
		if t.Timed && t.isRuntimes(pid) {
			unknown = true
		} else if t.Timed {
			s.timers = append(s.timers, s.timeLeft(t))
		}
	}
	if unknown {
		s.timers = append(s.timers, 0)
	}
}

// nextPlainSleep returns how soon a thread of a server or prompt ends a sleep that nothing else would end. Short ones beside other threads are ticks.
func (s *survey) nextPlainSleep(threads []thread, all bool) time.Duration {
	const longestTick = time.Second
	next := never
	for _, t := range threads {
		if t.Number != unix.SYS_NANOSLEEP && t.Number != unix.SYS_CLOCK_NANOSLEEP {
			continue
		}
		if left := s.timeLeft(t); left > longestTick || all && len(threads) == 1 {
			next = min(next, left)
		}
	}
	return next
}

// observe gives a thread a moment to get back to its call, as after a cut.
func observe(pid pidns.HostPID) (threads []thread, allAsleep bool) {
	const tries, moment = 3, 2 * time.Millisecond
	tids := hostproc.ListThreads(pid)
	allAsleep = len(tids) > 0 // The parent of one that has just ended goes on.
	for _, tid := range tids {
		call, ok := restart.Observe(tid)
		for try := 1; !ok && allAsleep && try < tries; try++ {
			time.Sleep(moment)
			call, ok = restart.Observe(tid)
		}
		switch stat, _ := hostproc.ReadStat(tid); { // One that is gone has no state.
		case stat.State == 'T' || stat.State == 'Z': // Only another process can have it go on.
		case ok && stat.State != 'D':
			threads = append(threads, thread{tid, call})
		default:
			allAsleep = false
		}
	}
	return threads, allAsleep
}

func (s *survey) timeLeft(t thread) time.Duration {
	var request uint64
	if t.Number == unix.SYS_NANOSLEEP {
		request = t.Args[0]
	} else if t.Number == unix.SYS_CLOCK_NANOSLEEP && t.Args[1]&unix.TIMER_ABSTIME == 0 {
		request = t.Args[2]
	}
	if seconds := t.read(request, 8); seconds != nil && le.Uint64(seconds) >= uint64(forever/time.Second) {
		return never // Not every kernel shows what is left.
	}
	return tracee.TimeLeft(t.tid, s.ClockOffset)
}

// nextSignal returns how soon a timer may send the process one.
func nextSignal(pid pidns.HostPID) time.Duration {
	if hasPOSIXTimer(pid) {
		return 0
	} else if left, armed := tracee.AlarmLeft(pid); armed {
		return left
	}
	return never
}

// isPlaceholder knows the two programs that containers are kept alive with: tail -f, which polls, and a sleep that nothing follows.
func (s *survey) isPlaceholder(pid pidns.HostPID) bool {
	stat, _ := hostproc.ReadStat(pid) // One that is gone has no name.
	if string(stat.Name) != "sleep" {
		return string(stat.Name) == "tail"
	}
	status, err := hostproc.ReadStatus(pid)
	return err == nil && status.NSTgid == s.Program
}
