package save

import (
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

// A PromotionState is how far the storing of a spooled cut has come.
type PromotionState int

// The states of the promotion lane. Cuts are spooled beside Storing, Stored and Swapping.
const (
	None PromotionState = iota
	// Storing awaits a Promote, and Stored a gap between two cuts.
	Storing
	Stored
	// Offering awaits an OfferEarly.
	Offering
	// Swapping awaits a Swap, and Answered a gap between two cuts.
	Swapping
	Answered
	Booking
	Respooling
)

// swapPatience is how long a promotion's swap keeps further cuts waiting. A cut that has begun would delay its acknowledgment.
const swapPatience = 500 * time.Millisecond

// A spooledCut is zero until this worker has spooled one.
type spooledCut struct {
	Cut
	untried bool
}

// The promotionLane makes generations of spooled cuts, one at a time.
type promotionLane struct {
	state  PromotionState
	newest spooledCut

	// The rest is the promotion under way. job waits for it, or is nil.
	job *Job
	// swap has its cut and label, and from Stored on its upload, unless err says why there is none.
	swap Step
	err  error
	// cutsFrom is when cuts may be taken beside the swap.
	cutsFrom time.Time
}

// swapping returns the upload whose swap has been sent and not booked, or nil.
func (p *promotionLane) swapping() *snapshot.Upload {
	if p.state == Swapping || p.state == Answered {
		return p.swap.Upload
	}
	return nil
}

// streams reports whether the instance is ahead of the store, and may stay so.
func (m *Machine) streams() bool {
	_, ahead := m.Instance.Backlog()
	return ahead && m.Instance.MayRunAhead()
}

// promoteNewest takes the scheduler's leave for a promotion.
func (m *Machine) promoteNewest() {
	newest := m.promotion.newest
	if _, ahead := m.Instance.Backlog(); !ahead || !m.Instance.MaySpool() || newest.At.IsZero() || newest.untried {
		m.declinePromotion()
		return
	}
	m.mayPromote = false
	m.promote(nil)
}

func (m *Machine) declinePromotion() {
	m.mayPromote = false
	m.Scheduler().Promoted(m.describe(Outcome{}))
}

// promote begins to store the newest spooled cut. job may be nil. Precondition: the lane's state is None.
func (m *Machine) promote(job *Job) {
	p := &m.promotion
	p.state, p.job, p.swap = Storing, job, Step{Kind: Swap, Background: true, Cut: p.newest.Cut}
	if job != nil {
		p.swap.Label = job.Label
	}
	m.do(Step{Kind: Promote, Background: true, Job: job, Cut: p.swap.Cut, Label: p.swap.Label}, func(r Result) {
		p.state, p.swap.Upload, p.err = Stored, r.Upload, r.Err
	})
}

// Inherit repeats the swap that an earlier worker has left in doubt. It must precede all other calls.
func (m *Machine) Inherit(now time.Time, cut Cut, label string, upload *snapshot.Upload) {
	m.now, cut.Inherited = now, true
	m.Scheduler().Inherit()
	m.promotion.swap = Step{Kind: Swap, Background: true, Cut: cut, Label: label, Upload: upload}
	m.swapPromotion()
}

// commitPromotion leaves Stored. The commit voids the follower's cut, so the follower first gets that cut on the new base.
func (m *Machine) commitPromotion() {
	p := &m.promotion
	if p.err != nil {
		m.endPromotion(Outcome{Err: p.err})
		return
	}
	p.state = Offering
	m.do(Step{Kind: OfferEarly, Cut: p.newest.Cut, Upload: p.swap.Upload}, func(Result) { m.swapPromotion() })
}

func (m *Machine) swapPromotion() {
	p := &m.promotion
	p.state, p.cutsFrom = Swapping, m.now.Add(swapPatience)
	m.do(p.swap, func(Result) { p.state = Answered })
}

// cutBesideSwap takes a cut for the follower while the store is slow to answer. Any other work waits for the commit.
func (m *Machine) cutBesideSwap() bool {
	if m.grant == nil || !m.grant.Provisional || m.now.Before(m.promotion.cutsFrom) {
		return false
	}
	m.takeGrant()
	return true
}

func (m *Machine) bookPromotion() {
	p := &m.promotion
	p.state = Booking
	m.book(p.swap, func(o Outcome) {
		m.endPromotion(o)
		// A job that waits is about to commit all that the spool has.
		if o.Err == nil && m.cut.state == Idle && m.streams() && !p.newest.At.IsZero() {
			p.state = Respooling
			m.do(Step{Kind: Respool, Cut: p.newest.Cut}, func(Result) { p.state = None })
		}
	})
}

func (m *Machine) endPromotion(o Outcome) {
	job := m.promotion.job
	m.promotion = promotionLane{newest: m.promotion.newest}
	m.Scheduler().Followed(m.Instance.MayRunAhead())
	m.Scheduler().Promoted(m.describe(o))
	if job != nil {
		job.tell(m.blameSpool(o))
	}
}

// blameSpool turns the failure of a job that has gone through the spool into [ErrNotAhead], if another job would not go there.
func (m *Machine) blameSpool(o Outcome) Outcome {
	if o.Err != nil && m.stopped == nil && !m.Instance.MayRunAhead() {
		o.Err = ErrNotAhead
	}
	return o
}
