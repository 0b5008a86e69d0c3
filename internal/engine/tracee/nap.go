package tracee

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel does not tell how much of a timeout is left. It does tell when a thread last
// ran, on its processor's task clock, which is when its sleep began. That clock leaves
// out interrupts and time that a hypervisor stole, so a sleep seems no longer than it was.

// A nap is a sleep that a thread was seen in shortly before a stop.
type nap struct {
	began    time.Duration // On the caller's monotonic clock.
	switches int           // The thread's voluntary context switches then.
}

// length returns how long the now stopped thread had slept in its call, or 0 if that is unknown.
func (n nap) length(s Status) time.Duration {
	if n.began == 0 || s.VoluntarySwitches != n.switches+1 { // The stop is one more.
		return 0
	}
	length := Monotonic() - n.began
	return max(length-length/1000, 0) // The two clocks may be tuned differently.
}

// observeNaps finds those of the running threads that sleep with a timeout. It moves the
// calling thread, which must be locked, over their processors.
func observeNaps(tids []int) map[int]nap {
	type sighting struct {
		tid, switches int
		lastRan       time.Duration
	}
	byCPU := map[int][]sighting{}
	for _, tid := range tids {
		if !mayHaveTimeout(tid) {
			continue
		}
		lastRan, switches := readSched(tid)
		if stat, err := ReadStat(tid); err == nil && stat.State == 'S' && lastRan != 0 {
			byCPU[stat.Processor] = append(byCPU[stat.Processor], sighting{tid, switches, lastRan})
		}
	}
	var anywhere unix.CPUSet
	if len(byCPU) == 0 || unix.SchedGetaffinity(0, &anywhere) != nil {
		return nil
	}
	defer func() { _ = unix.SchedSetaffinity(0, &anywhere) }()
	naps := map[int]nap{}
	for cpu, sightings := range byCPU {
		var only unix.CPUSet
		if only.Set(cpu); unix.SchedSetaffinity(0, &only) != nil {
			continue
		}
		clock, _ := readSched(unix.Gettid())
		now := Monotonic()
		for _, s := range sightings {
			naps[s.tid] = nap{now - max(clock-s.lastRan, 0), s.switches}
		}
	}
	return naps
}

// mayHaveTimeout reports whether the thread sleeps in a call whose timeout could have
// been running for a while, and whose remainder the kernel will not report.
func mayHaveTimeout(tid int) bool {
	const negligible = 2 // Milliseconds.
	b, _ := ReadFile(procPath(tid, "syscall"))
	var nr uint32
	var arg [4]uint64
	if _, err := fmt.Sscan(string(b), &nr, &arg[0], &arg[1], &arg[2], &arg[3]); err != nil {
		return false
	}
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
func readSched(tid int) (lastRan time.Duration, switches int) {
	b, _ := ReadFile(procPath(tid, "sched"))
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
