package priority

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/kernfile"
)

// With fewer processors than this, real-time threads soon hold them all, and the worker can lose its lease. See journal/bugs/rushes-without-a-gap.md.
const fewestCPUs = 4

// The real-time priorities of the threads in a rush, and of those that it needs to end. No thread above a rush may work for the garbage
// collector, which spins until other threads have stopped, and would keep the processors from them. See journal/bugs/rushes-without-a-gap.md.
const inRush, aboveRush = 1, 2

var raised atomic.Bool

var rush struct {
	sync.Mutex
	users map[*user]bool
	allowance
	refused bool
	timer   *time.Timer // For the next change between spurt and breather.
}

// A user is one call of [RushWith].
type user struct {
	boost   func() (release func())
	release func() // Nil unless it is boosted.
}

// rushOver is closed when the rush ends, and nil unless it has users. It changes under the rush's lock.
var rushOver atomic.Pointer[chan struct{}]

// Rush lets the threads of the calling process preempt ordinary ones until done, which may be called again. Rushes may overlap,
// and all together get half of the time at most. They are not granted before [Raise], on a small host, or if it refuses.
// A child that starts meanwhile inherits the favour, until it calls Raise or [Reset].
//
// A weight gives only a share of the processors: each time that a thread wakes, it may still
// wait for a tick or two, and a pause is dozens of such steps.
func Rush() (done func(), granted bool) { return RushWith(func() func() { return func() {} }) }

// RushWith is Rush, and has boost favour another program for just as long as the process is real-time.
// At other times that program could keep the processors from this one, and from all that a lease needs.
func RushWith(boost func() (release func())) (done func(), granted bool) {
	if !raised.Load() || runtime.NumCPU() < fewestCPUs {
		return func() {}, false
	}
	u := &user{boost: boost}
	rush.Lock()
	defer rush.Unlock()
	if len(rush.users) == 0 {
		rush.users, rush.refused = map[*user]bool{}, false
		rushOver.Store(new(make(chan struct{})))
	}
	rush.users[u] = true
	steerLocked()
	return sync.OnceFunc(func() {
		rush.Lock()
		defer rush.Unlock()
		u.setBoost(false)
		delete(rush.users, u)
		if steerLocked(); len(rush.users) == 0 {
			close(*rushOver.Swap(nil))
		}
	}), !rush.refused
}

func (u *user) setBoost(on bool) {
	if on && u.release == nil {
		u.release = u.boost()
	} else if !on && u.release != nil {
		u.release()
		u.release = nil
	}
}

// steerLocked brings the threads and the boosts into line with the users and the allowance.
func steerLocked() {
	was := rush.spending
	on, lasts := rush.next(time.Now(), len(rush.users) > 0 && !rush.refused)
	if on && !was && setPolicy(unix.SCHED_RR, inRush) != nil {
		on, was, lasts = false, true, 0 // Some threads may have been switched.
		rush.refused, rush.spending = true, false
	}
	for u := range rush.users {
		u.setBoost(on)
	}
	if was && !on {
		queue()
	}
	if rush.timer != nil {
		rush.timer.Stop()
	}
	if lasts > 0 {
		rush.timer = time.AfterFunc(lasts, func() {
			rush.Lock()
			defer rush.Unlock()
			steerLocked()
		})
	}
}

// Contended reports whether over half as many threads can run as there are processors.
// Otherwise a rush is not worth its calls, which are two for each thread of the process.
func Contended() bool {
	var runnable int
	var load float64
	text, _ := kernfile.Read("/proc/loadavg") // Without it, a rush is the safe choice.
	_, err := fmt.Sscanf(string(text), "%f %f %f %d/", &load, &load, &load, &runnable)
	return err != nil || 2*runnable > runtime.NumCPU()
}

// bulk has a place for each piece of bulk work that may run during a rush.
var bulk = make(chan struct{}, runtime.NumCPU()/4)

// GiveWay comes before each piece of work that could occupy every processor, and done after it. During a rush that work is real-time too, and
// so gets only a quarter of the processors. GiveWay waits for half a spurt at most, since rushes can follow one another without a gap.
func GiveWay() (done func()) {
	over := rushOver.Load()
	if over == nil {
		return func() {}
	}
	select {
	case bulk <- struct{}{}:
		return func() { <-bulk }
	case <-*over:
	case <-time.After(spurt / 2):
	}
	return func() {}
}

// Preempt is a rush without end or breather, for a process that only ever works for moments. All its threads are equals.
func Preempt() {
	if runtime.NumCPU() >= fewestCPUs {
		_ = eachThread(func(tid int) error { return setThread(tid, unix.SCHED_RR, inRush) }) // A refusal only changes who waits.
	}
}

func queue() { _ = setPolicy(unix.SCHED_NORMAL, 0) } // Anyone may give up a favour.

// setPolicy gives every thread a policy.
func setPolicy(policy, priority uint32) error {
	return switchThreads(func(tid int) error {
		if tid == monitor() && policy == unix.SCHED_RR {
			return setThread(tid, policy, aboveRush)
		}
		return setThread(tid, policy, priority)
	})
}

// monitor returns the thread with which Go preempts goroutines, or 0 for the calling one. Among equals it would wait 100 ms for each turn, and so
// would the goroutine that ends a rush. It is the first that the runtime starts, and the kernel lists threads by their age.
var monitor = sync.OnceValue(func() (tid int) {
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return 0
	}
	defer threads.Close()
	if oldest, _ := threads.Readdirnames(2); len(oldest) == 2 {
		tid, _ = strconv.Atoi(oldest[1])
	}
	return tid
})

// switchThreads calls set for every thread. The calling one and the monitor outrank a rush meanwhile, and come last. Were they
// ordinary while others are not, those could keep them from every processor, and the rush would not end. See journal/bugs/a-rush-that-cannot-end.md.
// Set must not allocate.
func switchThreads(set func(tid int) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := unix.Gettid()
	last := []int{monitor(), self}
	return withThreads(func(threads *threadList) error {
		for _, tid := range last {
			_ = setThread(tid, unix.SCHED_RR, aboveRush) // Where that is refused, so is a rush.
		}
		err := threads.each(func(tid int) error {
			if slices.Contains(last, tid) {
				return nil
			}
			return set(tid)
		})
		return errors.Join(err, set(monitor()), set(self))
	})
}

// setThread keeps the thread's nice value. Threads that are started from above a rush are ordinary and lack one, until their own switch.
func setThread(tid int, policy, priority uint32) error {
	level, err := unix.Getpriority(unix.PRIO_PROCESS, tid)
	if err != nil {
		return err
	}
	attr := unix.SchedAttr{Policy: policy, Priority: priority, Nice: int32(20 - level)}
	if attr.Nice == 0 && raised.Load() {
		attr.Nice = threadNice
	}
	if priority == aboveRush {
		attr.Flags = unix.SCHED_FLAG_RESET_ON_FORK
	}
	return unix.SchedSetAttr(tid, &attr, 0)
}
