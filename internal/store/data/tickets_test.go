package data

import (
	"testing"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
)

func TestOnlyACommandThatTheCatalogAppliesTellsOfSettledBlobs(t *testing.T) {
	for op, tells := range map[catalog.Op]bool{catalog.Put: true, catalog.Fence: true, catalog.Close: false, catalog.Split: false, catalog.Release: false} {
		tickets := newTickets(member.Self{ID: 1, Run: 1}, 1)
		tickets.end(0, &catalog.Command{Object: catalog.Object{Extents: []catalog.Extent{{Blob: tickets.reserve(0, 1)}}}})
		if tickets.begin(0, &catalog.Command{Op: op}); tickets.news(0) == tells {
			t.Errorf("after command %d, news is %v", op, tells)
		}
	}
}
