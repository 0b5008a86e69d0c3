package engine_test

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

var waitsForFork = regexp.MustCompile(`\[sync\.RWMutex\.RLock.*\n(.+\n)*.*fds\.HoldForks.*\n(.+\n)*.*\(\*Tree\)\.rebuild`)

// A child of the worker has a copy of each descriptor until it executes, which keeps the actor's mounts busy.
// The test stands in for one fork after another by their lock, so it is not parallel.
func TestARestoreWaitsForForksAfterItHasClosedTheActorsFiles(t *testing.T) {
	const file = "pinned-by-a-fork" // A restore has a handle on a deleted file until its end.
	a := enginetest.New(t)
	a.Start("sh", "-c", "exec 3>"+file+"; rm "+file+"; echo running; read -r line").Expect("running\n")
	a.Cut()
	stacks := make([]byte, 4<<20)
	for range 20 { // A restore can slip between two forks.
		a.Reboot()
		restored, opened, waited := make(chan error, 1), false, false
		go func() { restored <- a.Tree.Restore(t.Context(), slices.Clone(a.Last.State), a.Store) }()
		for len(restored) == 0 {
			syscall.ForkLock.Lock()
			for looks := 0; looks < 100 && len(restored) == 0; looks++ { // A real fork must get its turn too.
				if waitsForFork.Match(stacks[:runtime.Stack(stacks, true)]) {
					open := hasOpen(file)
					opened, waited = opened || open, opened && !open
					break
				}
			}
			syscall.ForkLock.Unlock()
		}
		if must(t, <-restored); waited {
			return
		}
	}
	t.Error("each restore still had the file open at its last wait for a fork")
}

func hasOpen(name string) bool {
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is sound.
	return slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link) // One that has been closed is none.
		return strings.Contains(target, name)
	})
}

func TestCommandsInheritTheLimitsOfInitAfterAMove(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Run("prlimit", "--pid", "1", "--fsize=1073741824", "--nofile=900")
	a.Move()
	a.Move()
	if got := a.Run("sh", "-c", "prlimit --fsize --nofile --noheadings -o HARD | xargs"); got != "1073741824 900\n" {
		t.Errorf("a command has the limits %q", got)
	}
}
