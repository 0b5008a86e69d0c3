package actor

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

// An actor saves up at most mostSaved seconds' worth of the link.
const mostSaved = 20

// Savings are the bandwidth that a hot actor has been given and not used yet. It does its
// waiting for the link before its cut, so that the upload is quick and the cut still young
// when it commits. Goroutines may share it.
type savings struct {
	link *uplink
	ctx  context.Context // ends the saving

	mu sync.Mutex // guards the fields below
	// The balance rises towards goal, and may be overdrawn by as much.
	balance, goal int64
	// spent says that an upload has drawn on them since the actor turned hot.
	spent bool
	// reached is nil unless the balance is rising, and is closed when that ends.
	reached chan struct{}
}

// aim saves for an upload of that size from now on. A light one needs no savings.
func (s *savings) aim(size uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.goal = min(int64(size), mostSaved*s.link.rate); !s.link.heavy(size) {
		s.goal, s.spent = 0, false
	}
	s.balance = min(s.balance, s.goal)
	s.saveLocked()
}

// await returns a channel that is closed once the goal is reached. The guess of the next upload's
// size counts only at first: the wait makes that upload larger than the last, which had none.
func (s *savings) await(guess uint64) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spent {
		s.goal = max(s.goal, min(int64(guess), mostSaved*s.link.rate))
		s.saveLocked()
	}
	if s.reached != nil {
		return s.reached
	}
	now := make(chan struct{})
	close(now)
	return now
}

func (s *savings) saveLocked() {
	if s.reached != nil || s.balance >= s.goal {
		return
	}
	s.reached = make(chan struct{})
	go func() {
		bulk := s.link.pace(s.link.bulk, func() bool { return false })
		for s.deposit(bulk(s.ctx, slice)) {
		}
	}()
}

// deposit adds a slice to the balance unless the wait for it failed, and reports whether to go on.
func (s *savings) deposit(failed error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if failed != nil {
		return false
	}
	s.link.saved.Store(new(time.Now()))
	if s.balance += slice; s.balance < s.goal {
		return true
	}
	close(s.reached)
	s.reached = nil
	return false
}

// withdraw reports whether the savings cover n bytes, and if so takes them.
func (s *savings) withdraw(n int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.goal == 0 || s.balance-int64(n) < -s.goal {
		return false
	}
	s.balance, s.spent = s.balance-int64(n), true
	s.saveLocked()
	return true
}

// throttle is [uplink.throttle] for an upload that spends the savings first.
func (s *savings) throttle(exempt func() bool) snapshot.Throttle {
	s.mu.Lock()
	defer s.mu.Unlock()
	queued := s.link.throttle(exempt)
	if s.goal > 0 {
		queued = s.link.pace(s.link.bulk, exempt) // A hot actor gets no head start on another's burst.
	}
	return func(ctx context.Context, n int) (err error) {
		if exempt() || !s.withdraw(n) {
			return queued(ctx, n)
		}
		for ; n > 0 && err == nil && !exempt(); n -= slice {
			err = s.link.spending.WaitN(ctx, min(n, slice))
		}
		return err
	}
}
