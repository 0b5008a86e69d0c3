package save

import (
	"cmp"

	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A CutState is how far the job in the cut lane has come.
type CutState int

// The states of the cut lane. Most await the step of their name.
const (
	Idle CutState = iota
	Examining
	// Waiting awaits the end of the promotion, whose generation comes first.
	Waiting
	Capturing
	Spooling
	Uploading
	// Held awaits the word of a departure on its Last cut.
	Held
	// Committing awaits a Swap and its Book.
	Committing
	Settling
)

// MostCuts is how many cuts a job may upload: one finds that the store has lost pages, and the next may find more.
const MostCuts = 3

// The cutLane takes one job at a time.
type cutLane struct {
	state CutState
	job   *Job
	// captured says that the job has a cut to settle. Of that cut, untried says that its restore could not be tried.
	captured, untried bool
	cut               Cut
	// upload is that cut's, from Held on.
	upload *snapshot.Upload
	// resume goes on after Waiting.
	resume func()
	// calledOff, if not nil, ends Waiting or Held. handover, if not nil, ends Held with a commit.
	calledOff error
	handover  *heads.Owner
	accepts   bool
}

// begin takes a job that the scheduler knows to have begun, or a Flush.
func (m *Machine) begin(job *Job) {
	m.cut = cutLane{job: job}
	switch {
	case job.Purpose == Flush:
		m.afterPromotion(func() { m.finish(Outcome{}) })
	case job.Route == ToStore:
		m.afterPromotion(m.capture)
	default:
		m.capture()
	}
}

// afterPromotion calls resume once no promotion is under way.
func (m *Machine) afterPromotion(resume func()) {
	if m.promotion.state == None {
		resume()
	} else {
		m.cut.state, m.cut.resume = Waiting, resume
	}
}

// advanceWait commits the promotion that the job waits for. Once that has begun, the job can no longer be called off.
func (m *Machine) advanceWait() bool {
	p, cause := m.promotion.state, cmp.Or(m.stopped, m.cut.calledOff)
	switch {
	case p == None:
		m.cut.resume()
	case p == Swapping:
		return false
	case cause != nil && m.cut.captured:
		m.settle(Outcome{Err: cause})
	case cause != nil:
		m.finish(Outcome{Err: cause})
	case p == Stored:
		m.commitPromotion()
	default:
		return false
	}
	return true
}

func (m *Machine) capture() {
	c, job := &m.cut, m.cut.job
	c.state, c.captured = Capturing, true
	job.cuts++
	m.do(Step{Kind: Capture, Job: job}, func(r Result) {
		c.cut, c.untried = r.Cut, r.Mistrial != nil
		spools := job.Route != ToStore && m.Instance.MaySpool()
		// An untried cut goes on only if the work in it could otherwise be lost with the host.
		mayPassUntried := spools && job.Route == ToFollower || m.Instance.Hurried()
		switch {
		case r.Err != nil:
			m.settle(Outcome{Err: r.Err})
		case c.untried && !mayPassUntried:
			m.settle(Outcome{Err: r.Mistrial})
		case spools:
			m.spool()
		case m.promotion.swapping() != nil:
			m.settle(Outcome{Err: errCommitWaits})
		default:
			m.afterPromotion(m.upload)
		}
	})
}

func (m *Machine) spool() {
	c := &m.cut
	c.state = Spooling
	m.do(Step{Kind: Spool, Job: c.job, Cut: c.cut, Upload: m.promotion.swapping()}, func(r Result) {
		if r.Err != nil {
			m.settle(Outcome{Err: r.Err})
			return
		}
		m.promotion.newest = spooledCut{Cut: c.cut, untried: c.untried}
		m.settle(Outcome{Spooled: true, Stats: r.Stats, Pause: c.cut.Pause})
	})
}

func (m *Machine) upload() {
	c := &m.cut
	c.state = Uploading
	m.do(Step{Kind: Upload, Job: c.job, Cut: c.cut}, func(r Result) {
		c.upload = r.Upload
		switch {
		case r.Err != nil:
			m.settle(Outcome{Err: r.Err})
		case c.job.Purpose == Last:
			c.state, c.calledOff = Held, nil
			c.job.Held(r.Kept)
		default:
			m.commit()
		}
	})
}

func (m *Machine) advanceHold() bool {
	switch cause := cmp.Or(m.stopped, m.cut.calledOff); {
	case m.cut.handover != nil:
		m.commit()
	case cause != nil:
		m.settle(Outcome{Err: cause})
	default:
		return false
	}
	return true
}

func (m *Machine) commit() {
	c := &m.cut
	c.state = Committing
	swap := Step{
		Kind: Swap, Job: c.job, Cut: c.cut, Upload: c.upload, Label: c.job.Label, Handover: c.handover, Accepts: c.accepts,
		Batch: m.Batches && c.job.Purpose == Routine && len(m.requests) == 0,
	}
	m.do(swap, func(Result) { m.book(swap, m.settle) })
}

// book follows a Swap in either lane.
func (m *Machine) book(swap Step, then func(Outcome)) {
	swap.Kind, swap.Background = Book, false
	m.do(swap, func(r Result) {
		if r.Err != nil {
			then(Outcome{Err: r.Err})
			return
		}
		then(Outcome{Generation: swap.Upload.Generation, Head: r.Head, Stats: swap.Upload.Stats, Pause: swap.Cut.Pause})
	})
}

// settle closes the job's cut. An actor that is held cannot give another.
func (m *Machine) settle(o Outcome) {
	job := m.cut.job
	again := IsLost(o.Err) && job.cuts < MostCuts && job.Purpose != Last
	m.cut.state = Settling
	m.do(Step{Kind: Settle, Job: job, Err: o.Err, Again: again}, func(r Result) {
		if again {
			m.capture()
			return
		}
		o.Err = r.Err
		m.finish(o)
	})
}

// finish ends the job, and leaves the lane idle.
func (m *Machine) finish(o Outcome) {
	job := m.cut.job
	m.cut = cutLane{}
	if job.Purpose == Flush {
		job.tell(o)
		return
	}
	promotes := job.Route == ViaSpool && o.Spooled
	if job.Route == ViaSpool && m.mayPromote { // This job takes the place of the promotion that was granted.
		m.declinePromotion()
	}
	report := m.describe(o)
	report.Promoted = promotes
	m.Scheduler().Followed(m.Instance.MayRunAhead())
	m.end(report)
	if o.Err == nil && m.Instance.Wasteful() {
		m.Scheduler().Want(sched.Compact)
	}
	switch {
	case promotes:
		m.promote(job)
	case job.Route == ViaSpool:
		job.tell(m.blameSpool(o))
	default:
		job.tell(o)
	}
	if job.evicts {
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
