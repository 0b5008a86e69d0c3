package actor

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// errHostOOM ends an instance. The actor has done nothing wrong, so neither its exit nor what is left of it may be committed.
var errHostOOM = errors.New("its host ran out of memory and killed one of its processes")

// killEcho is for how long after a kill the program's exit is put down to that.
const killEcho = 10 * time.Second

// oom is what an instance knows of the kills of its processes for memory. See journal/bugs/killed-for-memory.md.
type oom struct {
	// mu is held from a look until its outcome is recorded.
	mu   sync.Mutex
	look func(now time.Time) (cgroup.Kills, error)
	// last is when the actor's own limit last cost a process.
	last time.Time
}

// checkKills records the kills since the last call. It ends the instance, and returns why, if one was not for the actor's own limit.
func (in *parts) checkKills() error {
	in.oom.mu.Lock()
	defer in.oom.mu.Unlock()
	now := time.Now()
	kills, _ := in.oom.look(now) // It fails only as the instance ends.
	switch {
	case kills.Outside > 0:
		in.cancel(errHostOOM)
	case kills.Own > 0:
		in.oom.last = now
		in.event("memory", "it reached its --memory of %d MiB, and the kernel killed %s", in.sandbox.MemoryLimit()>>20, describeKills(kills))
	}
	if err := in.Err(); errors.Is(err, errHostOOM) {
		return err
	}
	return nil
}

func describeKills(k cgroup.Kills) string {
	text := "a process"
	if k.Own > 1 {
		text = fmt.Sprint(k.Own, " processes")
	}
	if len(k.Names) > 0 {
		text += ": " + strings.Join(k.Names, ", ")
	}
	return text
}

// ranOut reports whether the actor's own limit has just cost it a process.
func (in *parts) ranOut() bool {
	in.oom.mu.Lock()
	defer in.oom.mu.Unlock()
	return time.Since(in.oom.last) < killEcho
}
