package task

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

const lastSignal = 64

// A Tree is a process tree that is being restored.
type Tree struct {
	// Procs holds the live processes by their pids, init included.
	Procs map[pidns.ActorPID]*tracee.Process

	state    *State
	saved    map[pidns.ActorPID]*Process
	threads  map[pidns.ActorPID]*tracee.Thread
	tables   map[pidns.ActorPID]int
	init     *tracee.Process
	ceilings []unix.Rlimit
	ending   sync.Mutex // Held while a helper lends its clock, as there may be room for only a few.
	// entered has the threads that are in their working directories already.
	entered map[pidns.ActorPID]bool

	routes        map[pidns.ActorPID]*route // Nil unless the actor has made namespaces.
	pidNamespaces map[*tracee.Process]nest.ID
	domains       domains
	birthGroup    pidns.ActorPID // For the next fork.
}

// Build makes the saved processes and threads under a new init, with their ids, sessions
// and groups. They are stopped copies of init, with all its capabilities and descriptors.
// Of their registers only Rip is set so far. tables numbers the descriptor table of each thread that does not have its first's.
// It calls founded for each new session before its leader has any child in it, and
// copying before each [Fork] that copies an address space, which reports whether the child needs any of that.
// It passes ending the pids of the zombies while they still live.
func Build(state *State, tables map[pidns.ActorPID]int, init *tracee.Process, files *fileref.Opener, founded func(*tracee.Process) error, copying func(*tracee.Process) (bool, error), ending func(pids map[pidns.ActorPID]bool) error) (*Tree, error) {
	steps, routes, err := state.planRoutes()
	if err != nil {
		return nil, err
	}
	tree := &Tree{
		Procs: map[pidns.ActorPID]*tracee.Process{initPid: init}, threads: map[pidns.ActorPID]*tracee.Thread{initPid: init.Threads[0]},
		state: state, entered: map[pidns.ActorPID]bool{}, saved: map[pidns.ActorPID]*Process{}, tables: tables, init: init, routes: routes, pidNamespaces: map[*tracee.Process]nest.ID{},
	}
	for _, p := range state.Processes {
		tree.saved[p.Pid] = p
	}
	var s script.Script
	queryLimits(&s, &tree.ceilings)
	if err := run(&s, init.Threads[0]); err != nil {
		return nil, err
	}
	tree.planDomains(steps)
	delayed := map[int][]*Process{}
	for _, p := range state.Processes {
		if before := tree.routeOf(p.Pid).delay; before > 0 {
			delayed[before] = append(delayed[before], p)
		}
	}
	for i, st := range steps {
		inherits := false
		if st.op == opForkHelper || st.op == opFork && tree.saved[st.arg].Shares&unix.CLONE_VM == 0 {
			if inherits, err = copying(tree.Procs[st.pid]); err != nil {
				return nil, err
			}
		}
		err := tree.take(st, tree.domains.before[i], founded, inherits)
		for next := delayed[i+1]; err == nil && len(next) > 0; next = next[1:] {
			err = tree.cloneThreads(next[0])
		}
		if err != nil {
			return nil, fmt.Errorf("build the process tree: %w", err)
		}
	}
	restrict := func(saved *Process, _ *tracee.Process) error { return tree.restrictScoped(saved) }
	if err := script.Steps(func() error { return tree.eachLive(tree.logIn) }, tree.settleAll, func() error { return tree.eachLive(restrict) }); err != nil {
		return nil, err
	}
	zombies := map[pidns.ActorPID]bool{}
	for _, p := range state.Processes {
		zombies[p.Pid] = len(p.Threads) == 0
	}
	if err := errors.Join(ending(zombies), tree.enterEnding(files, zombies)); err != nil {
		return nil, err
	}
	for _, p := range state.Processes {
		if zombies[p.Pid] {
			if err := tree.bury(p); err != nil {
				return nil, fmt.Errorf("restore zombie %d: %w", p.Pid, err)
			}
		}
	}
	return tree, nil
}

// logIn sets the login uid, which children inherit and nothing in a sandbox can unset.
func (tree *Tree) logIn(saved *Process, p *tracee.Process) error {
	if saved.LoginUID == nil {
		return nil
	}
	text := strconv.Itoa(*saved.LoginUID)
	for _, t := range p.Threads {
		fd := inject.ResultOf(0)
		err := t.Run(inject.NewCall(unix.SYS_OPEN, "/proc/thread-self/loginuid", unix.O_WRONLY),
			inject.NewCall(unix.SYS_WRITE, fd, text, len(text)), inject.NewCall(unix.SYS_CLOSE, fd))
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENOENT) {
			slog.Warn("a restored thread has lost its login uid, because this host has its own or none", "tid", t.NSTid, "was", text)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (tree *Tree) take(st step, domain landlock.Domain, founded func(*tracee.Process) error, inherits bool) (err error) {
	p := tree.Procs[st.pid]
	switch st.op {
	case opFork:
		return tree.fork(p, tree.saved[st.arg], domain, inherits)
	case opForkHelper:
		return tree.forkHelper(p, st.arg, domain)
	case opBirthGroup:
		tree.birthGroup = st.arg
	case opRetire:
		err = nest.Reap(p.Threads[0], tree.Procs[st.arg])
		delete(tree.Procs, st.arg)
	case opSetsid:
		if _, err = p.Call(unix.SYS_SETSID); err == nil && tree.saved[st.pid] != nil {
			err = founded(p)
		}
	case opSetpgid:
		_, err = p.Call(unix.SYS_SETPGID, 0, tree.innerID(p, st.arg))
	case opSubreaper:
		_, err = p.Call(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, st.arg)
	}
	return err
}

// fork makes a saved process and its threads, once its forker has domain. inherits says that it needs its copy of the memory.
func (tree *Tree) fork(from *tracee.Process, saved *Process, domain landlock.Domain, inherits bool) error {
	forker := from.Threads[0]
	if from.NSPid == saved.Parent {
		forker = tree.threads[saved.ParentThread]
	}
	if err := tree.restrict(forker, domain); err != nil {
		return err
	}
	flags := saved.Shares
	if from.NSPid != saved.Parent && tree.saved[from.NSPid] != nil {
		flags |= unix.CLONE_PARENT
	} else if saved.ExitSignal <= lastSignal { // Some kernels' clone takes one beyond, and never sends it.
		flags |= uint64(saved.ExitSignal)
	}
	first, err := tree.forkInto(forker, flags, saved.Pid, tree.birthGroup)
	if tree.birthGroup = 0; err != nil {
		return err
	}
	tree.Procs[saved.Pid], tree.threads[saved.Pid] = first.Process, first
	to, parent := tree.routeOf(saved.Pid), tree.saved[saved.Parent]
	if err := tree.follow(first, to.inside); err != nil {
		return err
	}
	if !inherits && (saved.needsExec(parent) || saved.mayExecInside(parent) && to.born.In[nest.User] == saved.namespaces().In[nest.User]) {
		if err := tree.execInit(first.Process, saved.Pid); err != nil {
			return fmt.Errorf("mark pid %d as having executed a program: %w", saved.Pid, err)
		}
	}
	if len(saved.Threads) == 0 {
		return nil
	}
	if saved.Shares&unix.CLONE_VM == 0 {
		if err := first.Process.Spread(); err != nil {
			return err
		}
	}
	// The program may have lowered its limits below what it already holds.
	var s script.Script
	for resource, l := range tree.ceilings {
		if resource != unix.RLIMIT_STACK {
			s.Add("limits", unix.SYS_PRLIMIT64, 0, resource, amd64.Words(l.Max, l.Max), nil)
		}
	}
	if err := errors.Join(first.Process.MoveScratch(saved.Scratch), run(&s, first), tree.restrict(first, tree.domains.atBirth[saved.Pid])); err != nil {
		return err
	}
	if tree.routeOf(saved.Pid).delay > 0 {
		return nil
	}
	return tree.cloneThreads(saved)
}

func (tree *Tree) bury(saved *Process) error {
	p := tree.Procs[saved.Pid]
	delete(tree.Procs, saved.Pid)
	if to := tree.routeOf(saved.Pid); to.founds {
		if err := tree.state.namespaces.Abandon(to.In[nest.Pid]); err != nil {
			return err
		}
	}
	var s script.Script
	s.Add("name", unix.SYS_PRCTL, unix.PR_SET_NAME, string(saved.Exited.Name))
	if c := saved.Exited.Credentials; c != nil {
		tree.applyCredentials(&s, saved.Pid, c)
	}
	if err := run(&s, p.Threads[0]); err != nil {
		return err
	}
	if debugger := tree.threads[saved.Exited.Debugger]; debugger != nil {
		return p.KillUnder(debugger)
	}
	return p.Exit(saved.Exited.Status)
}
