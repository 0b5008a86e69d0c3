package priority

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A rush also favours whatever else the process is doing, which could keep every processor from
// the very threads that it waits for. So after each spurt, ordinary threads get a breather.
const spurt, breather = 40 * time.Millisecond, 8 * time.Millisecond

// With fewer processors than this, real-time threads soon hold them all.
const fewestCPUs = 4

var raised atomic.Bool

var rush struct {
	sync.Mutex
	users   int
	granted bool
	over    chan struct{} // nil unless there are users
}

// Rush lets the threads of the calling process preempt ordinary ones until done, which may be
// called again. Rushes may overlap. They are not granted before [Raise], on a small host, or if it refuses.
// A child that starts meanwhile inherits the favour, until it calls Raise or [Reset].
//
// A weight gives only a share of the processors: each time that a thread wakes, it may still
// wait for a tick or two, and a pause is dozens of such steps.
func Rush() (done func(), granted bool) {
	if !raised.Load() || runtime.NumCPU() < fewestCPUs {
		return func() {}, false
	}
	rush.Lock()
	defer rush.Unlock()
	if rush.users++; rush.users == 1 {
		rush.over = make(chan struct{})
		rush.granted = setPolicy(unix.SCHED_RR, 1) == nil
		go breathe(rush.over)
	}
	return sync.OnceFunc(func() {
		rush.Lock()
		defer rush.Unlock()
		if rush.users--; rush.users == 0 {
			close(rush.over)
			rush.over = nil
			queue()
		}
	}), rush.granted
}

// Contended reports whether over half as many threads can run as there are processors.
// Otherwise a rush is not worth its calls, which are two for each thread of the process.
func Contended() bool {
	var runnable int
	var load float64
	text, _ := os.ReadFile("/proc/loadavg") // Without it, a rush is the safe choice.
	_, err := fmt.Sscanf(string(text), "%f %f %f %d/", &load, &load, &load, &runnable)
	return err != nil || 2*runnable > runtime.NumCPU()
}

// breathe interrupts a rush now and then, until it is over.
func breathe(over chan struct{}) {
	after := func(d time.Duration, set func()) bool {
		select {
		case <-over:
		case <-time.After(d):
		}
		rush.Lock()
		defer rush.Unlock()
		if rush.over == over {
			set()
		}
		return rush.over == over
	}
	for after(spurt, queue) && after(breather, Preempt) {
		continue
	}
}

// GiveWay waits a little for a rush to end. Work that could occupy every processor calls it between pieces.
func GiveWay() {
	rush.Lock()
	over := rush.over
	rush.Unlock()
	if over != nil {
		select {
		case <-over:
		case <-time.After(spurt / 2):
		}
	}
}

// Preempt is a rush without end or breather, for a process that only ever works for moments.
func Preempt() {
	if runtime.NumCPU() >= fewestCPUs {
		_ = setPolicy(unix.SCHED_RR, 1) // A refusal only changes who waits.
	}
}

func queue() { _ = setPolicy(unix.SCHED_NORMAL, 0) } // Anyone may give up a favour.

// setPolicy keeps each thread's nice value.
func setPolicy(policy, priority uint32) error {
	return eachThread(func(tid int) error {
		level, err := unix.Getpriority(unix.PRIO_PROCESS, tid)
		if err != nil {
			return err
		}
		return unix.SchedSetAttr(tid, &unix.SchedAttr{Policy: policy, Priority: priority, Nice: int32(20 - level)}, 0)
	})
}
