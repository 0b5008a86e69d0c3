package member

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/store/roster"
)

func TestFounding(t *testing.T) {
	empty := func(name string, id roster.NodeID) *hello { return &hello{Member: roster.Member{Name: name, ID: id}} }
	a, b, c := empty("a", 1), empty("b", 2), empty("c", 3)
	existing := roster.Found(7, []roster.Member{{Name: "a", ID: 9}, b.Member, c.Member}, 4)
	for _, test := range []struct {
		me      roster.NodeID
		answers []*hello
		want    string
	}{
		{1, []*hello{c, a, b}, "founds"},
		{2, []*hello{c, a, b}, "a has yet to found"},
		{4, []*hello{c, a, b}, "a has yet to found"},
		{1, []*hello{a, b, nil}, "not all"},
		{1, []*hello{a, b}, "too few"},
		{1, []*hello{a, b, empty("b", 3)}, "two founding nodes"},
		{1, []*hello{a, b, {Member: c.Member, Used: true}}, "set some aside"},
		{1, []*hello{a, b, {Member: c.Member, Called: true}}, "other nodes know a store"},
		{1, []*hello{a, nil, {Roster: existing}}, "joins"},
	} {
		r, err := choose(test.me, test.answers, 4)
		got := fmt.Sprint(err)
		if r == existing {
			got = "joins"
		} else if r != nil {
			got = "founds"
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}
