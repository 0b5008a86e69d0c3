package engine

import "github.com/stet-run/stet/internal/engine/jobs"

// Outlook is [jobs.Look] for the tree whose program is that session.
func (t *Tree) Outlook(program *Session) (jobs.Outlook, error) {
	pids, err := t.config.Sandbox.Cgroup().Procs()
	if err != nil {
		return jobs.Outlook{HasJob: true}, err
	}
	actor := jobs.Actor{Pids: pids, Init: t.config.Sandbox.Pid(), ClockOffset: t.describe(alone).ClockOffset}
	if program != nil {
		actor.Program = program.pid
	}
	return jobs.Look(actor), nil
}
