package task

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// run runs a script in t and empties it.
func run(s *script.Script, t *tracee.Thread) error {
	if _, err := s.Run(t); err != nil {
		return fmt.Errorf("pid %d: %w", t.NSTid, err)
	}
	return nil
}

// eachLive calls f for every live process, parents first.
func (tree *Tree) eachLive(f func(*Process, *tracee.Process) error) error {
	for _, saved := range tree.state.Processes {
		if len(saved.Threads) > 0 {
			if err := f(saved, tree.Procs[saved.Pid]); err != nil {
				return err
			}
		}
	}
	return nil
}

// allLive is like eachLive, for several at a time and in any order.
func (tree *Tree) allLive(f func(*Process, *tracee.Process) error) error {
	var g errgroup.Group
	g.SetLimit(4 * runtime.GOMAXPROCS(0))                             // Neighbours share a tracer.
	_ = tree.eachLive(func(saved *Process, p *tracee.Process) error { // The group has the errors.
		g.Go(func() error { return f(saved, p) })
		return nil
	})
	return g.Wait()
}

// enterEnding has threads enter the directories in /proc of processes that are about to become zombies. Some kernels let nobody in afterwards.
// A sandbox's mounts come too late for that.
func (tree *Tree) enterEnding(files *fileref.Opener, zombies map[pidns.ActorPID]bool) error {
	for _, p := range tree.state.Processes {
		for _, t := range p.Threads {
			if t.Directories == nil || p.Namespaces != nil {
				continue
			}
			if pid, _ := files.File(t.Directories.Work).Process(); !zombies[pid] {
				continue
			}
			if err := files.Chdir(tree.threads[t.Tid], t.Directories.Work); err != nil {
				return fmt.Errorf("working directory of pid %d: %w", t.Tid, err)
			}
			tree.entered[t.Tid] = true
		}
	}
	return nil
}

// EnterDirectories gives the threads their working directories and umasks.
func (tree *Tree) EnterDirectories(files *fileref.Opener) error {
	return tree.allLive(func(saved *Process, _ *tracee.Process) error {
		for _, t := range saved.Threads {
			if t.Directories == nil {
				continue
			}
			thread := tree.threads[t.Tid]
			var err error
			if !tree.entered[t.Tid] {
				err = files.Chdir(thread, t.Directories.Work)
			}
			if err := errors.Join(err, thread.Run(inject.NewCall(unix.SYS_UMASK, t.Directories.Umask))); err != nil {
				return fmt.Errorf("working directory of pid %d: %w", t.Tid, err)
			}
		}
		return nil
	})
}

// EnterRoots confines the threads that had changed their root. No file can be opened by
// its saved path in them afterwards.
func (tree *Tree) EnterRoots(files *fileref.Opener) error {
	var changes []func() error // None may be made while another thread has yet to find its own.
	var mu sync.Mutex
	err := tree.allLive(func(saved *Process, _ *tracee.Process) error {
		for _, t := range saved.Threads {
			if t.Directories == nil || t.Directories.Root == 0 {
				continue
			}
			change, err := files.PrepareChroot(tree.threads[t.Tid], t.Directories.Root)
			if err != nil {
				return fmt.Errorf("root directory of pid %d: %w", t.Tid, err)
			}
			mu.Lock()
			changes = append(changes, change)
			mu.Unlock()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return script.Steps(changes...)
}

// Finish restores all that is left, once memory and descriptors are in place. The threads
// then carry on from the cut when their group is released. cut is what the actor's clocks
// showed then, and now reads them.
func (tree *Tree) Finish(cut Clocks, now func() Clocks) error {
	if err := tree.eachLive(tree.stopJob); err != nil {
		return err
	}
	if err := tree.allLive(func(saved *Process, p *tracee.Process) error { return tree.finishProcess(saved, p, cut, now()) }); err != nil {
		return err
	}
	// Whatever changes credentials in a shared address space undoes this for all.
	if err := tree.allLive(func(saved *Process, p *tracee.Process) error {
		var s script.Script
		s.Add("dumpable", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, flag(saved.Dumpable))
		saved.armTimers(&s, cut, now())
		return run(&s, p.Threads[0])
	}); err != nil {
		return err
	}
	if err := tree.eachLive(tree.tieThreads); err != nil {
		return err
	}
	// The steps before may need more than the program has left itself.
	if err := tree.allLive(func(saved *Process, p *tracee.Process) error {
		var s script.Script
		applyLimits(&s, saved.Pid, saved.Limits, tree.ceilings)
		return run(&s, p.Threads[0])
	}); err != nil {
		return err
	}
	return tree.setLastPid()
}

// tieThreads has threads wait for their children's exec, and hands them to their debuggers.
func (tree *Tree) tieThreads(saved *Process, _ *tracee.Process) error {
	for _, t := range saved.Threads {
		if t.Debug != nil {
			var programs [][]byte
			for _, f := range t.Filters {
				programs = append(programs, f.Program)
			}
			tree.threads[t.Tid].Owe(tree.threads[t.Debug.Debugger], t.Debug, programs)
		}
		if t.Vforked == 0 {
			continue
		}
		if err := tree.threads[t.Tid].AwaitVfork(tree.threads[t.Vforked]); err != nil {
			return fmt.Errorf("vfork of pid %d: %w", t.Tid, err)
		}
	}
	return nil
}

func flag(b bool) int {
	if b {
		return 1
	}
	return 0
}

// stopJob repeats the last stop or continuation of a process, and its parent's wait for it.
func (tree *Tree) stopJob(saved *Process, p *tracee.Process) (err error) {
	switch {
	case saved.Stopped != 0:
		if err = p.StopJob(unix.Signal(saved.Stopped)); err == nil && !saved.Unreported {
			parent := tree.Procs[saved.Parent]
			_, err = parent.Call(unix.SYS_WAITID, unix.P_PID, tree.innerID(parent, saved.Pid), nil, unix.WSTOPPED|unix.WNOHANG|unix.WALL, nil)
		}
	case saved.Unreported:
		if err = p.StopJob(unix.SIGSTOP); err == nil {
			// The parent is told once the thread has run again.
			err = p.Run(inject.NewCall(unix.SYS_KILL, p.OwnPid(), unix.SIGCONT))
		}
	}
	if err != nil {
		return fmt.Errorf("job control of pid %d: %w", saved.Pid, err)
	}
	return nil
}

func (tree *Tree) finishProcess(saved *Process, p *tracee.Process, cut, now Clocks) error {
	first := p.Threads[0]
	if saved.OOMScoreAdjust != nil {
		err := os.WriteFile(p.Path("oom_score_adj"), []byte(strconv.Itoa(*saved.OOMScoreAdjust)), 0)
		if errors.Is(err, unix.EACCES) {
			slog.Warn("a restored process has a higher oom_score_adj, because this host allows no less", "pid", saved.Pid, "was", *saved.OOMScoreAdjust)
		} else if err != nil {
			return err
		}
	}
	if err := tree.withEndingClock(saved, p, func(clock int32) error { return saved.createTimers(first, clock) }); err != nil {
		return err
	}
	var s script.Script
	saved.applyActions(&s)
	saved.queue(&s, p.OwnPid(), 0, saved.Pending, cut, now)
	s.Add("subreaper", unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, flag(saved.Subreaper))
	if saved.Merges { // It is only advice, which this host may not take.
		s.Try("memory merging", func(inject.Result) error { return nil }, unix.SYS_PRCTL, unix.PR_SET_MEMORY_MERGE, 1, 0, 0, 0)
	}
	for command := uint64(1); command != 0; command <<= 1 {
		if saved.Membarrier&command != 0 {
			s.Add("membarrier", unix.SYS_MEMBARRIER, command)
		}
	}
	if saved.Tiles {
		s.Add("register permissions", unix.SYS_ARCH_PRCTL, archRequestComponent, tileData)
	}
	common := commonFilters(saved.Threads)
	addFilters(&s, saved.Threads[0].Filters[:common], unix.SECCOMP_FILTER_FLAG_TSYNC)
	if saved.Exited != nil {
		s.Add("name", unix.SYS_PRCTL, unix.PR_SET_NAME, string(saved.Exited.Name))
		tree.applyCredentials(&s, saved.Pid, cmp.Or(saved.Exited.Credentials, &saved.Threads[0].Credentials))
	}
	if err := run(&s, first); err != nil {
		return err
	}
	if saved.Exited != nil {
		if err := p.ExitLeader(saved.Exited.Status.ExitStatus()); err != nil {
			return fmt.Errorf("end the first thread of pid %d: %w", saved.Pid, err)
		}
	}
	for _, t := range saved.Threads {
		if err := tree.finishThread(saved, t, common, cut, now); err != nil {
			return err
		}
	}
	return nil
}

func (tree *Tree) finishThread(p *Process, saved *Thread, commonFilters int, cut, now Clocks) error {
	const robustListSize = 24
	t := tree.threads[saved.Tid]
	if err := tree.restrict(t, tree.state.Landlock.Of(saved.Tid)); err != nil {
		return err
	}
	var s script.Script
	s.Add("name", unix.SYS_PRCTL, unix.PR_SET_NAME, string(saved.Name))
	s.Add("thread id address", unix.SYS_SET_TID_ADDRESS, saved.ClearTid)
	s.Add("robust list", unix.SYS_SET_ROBUST_LIST, saved.RobustList, robustListSize)
	s.Add("personality", unix.SYS_PERSONALITY, saved.Personality)
	s.Add("time stamp mode", unix.SYS_PRCTL, unix.PR_SET_TSC, saved.TSC)
	if saved.FaultsCPUID {
		s.Add("CPUID mode", unix.SYS_ARCH_PRCTL, archSetCPUID, 0)
	}
	s.Add("machine check mode", unix.SYS_PRCTL, unix.PR_MCE_KILL, unix.PR_MCE_KILL_SET, saved.MachineCheck)
	if saved.Rseq != 0 {
		s.Add("restartable sequences", unix.SYS_RSEQ, saved.Rseq, saved.RseqSize, 0, saved.RseqSignature)
	}
	if saved.AltStack != nil {
		s.Add("signal stack", unix.SYS_SIGALTSTACK, saved.AltStack, nil)
	}
	p.queue(&s, t.Process.OwnPid(), t.OwnTid(), saved.Pending, cut, now)
	addFilters(&s, saved.Filters[commonFilters:], 0)
	if saved.NoNewPrivs {
		s.Add("no new privileges", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
	if err := saved.Scheduling.apply(&s, t); err != nil {
		return err
	}
	tree.applyCredentials(&s, p.Pid, &saved.Credentials)
	s.Add("parent death signal", unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, saved.ParentDeath)
	if err := run(&s, t); err != nil {
		return err
	}
	t.Regs, t.Mask = saved.Regs, saved.Mask
	return restoreExtended(t, saved.Extended)
}

// setLastPid has init write the file, because the namespace that it changes is the
// writer's. The sandbox's own view of it may be read-only.
func (tree *Tree) setLastPid() error {
	file, err := os.OpenFile(lastPidFile, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	fds, err := tree.init.GiveFDs([]int{int(file.Fd())})
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	var s script.Script
	text := strconv.Itoa(int(tree.state.LastPid))
	s.Try("last pid", func(r inject.Result) error {
		if errors.Is(r.Err, unix.EINVAL) {
			return nil // This host's pids end sooner, so they start over.
		}
		return r.Err
	}, unix.SYS_WRITE, fds[0], text, len(text))
	s.Add("last pid", unix.SYS_CLOSE, fds[0])
	return run(&s, tree.init.Threads[0])
}
