package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Demand lets a restored tree run before its memory is loaded. Until that is done, the tree's
// system calls are slower, some of them wait for it, and so does whatever else would stop a thread:
// a cut or a new command. If the engine lets go before, the tree is lost, and [Attach] refuses it.
type Demand struct {
	// Least is the size below which an address space is loaded at once.
	Least uint64
	// Passing reports whether an error of the source is worth another try. Those never end.
	Passing func(error) bool
	// Turn, if not nil, holds back the load of the pages that nothing has touched until it returns.
	// Its context ends when something waits for them.
	Turn func(context.Context) (done func())
	// Bulk adapts the context of what is loaded in the background until then. Nil means [Gently].
	Bulk func(context.Context) context.Context
	// WorkingSet, if not nil, takes its place for the pages that the tree has used of late, which it needs in order to answer.
	WorkingSet func(context.Context) context.Context
	// Ended is called once for each restore, when its memory is loaded or that is given up.
	// After an error the tree waits for ever, and must be killed.
	Ended func(error)
}

// Gently gives a load half the processors.
func Gently(ctx context.Context) context.Context {
	return page.WithWidth(ctx, max(2, runtime.GOMAXPROCS(0)/2))
}

// A load is the memory that a restore has left to come in.
type load struct {
	*memory.Loader
	ended func(error)
	held  []int32       // Init's copies of the loader's descriptors.
	lost  error         // Set before over is closed.
	over  chan struct{} // Closed once the tree is like any other, or lost.
	once  sync.Once
}

// newLoader returns nil if the tree cannot be loaded on demand.
func (t *Tree) newLoader(d *Demand, s *state) *memory.Loader {
	if _, err := os.Stat(memory.Device); d == nil || err != nil || s.Tasks.Debugged() {
		return nil
	}
	if slices.ContainsFunc(s.Files.Files, func(f fileref.File) bool { return memory.NamesMemory(string(f.Path)) }) {
		return nil
	}
	return memory.NewLoader(t.ctx, d.Least, d.Passing)
}

// beginLoad gives init copies of the loader's descriptors. Were they closed with the
// worker, the pages that are still missing would read as zeros.
func beginLoad(loader *memory.Loader, d *Demand, p *pause) error {
	if loader == nil || len(loader.Userfaults()) == 0 {
		return nil
	}
	given, err := p.Procs[0].GiveFDs(loader.Userfaults())
	if err != nil {
		return err
	}
	p.load = &load{Loader: loader, ended: d.Ended, over: make(chan struct{})}
	for _, fd := range given {
		p.load.held = append(p.load.held, int32(fd))
	}
	first, gently := d.WorkingSet, d.Bulk
	if gently == nil {
		gently = Gently
	}
	if first == nil {
		first = gently
	}
	loader.Start(d.Turn, first, gently)
	return nil
}

// checkWhole returns an error if the actor was left while its memory was loading. It then kills
// the programs, which must not outlive init's descriptors by an instant.
func checkWhole(sb *sandbox.Sandbox) error {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", sb.Pid())) // The pattern is sound.
	if !slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link) // One that has been closed is none.
		return strings.HasSuffix(target, ":[userfaultfd]")
	}) {
		return nil
	}
	pids, err := sb.Cgroup().Procs()
	for _, pid := range pids {
		if pid != sb.Pid() {
			_ = pid.Signal(unix.SIGKILL, func() bool { // It may have ended.
				now, _ := sb.Cgroup().Procs()
				return slices.Contains(now, pid)
			})
		}
	}
	return errors.Join(errors.New("its memory was still being loaded"), err)
}

// end leaves the descriptors of a load that has failed to [Tree.Close]. When the sandbox
// is killed, init may close its own a moment before the others have had their signal.
func (l *load) end(err error) {
	l.once.Do(func() {
		if err != nil {
			l.lost = fmt.Errorf("load memory: %w", err)
		} else {
			l.Close()
		}
		close(l.over)
		l.ended(l.lost)
	})
}

// intercept runs a restored tree while its memory comes in.
func (t *Tree) intercept(p *pause) error {
	l := p.load
	t.streams.open()
	p.whole = false
	// A tracer that reads a missing page waits for it like the program, and only the tree's end frees it once the load has failed.
	unwatch := l.OnFailure(l.end)
	err := p.Intercept(t.ctx, l.Admit, l)
	if err != nil {
		l.Fail(err) // From here on nothing gets past a fault, a fork or a discard.
	}
	if err := errors.Join(err, p.end(false), unwatch()); err != nil {
		return err
	}
	return t.adopt(l)
}

// adopt ends a load that is complete.
func (t *Tree) adopt(l *load) error {
	const patience, rest = 3 * time.Second, 20 * time.Millisecond
	for {
		err := t.inInit(t.ctx, func(init *tracee.Process) error { return closeIn(init, l.held) })
		if err == nil {
			break
		}
		if !obstacle.In(err) || timers.Sleep(t.ctx, rest) != nil { // It may be frozen.
			return err
		}
	}
	// No cut uses the tracker before the load is over. After any failure here the next one
	// copies all of that memory, which only costs time.
	for began, slow := time.Now(), 0; ; {
		err := t.trackLoaded(l, policy.StopLimit(slow))
		if obstacle.In(err, obstacle.SlowStop) {
			slow++
		}
		if !obstacle.In(err) || timers.Sleep(t.ctx, rest) != nil {
			return nil
		} else if time.Since(began) > patience {
			slog.Info(firstCutIsWhole, "error", err)
			return nil
		}
	}
}

const firstCutIsWhole = "the first cut will copy all the memory that was loaded on demand"

// trackLoaded stops the tree, and hands the loader's mappings to the tracker. It returns the error of the stop.
func (t *Tree) trackLoaded(l *load, limit time.Duration) error {
	p, err := t.stop(t.ctx, 0, tracee.Options{Limit: limit})
	if err != nil {
		return err
	}
	err = t.memory.Adopt(l.Loader)
	if _ = p.end(false); err != nil {
		slog.Info(firstCutIsWhole, "error", err)
	}
	return nil
}

// Loaded returns once no memory is left to load on demand, and hurries the load meanwhile.
func (t *Tree) Loaded(ctx context.Context) error {
	l := t.load.Load()
	if l == nil {
		return nil
	}
	l.Hurry()
	select {
	case <-l.over:
		return l.lost
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
