package task

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A parent can move its child to another group only until that executes a program. Nothing
// but an exec marks a process so, and a restored one is a fork.

// forkedOnly is the kernel's PF_FORKNOEXEC.
const forkedOnly = 0x40

// needsExec reports whether anyone could tell that p has not executed a program, and whether it may.
func (p *Process) needsExec(parent *Process) bool {
	return p.Executed && parent != nil && parent.Session == p.Session && p.Shares&^unix.CLONE_FS == 0
}

// Fresh returns the pids of the processes that Build marks so, which it can only if they inherit no memory.
func (s *State) Fresh() map[pidns.ActorPID]bool {
	byPid, fresh := map[pidns.ActorPID]*Process{}, map[pidns.ActorPID]bool{}
	for _, p := range s.Processes {
		byPid[p.Pid] = p
	}
	for _, p := range s.Processes {
		fresh[p.Pid] = p.needsExec(byPid[p.Parent])
	}
	return fresh
}

// execInit has a new copy of init execute init's program. It stays stopped, and has lost only its memory.
func execInit(p *tracee.Process) error {
	first := p.Threads[0]
	mask := first.Mask
	var err error
	if args := []string{"init"}; p.Confined || p.Landlocked {
		err = execConfined(p, args)
	} else {
		err = p.Exec("/proc/self/exe", args, nil)
	}
	if first.Mask = mask; err != nil {
		return err
	}
	return p.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_NAME, "init")) // A call with a buffer maps the scratch memory.
}

// execConfined is for a process that may have no proc, and need not be root. It keeps its capabilities as ambient ones.
// An exec would make a process's several ids one, so such a process goes without.
func execConfined(p *tracee.Process, args []string) error {
	proc, err := procfs.NewProc(int(p.Pid))
	if err != nil {
		return err
	}
	s, err := proc.NewStatus()
	if err != nil || len(slices.Compact(s.UIDs[:])) > 1 || len(slices.Compact(s.GIDs[:])) > 1 {
		return err
	}
	status, err := hostproc.ReadStatus(p.Pid)
	if err != nil {
		return err
	}
	program, err := unix.Open(p.Path("exe"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(program)
	given, err := p.GiveFDs([]int{program})
	if err != nil {
		return err
	}
	var before, after script.Script
	nest.SetCapabilities(&before, status.CapEffective, status.CapPermitted, status.CapPermitted)
	raiseAmbient(&before, status.CapPermitted)
	nest.SetCapabilities(&after, status.CapEffective, status.CapPermitted, 0) // That lowers the ambient ones too.
	after.Add("close", unix.SYS_CLOSE, given[0])
	first := p.Threads[0]
	return script.Steps(func() error { return run(&before, first) }, func() error { return p.ExecFile(given[0], args) }, func() error { return run(&after, first) })
}
