package save

import "time"

// A CutState is how far the job in the cut lane has come.
type CutState int

// The states of the cut lane. Most await the step of their name.
const (
	Idle CutState = iota
	Examining
	Capturing
	// Lent awaits the commit lane, which reads the cut's pages where they were captured.
	Lent
	Spooling
	Settling
)

const (
	// MostCuts is how many cuts a job may lend: one finds that the store has lost pages, and the next may find more.
	MostCuts = 3
	// Patience is how long a cut that could be spooled stays lent.
	Patience = 1500 * time.Millisecond
	// routinePatience is the same if nobody waits for its commit, besides the time for its bytes. The actor's last cut ages meanwhile.
	routinePatience = 400 * time.Millisecond
	// mostLent bounds the bytes that the commit of such a cut is expected to store. A larger one reaches the follower first.
	mostLent = 16 << 20
	// A lent cut's bytes are expected to go at leastRate a second.
	leastRate = 50e6
)

// The cutLane takes one job at a time.
type cutLane struct {
	state CutState
	job   *Job
	cut   Cut
	// overdue, if not zero, is when a cut that is lent goes to the spool, if it can by then.
	overdue time.Time
}

// begin takes a job that the scheduler knows to have begun. Precondition: the commit lane is free, unless the job's purpose is Follow.
func (m *Machine) begin(job *Job) {
	m.cut = cutLane{state: Capturing, job: job}
	spoolable := m.spoolable()
	m.do(Step{Kind: Capture, Job: job, MayPassUntried: spoolable && job.Purpose <= Routine}, func(r Result) {
		m.cut.cut, m.cut.cut.untried = r.Cut, r.Mistrial != nil
		if r.Err == nil { // A long capture has all that the actor has grown by meanwhile.
			m.charged = m.Instance.Charged()
		}
		m.place(r)
	})
}

// spoolable reports whether the cut in the lane may go to the spool.
func (m *Machine) spoolable() bool {
	job := m.cut.job
	return m.stopped == nil && m.departure.state != departed && !job.lendsOnly && m.Instance.MaySpool()
}

// place decides where a captured cut goes.
func (m *Machine) place(r Result) {
	c, spoolable := &m.cut, m.spoolable()
	backlog, _ := m.Instance.Backlog()
	bytes := r.Size + backlog.StoredBytes
	sending := time.Duration(float64(bytes) / leastRate * float64(time.Second))
	// An untried cut goes on only if the work in it could otherwise be lost with the host.
	committable := !c.cut.untried || m.Instance.Hurried()
	switch {
	case r.Err != nil:
		m.settle(Outcome{Err: r.Err})
	case spoolable && (c.job.Purpose == Follow || c.job.Purpose == Routine && !committable):
		m.spool(false)
	case !committable:
		m.settle(Outcome{Err: r.Mistrial})
	case m.commit.state != None:
		m.settle(Outcome{Err: errCommitWaits})
	case m.departure.state == departed || c.job.lendsOnly:
		m.lend(0)
	case c.job.whole || !spoolable: // A follower may be named meanwhile.
		m.lend(Patience + sending)
	case bytes > mostLent:
		m.spool(c.job.Purpose != Routine || c.cut.untried) // The scheduler knows its size only now, and would commit no untried cut.
	case c.job.Purpose == Routine:
		m.lend(routinePatience + sending)
	default:
		m.lend(Patience)
	}
}

// lend gives the cut to the commit lane. It goes to the spool after all once patience is over, unless that is 0.
func (m *Machine) lend(patience time.Duration) {
	c := &m.cut
	c.state, c.overdue = Lent, time.Time{}
	c.job.lent++
	if patience > 0 {
		c.overdue = m.now.Add(patience)
	}
	m.beginCommit(c.job, c.cut)
}

// takeBack ends the loan of a cut whose commit has failed. If the store alone is to blame, the cut goes to the spool and is taken from there.
func (m *Machine) takeBack(err error) {
	if m.cut.overdue.IsZero() || IsLost(err) || !m.spoolable() {
		m.settle(Outcome{Err: err})
		return
	}
	m.spool(true)
}

// spool makes the cut the newest provisional one. commits says that its commit begins then.
func (m *Machine) spool(commits bool) {
	c := &m.cut
	c.state = Spooling
	m.do(Step{Kind: Spool, Job: c.job, Cut: c.cut}, func(r Result) {
		switch {
		case r.Err == nil:
			m.noteSpooled(r, commits)
		case (commits || c.job.Purpose == Routine && !c.cut.untried) && m.stopped == nil:
			c.job.lendsOnly = true
			m.lend(0)
		default:
			m.settle(Outcome{Err: r.Err})
		}
	})
}

// spoolLent frees the cut lane of a cut whose swap is overdue. That swap goes on.
func (m *Machine) spoolLent() {
	c := &m.cut
	if !m.spoolable() {
		c.overdue = m.now.Add(Patience)
		return
	}
	c.overdue = time.Time{}
	c.state = Spooling
	m.do(Step{Kind: Spool, Job: c.job, Cut: c.cut, Upload: m.commit.step.Upload}, func(r Result) {
		c.state = Lent
		if r.Err == nil {
			m.commit.step.Lent = false
			m.noteSpooled(r, true)
		}
	})
}

func (m *Machine) noteSpooled(r Result, commits bool) {
	m.newest = m.cut.cut
	m.settle(Outcome{Spooled: true, Stats: r.Stats, Pause: m.newest.Pause, commits: commits})
}

// settle closes the job's cut. An actor that is held cannot give another.
func (m *Machine) settle(o Outcome) {
	job := m.cut.job
	again := IsLost(o.Err) && job.lent < MostCuts && job.Purpose != Last && m.commit.state == None
	m.cut.state = Settling
	m.do(Step{Kind: Settle, Job: job, Err: o.Err, Again: again}, func(r Result) {
		if again {
			job.lendsOnly = true
			m.begin(job)
			return
		}
		o.Err = r.Err
		m.finish(o)
	})
}

// finish leaves the lane idle. It ends the job, unless that goes on in the commit lane.
func (m *Machine) finish(o Outcome) {
	job := m.cut.job
	m.cut = cutLane{}
	if o.commits && m.mayCommit { // This job takes the place of the commit that was granted.
		m.declineCommit()
	}
	report := m.describe(o)
	report.Committing = o.commits
	m.Scheduler().Followed(m.Instance.MaySpool())
	m.end(report)
	m.compactAfter(o)
	if !o.commits {
		job.tell(o)
	} else if m.commit.state == None {
		m.beginCommit(job, m.newest)
	}
	if job.Purpose <= Requested {
		m.evictIfFailing(o.Err != nil)
	}
}

// evictIfFailing frees the stage of an actor whose pages no commit is likely to take soon.
func (m *Machine) evictIfFailing(failed bool) {
	if failed && (m.failed || m.OnRequest) {
		m.do(Step{Kind: Evict}, func(Result) {})
	}
	m.failed = failed
}
