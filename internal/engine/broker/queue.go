package broker

import (
	"encoding/binary"
	"os"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A Queue passes calls from the goroutine that takes them to the one that answers them between pauses.
type Queue struct {
	added   chan Call
	backlog []Call // Those that Renew has passed over.
}

// NewQueue returns an empty one.
func NewQueue() *Queue { return &Queue{added: make(chan Call, 256)} }

// Add waits if the queue is full.
func (q *Queue) Add(c Call) { q.added <- c }

// Close follows the last Add.
func (q *Queue) Close() { close(q.added) }

// All yields the calls in their order, until Close.
func (q *Queue) All(yield func(Call) bool) {
	for c := range q.added {
		for q.backlog = append(q.backlog, c); len(q.backlog) > 0; {
			c, q.backlog = q.backlog[0], q.backlog[1:]
			if !yield(c) {
				return
			}
		}
	}
}

// Renew returns c or, if a pause has interrupted that, waits a moment for its thread to call again. The caller
// keeps pauses off meanwhile. Otherwise each of those that follow one another could interrupt the call anew.
func (q *Queue) Renew(c Call) Call {
	if c.Waits() {
		return c
	}
	q.backlog = slices.DeleteFunc(q.backlog, func(c Call) bool { return !c.Waits() })
	for over := time.After(100 * time.Millisecond); ; {
		if i := slices.IndexFunc(q.backlog, func(next Call) bool { return next.Caller == c.Caller && next.Nr == c.Nr }); i >= 0 {
			return q.backlog[i] // It no longer waits when its turn comes.
		}
		select {
		case next, ok := <-q.added:
			if !ok {
				return c
			}
			q.backlog = append(q.backlog, next)
		case <-over:
			return c
		}
	}
}

// Abandoned returns the calls that an earlier holder of the listener has taken and not answered, if the host shows them.
// The kernel hands each out only once. It must come before the first [Next].
func Abandoned(listener *os.File) (calls []Call) {
	const sent, tries = 1, 10 // SECCOMP_NOTIFY_SENT. A call that ends meanwhile can spoil a reading.
	for range tries {
		var r kernel.Reader
		var filter uint64
		_ = Call{listener: listener}.control(func(fd uintptr) error { // A closed one has none.
			filter = r.Field("file", r.File(int(fd)), "private_data")
			return nil
		})
		for _, n := range r.Struct("notification", r.Field("seccomp_filter", filter, "notif")).List("notifications", "seccomp_knotif", "list") {
			data := n.Follow("data", "seccomp_data")
			c := Call{Caller: pidns.HostPID(r.Field("task_struct", n.Number("task"), "pid")), Nr: uint32(data.Number("nr")), id: n.Number("id"), listener: listener}
			if _, err := binary.Decode(data.Bytes("args"), native, &c.Args); err == nil && r.Err == nil && n.Number("state") == sent && c.Waits() && !slices.Contains(calls, c) {
				calls = append(calls, c)
			}
		}
		if r.Err == nil {
			break
		}
	}
	return calls
}
