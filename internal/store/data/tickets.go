package data

import (
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
)

// tickets numbers a run's commands and blobs, and knows which of them are still in play.
// Each command carries that knowledge, so that its group can forget results and void orphans.
type tickets struct {
	mu   sync.Mutex
	last catalog.Ticket
	// Both are by group, and each list is in order.
	commands, blobs [][]uint64
	// untold marks the groups that have had no command since a blob left play.
	untold []bool
}

func newTickets(me member.Self, groups int) *tickets {
	return &tickets{
		last:     catalog.Ticket{Node: me.ID, Run: me.Run},
		commands: make([][]uint64, groups),
		blobs:    make([][]uint64, groups),
		untold:   make([]bool, groups),
	}
}

// reserve names n new blobs in a row, and returns the first. They stay in play until a command that holds that one ends.
func (t *tickets) reserve(group, n int) catalog.Ticket {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := t.last
	first.N++
	t.last.N += uint64(n)
	t.blobs[group] = append(t.blobs[group], first.N)
	return first
}

// begin numbers a command, and reports whether it carries news.
func (t *tickets) begin(group int, c *catalog.Command) (news bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last.N++
	t.commands[group] = append(t.commands[group], t.last.N)
	if c.Op != catalog.Close && c.Op != catalog.Split && c.Op != catalog.Release { // Those never reach the catalog's sessions.
		news, t.untold[group] = t.untold[group], false
	}
	c.Ticket, c.Oldest, c.Settled = t.last, t.commands[group][0], t.last.N
	if blobs := t.blobs[group]; len(blobs) > 0 {
		c.Settled = blobs[0] - 1
	}
	return news
}

// retell keeps the news of a command that may not have reached its group.
func (t *tickets) retell(group int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.untold[group] = true
}

// end takes a command and its blobs out of play. It need not have begun.
func (t *tickets) end(group int, c *catalog.Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.commands[group] = without(t.commands[group], c.Ticket.N)
	for _, e := range c.Object.Extents {
		if _, inPlay := slices.BinarySearch(t.blobs[group], e.Blob.N); inPlay && e.Blob.Node == t.last.Node && e.Blob.Run == t.last.Run {
			t.blobs[group], t.untold[group] = without(t.blobs[group], e.Blob.N), true
		}
	}
}

// news reports whether a command would tell the group that more blobs are out of play.
func (t *tickets) news(group int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.untold[group]
}

func without(sorted []uint64, n uint64) []uint64 {
	if i, found := slices.BinarySearch(sorted, n); found {
		return slices.Delete(sorted, i, i+1)
	}
	return sorted
}
