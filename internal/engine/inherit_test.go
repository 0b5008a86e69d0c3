package engine_test

import (
	"context"
	"errors"
	"io"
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
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee"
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
	restoreBesideAFork(t, a, func(fork func()) page.Source { return forkingSource{a.Store, fork} }, func() {
		for _, target := range openFiles() {
			if strings.Contains(target, file) {
				t.Error("the restore still has the file open as it waits")
			}
		}
	})
}

// Such a child keeps a copy of a host file open for writing, and so from being leased. It is not parallel either.
func TestARestoreWaitsForForksBeforeItUsesTheFilesThatItHasWritten(t *testing.T) {
	dir, err := os.MkdirTemp("/usr/lib", "stet-test-")
	must(t, err)
	defer os.RemoveAll(dir)
	const content = "saved"
	must(t, errors.Join(os.Chmod(dir, 0o755), os.WriteFile(dir+"/file", []byte(content), 0o644)))
	a := enginetest.New(t)
	a.Start("sh", "-c", "exec 3<"+dir+"/file; echo running; read -r line").Expect("running\n")
	a.Cut()
	must(t, os.Remove(dir+"/file"))
	var fork func()
	a.HostFiles, err = fileref.OpenCache(t.TempDir(), func(_ context.Context, _ fileref.HostFile, w io.Writer) error {
		fork()
		_, err := io.WriteString(w, content)
		return err
	})
	must(t, err)
	a.Reboot()
	restoreBesideAFork(t, a, func(f func()) page.Source { fork = f; return a.Store }, func() {
		if pids, _ := tracee.Walk(a.Sandbox.Pid()); len(pids) > 1 {
			t.Error("the restore has made its processes before it waits")
		}
	})
}

// restoreBesideAFork gives source a function that stands in for a fork, and calls waiting while the restore waits for that child.
func restoreBesideAFork(t *testing.T, a *enginetest.Actor, source func(fork func()) page.Source, waiting func()) {
	earlier, executed := slices.Collect(maps.Values(openFiles())), make(chan struct{})
	execute := sync.OnceFunc(func() { close(executed) })
	defer execute()
	src := source(sync.OnceFunc(func() {
		for link, target := range openFiles() {
			if !strings.HasPrefix(target, "pipe:") || slices.Contains(earlier, target) {
				continue
			}
			if f, err := os.OpenFile(link, os.O_RDWR, 0); err == nil {
				go func() { <-executed; f.Close() }()
			}
		}
	}))
	restored := make(chan error, 1)
	go func() { restored <- a.Tree.Restore(t.Context(), slices.Clone(a.Last.State), src) }()
	for stacks := make([]byte, 4<<20); !waitsForFork.Match(stacks[:runtime.Stack(stacks, true)]); time.Sleep(10 * time.Millisecond) {
		if len(restored) > 0 {
			t.Fatalf("the restore has ended with %v before the child has executed", <-restored)
		}
	}
	waiting()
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
