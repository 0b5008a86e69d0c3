package tracee

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

const (
	// Each tracer has one lane of the scratch. A large batch takes them all.
	laneSize    = 64 << 10
	scratchSize = maxTracers * laneSize
	// nicheSize is how much of the vDSO's tail holds code.
	nicheSize = 384
)

// ScratchRange is where the scratch memory goes unless a program has something there.
var ScratchRange = page.Range{Start: inject.ScratchHint, End: inject.ScratchHint + scratchSize}

// A space is an address space, which processes may share.
type space struct {
	users atomic.Int32
	mem   func() (int, error)
	fd    int

	gates restart.GateCache

	mu      sync.RWMutex // Held for reading to use one lane, for writing to use the niche or all lanes.
	scratch uint64       // 0 until it is mapped.
	niche   uint64       // 0 until it is found.
}

func newSpace(tid pidns.HostPID) *space {
	s := &space{fd: -1}
	s.mem = sync.OnceValues(func() (_ int, err error) {
		s.fd, err = unix.Open(hostproc.Path(tid, "mem"), unix.O_RDWR|unix.O_CLOEXEC, 0)
		return s.fd, hostproc.Gone(err)
	})
	return s
}

func (s *space) drop() {
	if s.users.Add(-1) == 0 && s.fd >= 0 {
		unix.Close(s.fd)
	}
}

// transfer uses the mem file with plain, and has the tracer make the request forced where the kernel refuses that.
func (p *Process) transfer(plain func(int, []byte, int64) (int, error), forced int, b []byte, addr int64) (done int, err error) {
	s := p.space
	if s.users.Load() == 0 {
		return 0, errReleased
	}
	fd, err := s.mem()
	for err == nil && done < len(b) {
		var n int
		if n, err = plain(fd, b[done:], addr+int64(done)); n == 0 {
			err = hostproc.ErrGone
		} else if errors.Is(err, unix.EIO) {
			n, err = p.force(forced, b[done:], addr+int64(done))
		}
		done += max(n, 0)
	}
	if err != nil {
		return done, fmt.Errorf("memory at %#x: %w", addr+int64(done), err)
	}
	return done, nil
}

// Scratch returns the address of the scratch memory, or 0 if it is not mapped.
func (p *Process) Scratch() uint64 {
	p.space.mu.RLock()
	defer p.space.mu.RUnlock()
	return p.space.scratch
}

// MoveScratch moves the scratch memory of a process from [Thread.Clone] to addr.
// Nothing else may use the process meanwhile.
func (p *Process) MoveScratch(addr uint64) error {
	old := p.Scratch()
	if old == addr {
		return nil
	}
	if max(old, addr)-min(old, addr) < scratchSize { // mremap refuses ranges that overlap.
		aside, err := p.Syscall(unix.SYS_MMAP, inject.ScratchHint+1<<30, scratchSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, ^uint64(0), 0)
		if err == nil {
			err = p.remapScratch(aside)
		}
		if err != nil {
			return err
		}
	}
	return p.remapScratch(addr)
}

func (p *Process) remapScratch(addr uint64) error {
	if _, err := p.Syscall(unix.SYS_MREMAP, p.Scratch(), scratchSize, scratchSize, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, addr); err != nil {
		return fmt.Errorf("move scratch memory: %w", err)
	}
	p.space.scratch = addr
	return nil
}

// mapScratch makes sure that the scratch memory is there. It runs on t's tracer.
func (t *Thread) mapScratch() error {
	if t.Process.Scratch() != 0 {
		return nil
	}
	s := t.Process.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scratch != 0 {
		return nil
	}
	r, err := t.stepLocked(t.mapping())
	if err == nil && errors.Is(r.Err, unix.ENOMEM) {
		r, err = t.scratchFromStackLocked()
	}
	return t.mapped(r, err)
}

func (*Thread) mapping() inject.Call {
	return inject.NewCall(unix.SYS_MMAP, inject.ScratchHint, scratchSize, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, -1, 0)
}

func (t *Thread) mapped(r inject.Result, err error) error {
	if err != nil {
		return err
	}
	if obstacle.In(r.Err) {
		return r.Err
	} else if r.Err != nil {
		return Unsupported("pid %d, which may not map 1 MiB of executable memory (%v)", t.Process.NSPid, r.Err)
	}
	t.Process.space.scratch = r.Value
	return nil
}

// unmapScratch removes the scratch memory. It runs on t's tracer.
func (t *Thread) unmapScratch() error {
	s := t.Process.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scratch == 0 {
		return nil
	}
	return t.unmapped(t.stepLocked(t.unmapping()))
}

func (t *Thread) unmapping() inject.Call {
	return inject.NewCall(unix.SYS_MUNMAP, t.Process.space.scratch, scratchSize)
}

func (t *Thread) unmapped(r inject.Result, err error) error {
	t.Process.space.scratch = 0
	return errors.Join(err, r.Err)
}

// setScratches maps or unmaps the scratch memory of the programs that the tracer's threads lead, side
// by side. It passes over spaces that are in use, because waiting with others locked could deadlock.
func (tr *tracer) setScratches(wanted bool, which func(*Thread) bool) (err error) {
	call, done := (*Thread).unmapping, (*Thread).unmapped
	if wanted {
		call, done = (*Thread).mapping, (*Thread).mapped
	}
	var leaders []*Thread
	for _, t := range tr.members() {
		if p := t.Process; t == p.Caller() && !p.made && t.state == stopped && which(t) && p.space.mu.TryLock() {
			if (p.space.scratch != 0) == wanted {
				p.space.mu.Unlock()
			} else {
				leaders = append(leaders, t)
			}
		}
	}
	stepEachLocked(leaders, call, func(t *Thread, r inject.Result, failure error) {
		if !wanted || !errors.Is(r.Err, unix.ENOMEM) { // Its first call then tries another way.
			err = cmp.Or(err, unlessGone(done(t, r, failure)))
		}
		t.Process.space.mu.Unlock()
	})
	return err
}

// VDSO returns this kernel's vDSO as a process first sees it. The caller must not change it.
func VDSO() ([]byte, error) { return ownVDSO() }

var ownVDSO = sync.OnceValues(func() ([]byte, error) {
	r, err := mappedVDSO(pidns.Self())
	if err != nil {
		return nil, err
	}
	mem, err := os.Open("/proc/self/mem")
	if err != nil {
		return nil, err
	}
	defer mem.Close()
	image := make([]byte, r.End-r.Start)
	if _, err := mem.ReadAt(image, int64(r.Start)); err != nil {
		return nil, err
	}
	f, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return nil, fmt.Errorf("parse the vDSO: %w", err)
	}
	for _, segment := range f.Progs {
		if segment.Off+segment.Filesz > uint64(len(image)-nicheSize) {
			return nil, errors.New("this kernel's vDSO has no unused tail")
		}
	}
	return image, nil
})

// ErrNoVDSO is the error of [Process.VDSOStart] for a process that has unmapped it, as Valgrind does.
var ErrNoVDSO = errors.New("the process has no vDSO")

// VDSOStart returns where the process has this kernel's vDSO.
func (p *Process) VDSOStart() (uint64, error) {
	r, err := mappedVDSO(p.Pid)
	return r.Start, err
}

func readMaps(pid pidns.HostPID) ([]*procfs.ProcMap, error) {
	proc, err := procfs.NewProc(int(pid))
	if err != nil {
		return nil, hostproc.Gone(err)
	}
	maps, err := proc.ProcMaps()
	if err != nil {
		return nil, hostproc.Gone(err)
	}
	return maps, nil
}

func mappedVDSO(pid pidns.HostPID) (page.Range, error) {
	maps, err := readMaps(pid)
	if err != nil {
		return page.Range{}, err
	}
	for _, m := range maps {
		if m.Pathname == "[vdso]" {
			return page.Range{Start: uint64(m.StartAddr), End: uint64(m.EndAddr)}, nil
		}
	}
	if len(maps) == 0 {
		return page.Range{}, hostproc.ErrGone
	}
	return page.Range{}, ErrNoVDSO
}

// nicheLocked returns the address of the unused tail of the process's vDSO, or else of other code.
func (p *Process) nicheLocked() (uint64, error) {
	if p.space.niche != 0 {
		return p.space.niche, nil
	}
	image, err := VDSO()
	if err != nil {
		return 0, err
	}
	used := image[:len(image)-nicheSize]
	// The auxiliary vector is much quicker to read than the mappings, but may be stale.
	auxv, err := hostproc.ReadFile(p.Path("auxv"))
	if err != nil {
		return 0, err
	}
	const atSysinfoEhdr = 33
	var base uint64
	for ; len(auxv) >= 16 && base == 0; auxv = auxv[16:] {
		if le.Uint64(auxv) == atSysinfoEhdr {
			base = le.Uint64(auxv[8:])
		}
	}
	found := make([]byte, len(used))
	if _, err := p.ReadAt(found, int64(base)); err != nil || !bytes.Equal(found, used) {
		r, err := mappedVDSO(p.Pid)
		if err != nil && !errors.Is(err, ErrNoVDSO) {
			return 0, err
		}
		base = r.Start
	}
	niche := base + uint64(len(used))
	if base == 0 || p.mayNotRun(base) {
		if niche, err = p.tailOfCode(); err != nil {
			return 0, err
		}
	}
	for _, t := range p.Threads {
		if !p.made && t.caughtAt-niche < nicheSize {
			return 0, fmt.Errorf("thread %d is still leaving an earlier cut: %w", t.NSTid, obstacle.Busy)
		}
	}
	p.space.niche = niche
	return niche, nil
}
