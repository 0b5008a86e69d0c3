package save

// CommitSpooled commits the newest provisional cut, if the store lacks that, and takes no other. It is for an actor that cannot be cut any more.
// The job's purpose must be Round. Precondition: a Flush has ended in the departure under way.
func (m *Machine) CommitSpooled(job *Job) {
	_, ahead := m.Instance.Backlog()
	if !ahead || m.newest.At.IsZero() || m.stopped != nil {
		job.tell(Outcome{Err: m.stopped})
		return
	}
	m.Scheduler().Hurry() // The scheduler takes it for a cut that has added nothing to the spool.
	m.cut.job = job
	m.finish(Outcome{Spooled: true, commits: true})
}
