package engine

import (
	"time"

	"github.com/stet-run/stet/internal/engine/jobs"
)

// NextJob is [jobs.Next] for the tree whose program is that session.
func (t *Tree) NextJob(program *Session) (_ time.Duration, pending bool, _ error) {
	pids, err := t.config.Sandbox.Cgroup().Procs()
	if err != nil {
		return 0, true, err
	}
	next, pending := jobs.Next(jobs.Actor{Pids: pids, Init: t.config.Sandbox.Pid(), Program: program.pid, ClockOffset: t.describe(alone).ClockOffset})
	return next, pending, nil
}
