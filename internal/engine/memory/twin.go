package memory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A twin is a stopped fork of a process, which keeps its private pages as they
// were at the cut. It is init's child, holds no descriptor or shared mapping,
// never runs, and dies with the worker.
type twin struct {
	proc     *tracee.Process
	mem      int
	lacking  page.Ranges // where it cannot stand in for the process
	headroom func()
}

// beyondTwins returns the mappings whose pages no twin can keep. A fork lacks some. It loses
// those of a file, even its private ones, when that is truncated.
func beyondTwins(vmas []vma) page.Ranges {
	return spansOf(vmas, func(v *vma) bool { return v.Flags&(DontFork|WipeOnFork) != 0 || v.Kind == PrivateFile })
}

// wantsTwin reports whether a twin would make the pause shorter.
func (c *Pending) wantsTwin(pt *part) bool {
	if m := c.tracker.Method; m != Auto {
		return m == Twin
	}
	gain := pt.own.Subtract(beyondTwins(pt.vmas)).Len()
	return copyTime(gain, c.ready) > forkTime(pt.data.Len()) && c.tracker.forkable(c.inTwins.Add(gain))
}

// fork makes a twin of p, or returns nil.
func (c *Pending) fork(pt *part, p *tracee.Process) *twin {
	tw := &twin{mem: -1, headroom: func() {}}
	if err := c.makeTwin(tw, pt, p); err != nil {
		slog.Debug("no twin for this cut", "pid", p.NSPid, "error", err)
		tw.end()
		tw = nil
	}
	pt.twinless = tw == nil
	return tw
}

func (c *Pending) makeTwin(tw *twin, pt *part, p *tracee.Process) error {
	// At worst the actor writes, and so duplicates, every page. Page tables come on top.
	size := int64(pt.data.Len())
	size += size/64 + 4<<20
	if available, err := hostMemory(); err != nil || available < size {
		return errors.Join(errors.New("the host is short of memory"), err)
	}
	release, err := c.tracker.cgroup.Headroom(size)
	if err != nil {
		return err
	}
	tw.headroom = release
	if tw.proc, err = c.forkOrphan(p); err != nil {
		return err
	}
	// If memory runs out all the same, the kernel takes the twin first.
	if err := os.WriteFile(tw.proc.Path("oom_score_adj"), []byte("1000"), 0); err != nil {
		return err
	}
	if tw.mem, err = openProc(tw.proc.Path("mem")); err != nil {
		return err
	}
	// With no command line, searches for the program do not find its twin.
	blank := pt.state.Layout
	blank.ArgEnd, blank.EnvEnd, blank.Auxv = blank.ArgStart, blank.EnvStart, nil
	calls := []inject.Call{blank.call(-1), inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)}
	// A mapping would keep its file's locks after the actor has let go of them, and its program from being replaced.
	for _, r := range spansOf(pt.vmas, func(v *vma) bool {
		return v.Kind == SharedFile || v.Kind == PrivateFile || v.Kind == Segment || v.locks != 0
	}) {
		calls = append(calls, inject.NewCall(unix.SYS_MUNMAP, r.Start, r.Len()))
	}
	if err := tw.proc.Run(calls...); err != nil {
		return err
	}
	if err := tw.leaveProgram(blank); err != nil {
		return fmt.Errorf("it would keep its program's file from being written: %w", err)
	}
	lacking, err := notInherited(tw.proc, pt.vmas, pt.own)
	tw.lacking = lacking.Union(beyondTwins(pt.vmas))
	return err
}

// noProgram is an empty file that may be executed.
var noProgram = sync.OnceValues(func() (int, error) { return unix.MemfdCreate("stet-twin", unix.MFD_CLOEXEC|unix.MFD_EXEC) })

// leaveProgram gives the twin another executable, as nobody could write to its own. That takes a capability, for which it makes a user namespace.
// The kernel refuses one under chroot.
func (tw *twin) leaveProgram(layout Layout) error {
	empty, err := noProgram()
	if err != nil {
		return err
	}
	given, err := tw.proc.GiveFDs([]int{empty})
	if err != nil {
		return err
	}
	return tw.proc.Run(inject.NewCall(unix.SYS_UNSHARE, unix.CLONE_NEWUSER), layout.call(given[0]), inject.NewCall(unix.SYS_CLOSE, given[0]))
}

func hostMemory() (available int64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0, err
	}
	return int64(*info.MemAvailableBytes), nil
}

// parent returns p's parent, or nil if that is init.
func (c *Pending) parent(p *tracee.Process) *tracee.Process {
	for _, q := range c.procs {
		if q.Tgid == p.Threads[0].Status.PPid {
			return q
		}
	}
	return nil
}

// goBetween returns a child of init that shares p's memory, which makes it cheap.
func (c *Pending) goBetween(p *tracee.Process) (*tracee.Process, error) {
	if p.Threads[0].Status.Depth > 0 {
		return nil, errors.New("the init of its pid namespace adopts orphans")
	}
	if c.parent(p) == nil {
		return p.Fork(unix.CLONE_VM | unix.CLONE_FILES | unix.CLONE_PARENT)
	}
	for q, flag := p, make([]byte, 4); q != nil; q = c.parent(q) {
		if _, err := q.Call(unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, flag); err != nil {
			return nil, err
		} else if flag[0] != 0 {
			return nil, fmt.Errorf("pid %d adopts orphans", q.NSPid)
		}
	}
	return p.ForkOrphan()
}

// forkOrphan returns a fork of p that is init's child, with no descriptors and in
// another session.
func (c *Pending) forkOrphan(p *tracee.Process) (*tracee.Process, error) {
	between, err := c.goBetween(p)
	if err != nil {
		return nil, err
	}
	defer between.Kill() //nolint:errcheck // it dies with its tracer at the latest
	for _, call := range []inject.Call{
		inject.NewCall(unix.SYS_CLOSE_RANGE, 0, ^uint32(0), unix.CLOSE_RANGE_UNSHARE),
		inject.NewCall(unix.SYS_SETSID),
		inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_NAME, "stet-twin"),
	} {
		if _, err := between.Call(call.Nr, call.Args...); err != nil {
			return nil, err
		}
	}
	return between.Fork(0)
}

// notInherited returns the mappings whose dirty pages a fork lacks. It gets a
// mapping's pages all or not at all, as under MADV_DONTFORK and MADV_WIPEONFORK.
func notInherited(fork *tracee.Process, vmas []vma, dirty page.Ranges) (out page.Ranges, err error) {
	pagemap, err := openProc(fork.Path("pagemap"))
	if err != nil {
		return nil, err
	}
	defer unix.Close(pagemap)
	for i := range vmas {
		r := vmas[i].span()
		dirty = dirty[sort.Search(len(dirty), func(i int) bool { return dirty[i].End > r.Start }):]
		if len(dirty) == 0 || dirty[0].Start >= r.End {
			continue
		}
		first := max(r.Start, dirty[0].Start)
		found, err := matches(pagemap, page.Range{Start: first, End: first + page.Size}, query{any: isPresent | isSwapped, report: isPresent})
		if err != nil {
			return nil, err
		}
		if len(found) == 0 {
			out = out.Append(r)
		}
	}
	return out, nil
}

// drain stages the pages of a part's twin, if it has one, and ends it. The twin
// gives up each page as soon as it can, so that the actor need not duplicate it.
func (c *Pending) drain(ctx context.Context, pt *part) error {
	tw := pt.twin
	if tw == nil {
		return nil
	}
	defer tw.end()
	const worthwhile = 1 << 20
	pages := pt.own.Subtract(tw.lacking)
	private := spansOf(pt.vmas, func(v *vma) bool { return v.Kind.private() })
	tw.forget(slices.DeleteFunc(private.Subtract(pages), func(r page.Range) bool { return r.Len() < worthwhile }))
	pagemap, err := openProc(tw.proc.Path("pagemap"))
	if err != nil {
		return errors.Join(tw.check(), err)
	}
	defer unix.Close(pagemap)
	var done uint64
	for slice := range pages.Batches(page.Ceil(uint64(c.tracker.allowance / 8))) {
		if err := c.copy(ctx, pt, source{mem: tw.mem, stopped: tw.proc}, slice); err != nil {
			return errors.Join(tw.check(), err)
		}
		end := slice[len(slice)-1].End
		if err := errors.Join(pt.checkCopied(pagemap, slice), tw.check()); err != nil {
			return err
		}
		tw.forget(private.Intersect(page.Ranges{{Start: done, End: end}}))
		done = end
	}
	return nil
}

// check fails if the twin has been killed. The kernel may reap the memory of a
// process that it kills for want of memory, and reads then give zeros.
func (tw *twin) check() error {
	if _, err := tw.proc.Syscall(unix.SYS_GETPID); err != nil {
		return fmt.Errorf("twin: %w", err)
	}
	return nil
}

func (tw *twin) forget(pages page.Ranges) {
	var calls []inject.Call
	for _, r := range pages {
		calls = append(calls, inject.NewCall(unix.SYS_MUNMAP, r.Start, r.Len()))
	}
	_, _ = tw.proc.Batch(calls) // only saves memory
}

// end kills the twin. It may be called again, and on nil.
func (tw *twin) end() {
	if tw == nil {
		return
	}
	if tw.proc != nil {
		if err := tw.proc.Kill(); err != nil {
			slog.Warn("cannot end a twin", "pid", tw.proc.Pid, "error", err)
		}
	}
	if tw.mem >= 0 {
		unix.Close(tw.mem)
	}
	tw.headroom()
	tw.proc, tw.mem, tw.headroom = nil, -1, func() {}
}
