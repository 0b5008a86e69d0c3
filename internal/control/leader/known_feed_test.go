//go:build known

package leader

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/control/feed"
)

// A drain takes effect with the next batch of writes, after which the leader may die.
func TestKnownALargeDrainsNotesReachTheIndexAfterItsCordon(t *testing.T) {
	const actors = 2000
	term := &Term{ctx: t.Context()}
	n := newNoter(term, 0, nil)
	for i := range actors {
		n.addLocked(feed.Note{Event: feed.Event{Kind: feed.Drain, Actor: fmt.Sprint(i), Name: "a"}, Indexed: true})
	}
	if kept := len(term.next.entries); kept < actors {
		t.Errorf("the next leader would have %d of %d notes", kept, actors)
	}
}
