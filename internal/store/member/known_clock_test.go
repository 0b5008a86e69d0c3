//go:build known

package member

import (
	"testing"

	"github.com/stet-run/stet/internal/store/roster"
)

func TestKnownASecondStoreWithASlowClockPassesForTheFirst(t *testing.T) {
	first := roster.Found(1, []roster.Member{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}, 1)
	second := roster.Found(2, []roster.Member{{Name: "a", ID: 4}, {Name: "b", ID: 5}, {Name: "c", ID: 6}}, 1)
	first.Founded, second.Founded = 2000, 1000
	if chosen, _ := choose(7, []*hello{{Roster: first}, {Roster: second}}, 1); chosen != first {
		t.Error("an empty node joins the second store")
	}
}
