package groups

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

type waiter struct {
	ticket catalog.Ticket
	result chan catalog.Code
}

// propose offers c again whenever it may have been lost; the catalog ignores repeats.
func (r *replica) propose(ctx context.Context, c *catalog.Command) error {
	w := &waiter{ticket: c.Ticket, result: make(chan catalog.Code, 1)}
	defer r.do(func() { delete(r.waiters, w) })
	data := record.Encode(c)
	for {
		var news <-chan struct{}
		var again <-chan time.Time
		r.do(func() {
			r.waiters[w], news = struct{}{}, r.news
			if r.raft.Propose(data) != nil {
				again = time.After(tick)
			}
		})
		select {
		case code := <-w.result:
			return code.Err()
		case <-news:
		case <-again:
		case <-ctx.Done():
			return catalog.ErrUnavailable
		case <-r.ctx.Done():
			return catalog.ErrUnavailable
		}
	}
}

func (r *replica) answerLocked(results map[catalog.Ticket]catalog.Code) {
	for w := range r.waiters {
		if code, ok := results[w.ticket]; ok {
			select {
			case w.result <- code:
			default: // it was answered, and has proposed again
			}
			delete(r.waiters, w)
		}
	}
}

const readRetryTicks = 3 * heartbeatTicks

// A round is one question to the leader, shared by all reads that began before it was asked.
type round struct {
	id    uint64
	index uint64 // the leader's answer
	done  chan struct{}
}

type reads struct {
	serial    uint64   // starts at random, so that an answer to an earlier run matches no round
	next      *round   // still open to new reads
	asked     *round   // waits for the leader
	age       int      // ticks since it was last sent
	confirmed []*round // wait for their index to be applied
}

// barrier waits until the replica has applied all that was committed before the call.
func (r *replica) barrier(ctx context.Context) error {
	var done <-chan struct{}
	r.do(func() {
		if r.reads.next == nil {
			r.reads.serial++
			r.reads.next = &round{id: r.reads.serial, done: make(chan struct{})}
		}
		done = r.reads.next.done
		if r.reads.asked == nil {
			r.askLocked()
		}
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return catalog.ErrUnavailable
}

// askLocked repeats the open question, or else asks the next.
func (r *replica) askLocked() {
	q := &r.reads
	if q.asked == nil {
		q.asked, q.next = q.next, nil
	}
	q.age = 0
	if q.asked != nil && r.leader != raft.None {
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.asked.id))
	}
}

func (r *replica) confirmLocked(s raft.ReadState) {
	q := &r.reads
	if q.asked == nil || q.asked.id != binary.BigEndian.Uint64(s.RequestCtx) {
		return
	}
	q.asked.index = s.Index
	q.confirmed, q.asked = append(q.confirmed, q.asked), nil
	r.releaseLocked()
	r.askLocked()
}

func (r *replica) releaseLocked() {
	r.reads.confirmed = slices.DeleteFunc(r.reads.confirmed, func(q *round) bool {
		if q.index > r.position.Index {
			return false
		}
		close(q.done)
		return true
	})
}
