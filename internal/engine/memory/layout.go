package memory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// describe saves what the kernel knows of an address space apart from its pages.
func (c *Pending) describe(pt *part, p *tracee.Process) (err error) {
	if pt.state.Exe, err = c.table.AddAt(pt.stamp.exe, func() string { return p.Path("exe") }); err != nil {
		return fmt.Errorf("executable: %w", err)
	}
	if pt.recall() {
		return nil
	}
	if err = pt.read(p); err == nil {
		pt.remember(p)
	}
	return err
}

// read finds the part's layout, settings and mappings.
func (pt *part) read(p *tracee.Process) (err error) {
	if pt.state.Layout, err = readLayout(p.Pid); err != nil {
		return err
	}
	if err := learnSettings(p, &pt.state); err != nil {
		return err
	}
	return pt.list(p)
}

// knownSettings maps the fields of the kernel's mm_struct that decide what askKernel
// answers to those answers. Few combinations ever occur.
var knownSettings sync.Map

// learnSettings is askKernel, without a call in the process if the kernel can be read.
func learnSettings(p *tracee.Process, as *AddressSpace) error {
	var r kernel.Reader
	mm := r.Task(p.Pid, p.Threads[0].Address()).Follow("mm", "mm_struct")
	fields := [...]uint64{mm.Number("flags"), mm.Number("def_flags")}
	as.Layout.Brk = mm.Number("brk")
	if known, ok := knownSettings.Load(fields); ok && r.Err == nil {
		as.Settings = known.(Settings)
		return nil
	}
	err := askKernel(p.InMemory(), as)
	if err == nil && r.Err == nil {
		knownSettings.Store(fields, as.Settings)
	}
	return err
}

// askKernel gets what only the process itself can find out.
func askKernel(p *tracee.Process, as *AddressSpace) error {
	filter, err := hostproc.ReadFile(p.Path("coredump_filter"))
	if err != nil {
		return err
	}
	if as.Settings.CoredumpFilter, err = strconv.ParseUint(string(bytes.TrimSpace(filter)), 16, 32); err != nil {
		return fmt.Errorf("coredump_filter: %w", err)
	}
	if _, err := p.Batch(nil); err != nil { // It maps the scratch memory.
		return err
	}
	// The scratch memory is new, so it is locked only under mlockall(MCL_FUTURE),
	// and its unused end is resident only without MCL_ONFAULT.
	probe, resident := p.Reserved()[0].End-page.Size, make([]byte, 1)
	calls := []inject.Call{
		inject.NewCall(unix.SYS_BRK, 0),
		inject.NewCall(unix.SYS_PRCTL, unix.PR_GET_THP_DISABLE),
		inject.NewCall(unix.SYS_MINCORE, probe, page.Size, resident),
		inject.NewCall(unix.SYS_MSYNC, probe, page.Size, unix.MS_INVALIDATE),
	}
	results, err := p.Batch(calls)
	if err != nil {
		return err
	}
	if err := errors.Join(results[1].Err, results[2].Err); err != nil {
		return fmt.Errorf("read settings: %w", err)
	}
	as.Layout.Brk, as.Settings.THPDisable = results[0].Value, results[1].Value
	if errors.Is(results[3].Err, unix.EBUSY) {
		as.Settings.LockFuture = unix.MCL_FUTURE
		if resident[0]&1 == 0 {
			as.Settings.LockFuture |= unix.MCL_ONFAULT
		}
	}
	return nil
}

func readLayout(tid pidns.HostPID) (l Layout, err error) {
	// A thread's own stat file does not add up the times of all threads.
	text, err := hostproc.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", tid))
	if err != nil {
		return l, err
	}
	const firstAfterName = 3 // fields are numbered as in proc_pid_stat(5)
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	for number, to := range map[int]*uint64{
		26: &l.StartCode, 27: &l.EndCode, 28: &l.StartStack, 45: &l.StartData, 46: &l.EndData,
		47: &l.StartBrk, 48: &l.ArgStart, 49: &l.ArgEnd, 50: &l.EnvStart, 51: &l.EnvEnd,
	} {
		if number-firstAfterName >= len(fields) {
			return l, fmt.Errorf("stat has no field %d", number)
		}
		if *to, err = strconv.ParseUint(string(fields[number-firstAfterName]), 10, 64); err != nil {
			return l, fmt.Errorf("stat: %w", err)
		}
	}
	l.Auxv, err = hostproc.ReadFile(pidDir(tid) + "/auxv")
	l.Auxv = bytes.Clone(l.Auxv)
	return l, err
}

// call returns the call that gives a process this layout, and the executable
// behind exe unless that is -1.
func (l Layout) call(exe int) inject.Call {
	arg := inject.Struct{Pointers: map[int]any{88: bytes.Clone(l.Auxv)}, Data: amd64.Words(
		l.StartCode, l.EndCode, l.StartData, l.EndData, l.StartBrk, l.Brk, l.StartStack,
		l.ArgStart, l.ArgEnd, l.EnvStart, l.EnvEnd, 0, uint64(len(l.Auxv))|uint64(uint32(exe))<<32,
	)}
	return inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, arg, len(arg.Data))
}

// restoreEarly applies the settings that mappings depend on.
func (s Settings) restoreEarly(p *tracee.Process) error {
	if err := os.WriteFile(p.Path("coredump_filter"), fmt.Appendf(nil, "%#x", s.CoredumpFilter), 0); err != nil {
		return err
	}
	err := p.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, s.THPDisable&1, s.THPDisable&^1))
	if errors.Is(err, unix.EINVAL) { // An older kernel makes no exceptions.
		return p.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, s.THPDisable&1))
	}
	return err
}
