package task

import (
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// Scheduling is how a thread competes for processors and disks.
type Scheduling struct {
	Policy     uint32 `cbor:",omitempty"`
	Flags      uint64 `cbor:",omitempty"`
	Nice       int32  `cbor:",omitempty"`
	Priority   uint32 `cbor:",omitempty"`
	IOPriority uint64 `cbor:",omitempty"`
	TimerSlack uint64
	// Slice is set, in nanoseconds, only if the thread runs for another time at a stretch than init does.
	Slice uint64 `cbor:",omitempty"`
	// CPUs is set only if the program has narrowed what init may use.
	CPUs []int `cbor:",omitempty"`
}

const ioprioWhoProcess = 1

func (c *Scheduling) query(s *script.Script) {
	s.Get("timer slack", func(v uint64) { c.TimerSlack = v }, unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK)
	s.Get("I/O priority", func(v uint64) { c.IOPriority = v }, unix.SYS_IOPRIO_GET, ioprioWhoProcess, 0)
}

// read fills in what can be had from outside.
func (c *Scheduling) read(t *tracee.Thread, initCPUs *unix.CPUSet, initSlice uint64) error {
	var cpus unix.CPUSet
	attr, err := unix.SchedGetAttr(int(t.Tid), 0)
	if err = errors.Join(err, unix.SchedGetaffinity(int(t.Tid), &cpus)); err != nil {
		return fmt.Errorf("scheduling of pid %d: %w", t.NSTid, err)
	}
	c.Policy, c.Flags, c.Nice, c.Priority = attr.Policy, attr.Flags&unix.SCHED_FLAG_RESET_ON_FORK, attr.Nice, attr.Priority
	if attr.Runtime != initSlice {
		c.Slice = attr.Runtime
	}
	if cpus != *initCPUs {
		for cpu := 0; len(c.CPUs) < cpus.Count(); cpu++ {
			if cpus.IsSet(cpu) {
				c.CPUs = append(c.CPUs, cpu)
			}
		}
	}
	return nil
}

func (c *Scheduling) apply(s *script.Script, t *tracee.Thread) error {
	s.Add("timer slack", unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, c.TimerSlack)
	const classShift = 13 // Without a class the priority follows the nice value.
	if c.IOPriority>>classShift != 0 {
		s.Add("I/O priority", unix.SYS_IOPRIO_SET, ioprioWhoProcess, 0, c.IOPriority)
	}
	err := unix.SchedSetAttr(int(t.Tid), &unix.SchedAttr{Policy: c.Policy, Flags: c.Flags, Nice: c.Nice, Priority: c.Priority, Runtime: c.Slice}, 0)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM) {
		slog.Warn("a restored thread has the usual scheduling policy, because this host refuses its own", "tid", t.NSTid, "was", c.Policy)
		err = unix.SchedSetAttr(int(t.Tid), &unix.SchedAttr{Flags: c.Flags, Nice: c.Nice}, 0)
	}
	if err == nil && c.Policy == unix.SCHED_IDLE { // Under that policy sched_setattr ignores the value.
		err = unix.Setpriority(unix.PRIO_PROCESS, int(t.Tid), int(c.Nice))
	}
	if err != nil {
		return fmt.Errorf("scheduling of pid %d: %w", t.NSTid, err)
	}
	if c.CPUs == nil {
		return nil
	}
	var cpus unix.CPUSet
	for _, cpu := range c.CPUs {
		cpus.Set(cpu)
	}
	err = unix.SchedSetaffinity(int(t.Tid), &cpus)
	if errors.Is(err, unix.EINVAL) {
		slog.Warn("a restored thread may run on any processor, because this host has none of those it chose", "tid", t.NSTid, "cpus", c.CPUs)
		return nil
	}
	return err
}

const limitCount = unix.RLIMIT_RTTIME + 1

func queryLimits(s *script.Script, into *[]unix.Rlimit) {
	for resource := range limitCount {
		b := make([]byte, 16)
		s.Get("limits", func(uint64) {
			*into = append(*into, unix.Rlimit{Cur: le.Uint64(b), Max: le.Uint64(b[8:])})
		}, unix.SYS_PRLIMIT64, 0, resource, nil, b)
	}
}

// applyLimits sets limits as far as ceilings, which nothing in a sandbox can raise, allow.
func applyLimits(s *script.Script, pid pidns.ActorPID, limits, ceilings []unix.Rlimit) {
	for resource, l := range limits[:min(len(limits), len(ceilings))] {
		ceiling := ceilings[resource].Max
		if l.Cur > ceiling {
			slog.Warn("a restored process has a lower limit, because this host allows no more", "pid", pid, "resource", resource, "was", l.Cur, "now", ceiling)
		}
		s.Add("limits", unix.SYS_PRLIMIT64, 0, resource, amd64.Words(min(l.Cur, ceiling), min(l.Max, ceiling)), nil)
	}
}

// changedLimits returns those of init's limits that it has not inherited from this process.
func changedLimits(init *tracee.Process) (map[int]unix.Rlimit, error) {
	changed := map[int]unix.Rlimit{}
	limits, err := hostproc.ReadLimits(init.Pid)
	for resource, its := range limits[:min(len(limits), limitCount)] {
		var own unix.Rlimit
		if err := unix.Prlimit(0, resource, nil, &own); err != nil {
			return nil, err
		}
		if its == own {
			continue
		} else if its.Max == own.Max {
			its.Max = unix.RLIM_INFINITY // It stays each host's own.
		}
		changed[resource] = its
	}
	return changed, err
}

// LimitInit gives init the limits that a program had set for it, as far as this host allows. Init may then open or fork nothing more.
func (tree *Tree) LimitInit() (err error) {
	for resource, l := range tree.state.InitLimits {
		ceiling := tree.ceilings[resource].Max
		err = errors.Join(err, tree.init.Run(inject.NewCall(unix.SYS_PRLIMIT64, 0, resource, amd64.Words(min(l.Cur, ceiling), min(l.Max, ceiling)), nil)))
	}
	return err
}
