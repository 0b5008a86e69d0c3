package task

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A tally is processor time as the kernel keeps it: an exact total, and the ticks that say how it is split.
type tally struct {
	total, userTicks, systemTicks uint64
	// user and system are the last split that it has reported. Neither part may shrink.
	user, system uint64
}

func tallyOf(row kernel.Row, c kernel.Column) tally {
	return tally{row.Word(c, 0), row.Word(c, 1), row.Word(c, 2), row.Word(c, 3), row.Word(c, 4)}
}

// usage splits the total as getrusage would.
func (t tally) usage() cputime.Usage {
	system := t.system
	if t.systemTicks > 0 {
		system = max(system, uint64(float64(t.total)*float64(t.systemTicks)/float64(t.userTicks+t.systemTicks)))
	}
	user := max(t.user, t.total-min(system, t.total))
	return cputime.Usage{Total: time.Duration(t.total), User: time.Duration(user), System: time.Duration(max(t.system, t.total-min(user, t.total)))}
}

// noteUsage completes the past of a process from the tallies of its threads, and of those that have ended.
func (c *capturer) noteUsage(p *tracee.Process, signal signalView) {
	saved, all := c.procs[p.Tgid], signal.tally
	saved.Past = &cputime.Past{Threads: map[pidns.ActorPID]cputime.Usage{}}
	for _, t := range p.Threads {
		known := c.learnt[t.Tid]
		saved.Past.Threads[known.thread.Tid] = known.tally.usage()
		all.total, all.userTicks, all.systemTicks = all.total+known.tally.total, all.userTicks+known.tally.userTicks, all.systemTicks+known.tally.systemTicks
	}
	saved.Past.Process = all.usage()
	saved.Past.Children = cputime.Usage{User: time.Duration(signal.user), System: time.Duration(signal.system)}
}

// noteZombie sets the past of a process that has ended, for the parent that has yet to reap it.
func (p *Process) noteZombie(tgid pidns.HostPID) error {
	proc, err := procfs.NewProc(int(tgid))
	if err != nil {
		return err
	}
	stat, err := proc.Stat()
	usage := func(userTicks, systemTicks int) cputime.Usage {
		user, system := time.Duration(userTicks)*sandbox.Tick, time.Duration(systemTicks)*sandbox.Tick
		return cputime.Usage{Total: user + system, User: user, System: system}
	}
	p.Past = &cputime.Past{Process: usage(int(stat.UTime), int(stat.STime)), Children: usage(stat.CUTime, stat.CSTime)}
	return err
}
