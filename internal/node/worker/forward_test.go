package worker

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/fence"
)

func TestOnlyALeaseThatHasLapsedResetsWhatIsForwarded(t *testing.T) {
	granted := func(lease string, left time.Duration) *tenure {
		t := newTenure(lease)
		t.deadline.Store(int64(fence.Now() + left))
		t.end()
		return t
	}
	closed := newTenure("")
	closed.end()
	for name, c := range map[string]struct {
		tenures []*tenure
		want    []string
	}{
		"the next is open in time": {[]*tenure{granted("a", time.Hour), closed, granted("b", time.Hour)}, []string{"a true", "b false"}},
		"the next is late":         {[]*tenure{granted("a", -1), closed, granted("b", time.Hour)}, []string{"a true", " true", "b true"}},
		"no gap was seen":          {[]*tenure{granted("a", -1), granted("b", time.Hour)}, []string{"a true", "b true"}},
		"none comes":               {[]*tenure{granted("a", 100*time.Millisecond), newTenure("")}, []string{"a true", " true"}},
	} {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		var got []string
		next := -1
		followLeases(ctx, func() *tenure { next++; return c.tenures[min(next, len(c.tenures)-1)] }, func(lease string, lapsed bool) {
			if got = append(got, fmt.Sprint(lease, " ", lapsed)); len(got) == len(c.want) {
				stop()
			}
		})
		if stop(); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
