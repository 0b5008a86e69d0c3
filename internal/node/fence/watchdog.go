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
	var thawed map[uint32]digest
	frozen, seen := mendings{}, previews{}
	for {
		asked := false
		if worker.Revents != 0 {
			n, _ := unix.Read(workerFD, []byte{0})
			if asked = n > 0; !asked {
				worker.Fd = -1
			}
		}
		var duty entry
		if err := table.Lookup(watchdogKey, &duty); err != nil || duty.Actor != token {
			return err
		}
		asOf := Now()
		actors, err := readTable(table)
		if err != nil {
			return err
		}
		var wake time.Duration
		thawed, wake = apply(actors, asOf, thawed, frozen, seen)
		wake = min(wake, seen.update(actors))
		if asked {
			_, _ = unix.Write(workerFD, []byte{0}) // a worker that has left is noticed by the next read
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

// apply freezes every actor whose deadline had passed before the table was read, at asOf.
// A later one may have been moved since. It thaws those whose deadline is still ahead, unless it
// has done so before. It returns the actors that are thawed now, and when to look again.
func apply(actors map[uint32]entry, asOf time.Duration, before map[uint32]digest, frozen mendings, seen previews) (thawed map[uint32]digest, wake time.Duration) {
	thawed, wake = map[uint32]digest{}, Now()+longestSleep
	over := map[digest]bool{}
	for _, e := range actors {
		if e.Deadline > asOf {
			wake = min(wake, e.Deadline)
		} else if over[e.Actor] = true; setFrozen(&e, "1") {
			frozen.begin(&e, seen[e.Actor])
		}
	}
	until := min(wake, Now()+mendPatience) // No deadline passes meanwhile.
	frozen.end(slices.DeleteFunc(slices.Collect(maps.Keys(frozen)), func(actor digest) bool { return over[actor] }), until)
	for key, e := range actors {
		if e.Deadline <= Now() { // If that is new, the wake is due at once.
			continue
		}
		if before[key] == e.Actor || setFrozen(&e, "0") {
			thawed[key] = e.Actor
		}
	}
	return thawed, wake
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
