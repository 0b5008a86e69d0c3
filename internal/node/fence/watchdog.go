package fence

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/priority"
)

const (
	watchdogName = "stet-watchdog"
	// The watchdog's descriptors: the table, and a socket to the worker on which
	// it answers each byte once it has applied the table.
	tableFD, workerFD = 3, 4
	// answerMended is the answer if the watchdog has ended a stray freeze since its last one. The usual answer is 0.
	answerMended = 1
	// longestSleep bounds how late the watchdog retries or notices its successor.
	longestSleep = 500 * time.Millisecond
)

func init() {
	reexec.Register(watchdogName, func() {
		if err := watch(); err != nil {
			slog.Error("watchdog failed", "error", err)
			os.Exit(1)
		}
	})
}

// watch is the watchdog process. It ends when another has come on duty, or
// when it has neither a worker nor an actor.
func watch() error {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	runtime.LockOSThread()
	if err := errors.Join(priority.Raise(), unix.Setpriority(unix.PRIO_PROCESS, 0, -20)); err != nil {
		slog.Warn("watchdog runs at normal priority", "error", err)
	}
	table, err := ebpf.NewMapFromFD(tableFD)
	if err != nil {
		return err
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	// Only a watchdog that is ready relieves the last, so there is no gap.
	token := sha256.Sum256([]byte(rand.Text()))
	if err := table.Put(watchdogKey, &entry{Actor: token}); err != nil {
		return err
	}
	go freeDyingWorker(os.Getppid(), table)
	waitFor := []unix.PollFd{{Fd: workerFD, Events: unix.POLLIN}, {Fd: int32(timer), Events: unix.POLLIN}}
	worker := &waitFor[0]
	var answer byte
	post, frozen, seen := post{table, token}, mendings{}, previews{}
	for {
		asked := false
		if worker.Revents != 0 {
			n, _ := unix.Read(workerFD, []byte{0})
			if asked = n > 0; !asked {
				worker.Fd = -1
			}
		}
		if held, err := post.held(); !held {
			return err
		}
		asOf := Now()
		actors, err := readTable(table)
		if err != nil {
			return err
		}
		wake, strays := apply(actors, asOf, post.mayThaw, frozen, seen)
		wake = min(wake, seen.update(actors))
		if strays {
			answer = answerMended
		}
		if asked {
			_, _ = unix.Write(workerFD, []byte{answer}) // a worker that has left is noticed by the next read
			answer = 0
		}
		if worker.Fd < 0 && allGone(actors) {
			return nil
		}
		if err := unix.TimerfdSettime(timer, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wake))}, nil); err != nil {
			return err
		}
		worker.Revents = 0
		if _, err := unix.Poll(waitFor, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// A post is one watchdog's claim to be on duty.
type post struct {
	table *ebpf.Map
	token digest
}

func (p post) held() (bool, error) {
	var duty entry
	err := p.table.Lookup(watchdogKey, &duty)
	return err == nil && duty.Actor == p.token, err
}

// mayThaw reads the table afresh. A watchdog that has stood still must not undo a freeze that its successor has made meanwhile.
func (p post) mayThaw(key uint32, e *entry) bool {
	var now entry
	if p.table.Lookup(key, &now) != nil || now.Cgroup != e.Cgroup || now.Deadline <= Now() {
		return false
	}
	held, _ := p.held() // The loop reports a failure.
	return held
}

// apply freezes every actor whose deadline had passed before the table was read, at asOf. A later deadline may have been moved since.
// It thaws every frozen actor whose deadline is ahead, whoever froze it. It returns when to look again,
// and whether it has met a stray freeze, which is one that this watchdog has not made.
func apply(actors map[uint32]entry, asOf time.Duration, mayThaw func(uint32, *entry) bool, frozen mendings, seen previews) (wake time.Duration, strays bool) {
	wake = Now() + longestSleep
	over := map[digest]bool{}
	for _, e := range actors {
		if e.Deadline > asOf {
			wake = min(wake, e.Deadline) // If that has passed by now, the wake is due at once.
			continue
		}
		over[e.Actor] = true
		if setFrozen(&e, "1") && frozen.begin(&e, seen[e.Actor]) {
			go logFreeze(e) // Nothing may wait for the disk.
		}
	}
	due := map[uint32]entry{}
	for key, e := range actors {
		if over[e.Actor] || !toldToFreeze(&e) || !mayThaw(key, &e) {
			continue
		}
		due[key] = e
		if frozen.begin(&e, preview{}) {
			strays = true
			go slog.Warn("found an actor frozen under an open lease", "actor", e.name())
		}
	}
	until := min(wake, Now()+mendPatience) // No deadline passes meanwhile.
	frozen.end(slices.DeleteFunc(slices.Collect(maps.Keys(frozen)), func(actor digest) bool { return over[actor] }), until)
	for key, e := range due {
		if mayThaw(key, &e) {
			setFrozen(&e, "0")
		}
	}
	return wake, strays
}

func logFreeze(e entry) {
	if e.Lease == sha256.Sum256(nil) {
		slog.Info("froze an actor for a handover", "actor", e.name())
	} else {
		slog.Warn("froze an actor whose lease has ended", "actor", e.name())
	}
}

// toldToFreeze reads the cgroup's own setting, which a freeze further up leaves as it is.
func toldToFreeze(e *entry) bool {
	fd, err := unix.Open(e.freezer(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil { // The actor has gone, or the next pass tries again.
		return false
	}
	defer unix.Close(fd)
	var setting [1]byte
	_, _ = unix.Read(fd, setting[:]) // Likewise.
	return setting[0] == '1'
}

func setFrozen(e *entry, value string) bool {
	f, err := os.OpenFile(e.freezer(), os.O_WRONLY, 0)
	if err == nil {
		_, err = f.WriteString(value)
		f.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("cannot set freezer", "error", err)
	}
	return err == nil
}

func allGone(actors map[uint32]entry) bool {
	for _, e := range actors {
		if !e.gone() {
			return false
		}
	}
	return true
}
