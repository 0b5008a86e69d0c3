package tracee

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A process at its limit of address space or of data can map nothing, and a hard limit cannot be raised
// for it. But the kernel also grows a stack for a read from outside, and then goes by the reader's limits.
// Moving those new pages away takes no more room, and leaves the stack as it was.

// scratchFromStackLocked is the mapping of the scratch memory for such a process. It runs on t's tracer.
func (t *Thread) scratchFromStackLocked() (inject.Result, error) {
	p, refused := t.Process, inject.Result{Err: unix.ENOMEM}
	// The first thread must not run meanwhile, as the stack is its own.
	if first := p.Threads[0]; first != t && first.Sleep != nil {
		return refused, obstacle.Exposed
	} else if first.Tid != p.Tgid && !hasExited(p.Tgid) {
		return refused, nil
	}
	maps, err := readMaps(p.Pid)
	stack := slices.IndexFunc(maps, func(m *procfs.ProcMap) bool { return m.Pathname == "[stack]" })
	if err != nil || stack < 0 {
		return refused, err
	}
	from, to := uint64(maps[stack].StartAddr)-scratchSize, uint64(inject.ScratchHint)
	for _, m := range maps { // They are in order.
		if uint64(m.StartAddr) < to+scratchSize && uint64(m.EndAddr) > to {
			to = uint64(m.EndAddr)
		}
	}
	if stack > 0 && uint64(maps[stack-1].EndAddr) > from {
		return refused, nil
	}
	if _, err := p.ReadAt(make([]byte, 1), int64(from)); err != nil {
		return refused, nil //nolint:nilerr // The stack cannot grow.
	}
	r, err := t.stepLocked(inject.NewCall(unix.SYS_MREMAP, from, scratchSize, scratchSize, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to))
	if err == nil && r.Err == nil {
		from = to
		r, err = t.stepLocked(inject.NewCall(unix.SYS_MPROTECT, to, scratchSize, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC))
	}
	if err == nil && r.Err != nil {
		_, err = t.stepLocked(inject.NewCall(unix.SYS_MUNMAP, from, scratchSize))
	}
	return inject.Result{Value: to, Err: r.Err}, err
}

func hasExited(tid pidns.HostPID) bool {
	status, _ := hostproc.ReadStatus(tid)
	return status.State == 'Z'
}
