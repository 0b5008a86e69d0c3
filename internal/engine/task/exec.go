package task

import (
	"cmp"

	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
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

// readExecUsers sets [Process.OpenToItsRoot].
func (c *capturer) readExecUsers(p *tracee.Process) {
	saved := c.procs[p.Tgid]
	if saved.Dumpable {
		return
	}
	var r kernel.Reader
	_, actors := c.init.Threads[0].Namespaces(&r)
	_, own := p.Threads[0].Namespaces(&r)
	if own == actors {
		return
	}
	holder, kind := "mm", "mm_struct"
	if kernel.Has("task_struct", "exec_state") {
		holder, kind = "exec_state", "task_exec_state"
	}
	saved.OpenToItsRoot = r.Field(kind, r.Field("task_struct", r.FindTask(p.Pid), holder), "user_ns") == own && r.Err == nil
}

// mayExecInside reports whether p needs an exec in its user namespace for that, which would change nothing else that it has.
func (p *Process) mayExecInside(parent *Process) bool {
	return p.OpenToItsRoot && p.Shares == 0 && p.LoginUID == nil && (p.Executed || parent == nil || parent.Session != p.Session)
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
func (tree *Tree) execInit(p *tracee.Process, pid pidns.ActorPID) error {
	first := p.Threads[0]
	mask := first.Mask
	var err error
	if args := []string{"init"}; p.Confined || p.Landlocked {
		born := tree.routeOf(pid).born
		err = execConfined(p, args, cmp.Or(born.ids, &Credentials{}), tree.state.Nested.Users(born.In[nest.User]))
	} else {
		err = p.Exec("/proc/self/exe", args, nil)
	}
	if first.Mask = mask; err != nil {
		return err
	}
	return p.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_NAME, "init")) // A call with a buffer maps the scratch memory.
}

// levelled returns the ids with which to join those users, so as to take c's later and lose none to an exec in between.
// An id that has no mapping there cannot be taken again, so it stands in for those that have.
func (c *Credentials) levelled(users *nest.Users) *Credentials {
	level := func(ids [4]uint32, m nest.IDMap) [4]uint32 {
		if stranded(m, ids) {
			return ids
		}
		common := ids[effectiveID]
		for _, i := range []int{realID, savedID, effectiveID} {
			if _, mapped := m.Inner(ids[i]); !mapped {
				common = ids[i]
			}
		}
		for _, i := range []int{realID, savedID, effectiveID} {
			if _, mapped := m.Inner(ids[i]); mapped {
				ids[i] = common
			}
		}
		return ids
	}
	entry := *c
	if entry.UIDs, entry.GIDs = level(c.UIDs, users.UIDs), level(c.GIDs, users.GIDs); entry.UIDs == c.UIDs && entry.GIDs == c.GIDs {
		return c
	}
	return &entry
}

// The places of the ids in [Credentials].
const realID, effectiveID, savedID, filesID = 0, 1, 2, 3

// differs reports whether that user or group id is not the effective one.
func (c *Credentials) differs(i int) bool {
	return c.UIDs[i] != c.UIDs[effectiveID] || c.GIDs[i] != c.GIDs[effectiveID]
}

// execKeepsAmbient reports whether an exec leaves those capabilities to a process whose real and effective ids differ.
var execKeepsAmbient = func() bool {
	const since = 6<<16 | 17<<8
	version, _ := features.LinuxVersionCode() // An unknown one counts as old.
	return version >= since
}

// execConfined is for a process that may have no proc, and has those ids among those users. It keeps its capabilities as ambient ones.
// One that would lose them, or an id, goes without. See journal/bugs/kernel-6-five-small-states.md.
func execConfined(p *tracee.Process, args []string, ids *Credentials, users *nest.Users) error {
	if ids.differs(realID) && !execKeepsAmbient() || stranded(users.UIDs, ids.UIDs) || stranded(users.GIDs, ids.GIDs) {
		return nil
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
	if ids.differs(savedID) || ids.differs(filesID) { // The exec makes both the effective one.
		before.Add("group ids", unix.SYS_SETREGID, -1, -1) // So does this for that of files. Otherwise the exec drops the capabilities.
		ids.setIDs(&after, users, ids)
	}
	first := p.Threads[0]
	return script.Steps(func() error { return run(&before, first) }, func() error { return p.ExecFile(given[0], args) }, func() error { return run(&after, first) })
}
