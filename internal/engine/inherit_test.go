package engine_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

var waitsForFork = regexp.MustCompile(`\[IO wait.*\n(.+\n)*.*fds\.WatchForks`)

// A forkingSource calls fork when a restore first reads it.
type forkingSource struct {
	page.Source
	fork func()
}

func (s forkingSource) Space(name string) page.Space { s.fork(); return s.Source.Space(name) }

// A child of the worker has a copy of each descriptor until it executes, which keeps the actor's mounts busy.
// The test stands in for one by opening the pipes that are new, so it is not parallel.
func TestARestoreWaitsForForksAfterItHasClosedTheActorsFiles(t *testing.T) {
	const file = "pinned-by-a-fork" // A restore has a handle on a deleted file until its end.
	a := enginetest.New(t)
	a.Start("sh", "-c", "exec 3>"+file+"; rm "+file+"; echo running; read -r line").Expect("running\n")
	a.Cut()
	a.Reboot()
	earlier, executed := slices.Collect(maps.Values(openFiles())), make(chan struct{})
	execute := sync.OnceFunc(func() { close(executed) })
	defer execute()
	fork := sync.OnceFunc(func() {
		for link, target := range openFiles() {
			if !strings.HasPrefix(target, "pipe:") || slices.Contains(earlier, target) {
				continue
			}
			if f, err := os.OpenFile(link, os.O_RDWR, 0); err == nil {
				go func() { <-executed; f.Close() }()
			}
		}
	})
	restored := make(chan error, 1)
	go func() {
		restored <- a.Tree.Restore(t.Context(), slices.Clone(a.Last.State), forkingSource{a.Store, fork})
	}()
	for stacks := make([]byte, 4<<20); !waitsForFork.Match(stacks[:runtime.Stack(stacks, true)]); time.Sleep(10 * time.Millisecond) {
		if len(restored) > 0 {
			t.Fatalf("the restore has ended with %v before the child has executed", <-restored)
		}
	}
	for _, target := range openFiles() {
		if strings.Contains(target, file) {
			t.Error("the restore still has the file open as it waits")
		}
	}
	execute()
	must(t, <-restored)
}

// openFiles returns the targets of this process's descriptors, by their links.
func openFiles() map[string]string {
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is sound.
	targets := map[string]string{}
	for _, link := range links {
		targets[link], _ = os.Readlink(link) // One that has been closed is none.
	}
	return targets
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
