package sched

import (
	"cmp"
	"slices"
	"time"
)

// An account saves up for one job. Its credit rises until it covers need.
type account struct {
	credit, need float64
	// owed is what its jobs have taken beyond their credit.
	owed float64
	// deadline is when the job is due.
	deadline time.Time
}

func (a *account) lack() float64 { return a.need - a.credit }

// A Policy shares bytes among accounts that lack some, and returns those that are left.
type Policy func(bytes float64, lacking []*account) (left float64)

// EqualShares gives every account the same, and what one does not need goes to the others.
// So the actors that save the most seconds for each byte never wait.
func EqualShares(bytes float64, lacking []*account) float64 {
	slices.SortStableFunc(lacking, func(a, b *account) int { return cmp.Compare(a.lack(), b.lack()) })
	for i, a := range lacking {
		share := min(a.lack(), bytes/float64(len(lacking)-i))
		a.credit, bytes = a.credit+share, bytes-share
	}
	return bytes
}

// EarliestDeadline gives all to the account whose job is due first.
func EarliestDeadline(bytes float64, lacking []*account) float64 {
	slices.SortStableFunc(lacking, func(a, b *account) int { return a.deadline.Compare(b.deadline) })
	for _, a := range lacking {
		share := min(a.lack(), bytes)
		a.credit, bytes = a.credit+share, bytes-share
	}
	return bytes
}

// A budget is a node's bytes for routine checkpoints. A job is paid for before its cut, so
// that it never waits after it.
type budget struct {
	rate   float64
	policy Policy
	// saved is what nobody has needed.
	saved  float64
	filled time.Time
}

// fill shares out the bytes that have accrued.
func (b *budget) fill(now time.Time, accounts []*account) {
	accrued := b.rate * now.Sub(b.filled).Seconds()
	bytes := b.saved + accrued - accrued/repayShare
	var lacking []*account
	for _, a := range accounts {
		if a.lack() > 0 {
			lacking = append(lacking, a)
		} else {
			a.credit, bytes = a.need, bytes-a.lack()
		}
	}
	left := b.policy(bytes, lacking) + accrued/repayShare
	b.filled, b.saved = now, min(repay(left, accounts), b.rate*mostSaved.Seconds())
}

// repay lessens all debts in proportion, and returns the bytes that are left.
func repay(bytes float64, accounts []*account) float64 {
	var owed float64
	for _, a := range accounts {
		owed += a.owed
	}
	for _, a := range accounts {
		if a.owed > 0 {
			a.owed *= max(0, 1-bytes/owed)
		}
	}
	return max(0, bytes-owed)
}

// lendable returns how many more bytes an account may owe.
func (b *budget) lendable(a *account) float64 { return b.rate*mostOwed.Seconds() - a.owed }

// charge takes bytes from an account. It may owe some, so that one burst does not leave an actor unsaved afterwards.
func (b *budget) charge(a *account, bytes float64) {
	lent := max(0, min(bytes-a.credit, b.lendable(a)))
	a.credit, a.owed = a.credit-bytes+lent, a.owed+lent
}
