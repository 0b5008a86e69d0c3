package member

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

var errAmended = errors.New("the roster is amended")

// A firstCatalog has no roster but the first, and takes none.
type firstCatalog struct{ Catalog }

func (firstCatalog) Get(context.Context, string) (catalog.Object, error) {
	return catalog.Object{}, catalog.ErrNotFound
}

func (firstCatalog) Do(context.Context, catalog.Command) error { return errAmended }

func TestARemovalNeedsRoomForItsCopies(t *testing.T) {
	const mib = 1 << 20
	fill := func(used, free int64) Fill { return Fill{Used: used * mib, Free: free * mib} }
	for name, c := range map[string]struct {
		fills []Fill // The first node leaves.
		want  string
	}{
		"they fit":            {[]Fill{fill(75, 0), fill(75, 25), fill(75, 25), fill(75, 25)}, errAmended.Error()},
		"they do not":         {[]Fill{fill(75, 900), fill(75, 20), fill(75, 20), fill(75, 20)}, "lack 15 MiB"},
		"one large node":      {[]Fill{fill(75, 0), fill(75, 900), fill(75, 20), fill(75, 20)}, "lack 10 MiB"},
		"a node is added":     {[]Fill{fill(75, 0), fill(75, 20), fill(75, 20), fill(75, 20), fill(1, 90)}, errAmended.Error()},
		"one has not told":    {[]Fill{fill(75, 0), fill(75, 20), fill(75, 20), {}}, errAmended.Error()},
		"shards do not count": {[]Fill{{Used: 75 * mib, Apart: 75 * mib}, fill(75, 0), fill(75, 0), fill(75, 0)}, errAmended.Error()},
	} {
		view := &View{local: &Local{Ctx: t.Context()}}
		view.gossip.heard = map[roster.NodeID]hearing{}
		var members []roster.Member
		for i, f := range c.fills {
			members = append(members, roster.Member{Name: fmt.Sprint("store-", i), ID: roster.NodeID(i + 1)})
			view.gossip.heard[members[i].ID] = hearing{exchange: exchange{Fill: f}}
		}
		view.roster.Store(roster.Found(1, members, 8))
		if _, err := NewRegistrar(view, firstCatalog{}, 0).ServeRemove(t.Context(), "store-0"); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
