package task

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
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
	err := p.Exec("/proc/self/exe", []string{"init"}, nil)
	if first.Mask = mask; err != nil {
		return err
	}
	return p.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_NAME, "init")) // A call with a buffer maps the scratch memory.
}
