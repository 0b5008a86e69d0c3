package worker

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestLoadsCrawlOnlyIfTheyAreSlowAndFarFromOver(t *testing.T) {
	for _, c := range []struct {
		rate, left int64
		seconds    int
		want       bool
	}{{1 << 20, 100 << 20, 10, true}, {1 << 20, 100 << 20, 9, false}, {1 << 20, 8 << 20, 60, false}, {50 << 20, 50 << 30, 60, false}, {0, 0, 60, false}} {
		var watch loadWatch
		var got bool
		for range c.seconds {
			got = watch.sample(c.rate, c.left)
		}
		if got != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

func TestAnActorGoesUnsavedOnlyThroughItsWorkersFault(t *testing.T) {
	now := time.Now()
	old := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		status   actor.Status
		interval time.Duration
		seconds  int
		want     bool
	}{
		"overdue":          {actor.Status{CutAt: old}, time.Second, 20, true},
		"just restored":    {actor.Status{CutAt: old}, time.Second, 5, false},
		"saved":            {actor.Status{CutAt: now}, time.Second, 20, false},
		"saved on request": {actor.Status{CutAt: old}, -1, 20, false},
		"saved hourly":     {actor.Status{CutAt: old}, time.Hour, 20, false},
		"longest interval": {actor.Status{CutAt: old}, 1<<63 - 1, 20, false},
		"large":            {actor.Status{CutAt: old, Memory: 50 << 30}, time.Second, 120, false},
		"unsavable":        {actor.Status{CutAt: old, LastError: "it holds a ring"}, time.Second, 20, false},
	} {
		var u usage
		var got bool
		for range c.seconds {
			got = u.goesUnsaved(c.status, c.interval, now)
		}
		if got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestADetourLeadsOnlyToTheStore(t *testing.T) {
	store, other := httptest.NewServer(nil), httptest.NewServer(nil)
	defer store.Close()
	defer other.Close()
	w := &worker{Config: Config{Store: blob.Config{Endpoints: []string{store.URL}}}}
	req, res := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	req.SetPathValue("to", other.Listener.Addr().String())
	if w.serveDetour(res, req); res.Code != http.StatusForbidden {
		t.Errorf("the answer is %d", res.Code)
	}
}

// Fetches that share a slow link end together.
func TestALoadThatComesInBurstsCrawlsToo(t *testing.T) {
	var watch loadWatch
	for i := range 3 * crawlSamples {
		var loaded int64
		if i%4 == 0 {
			loaded = crawlBytes
		}
		if got, want := watch.sample(loaded, 1<<30), i+1 >= crawlSamples; got != want {
			t.Fatalf("sample %d says %v", i, got)
		}
	}
}
