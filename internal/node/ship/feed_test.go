package ship

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestAFollowersCutCountsUntilTheStoreHasItOrItMayBeGone(t *testing.T) {
	f, to, at := NewFeed("a", nil), new(Sender).Follower("elsewhere", "a"), time.Now()
	f.SetFollower(to)
	f.noteTaken(to, 20, at)
	if f.Committed(10, true); f.Progress().At != at || f.Progress().Holder == "" {
		t.Errorf("the commit of an earlier cut leaves %+v", f.Progress())
	}
	soon, late := f.confirmed.Add(heldFor/2), f.confirmed.Add(heldFor)
	if f.StillHolds(30, soon) || !f.StillHolds(20, soon) || f.StillHolds(20, late) || f.Progress().At != soon {
		t.Errorf("a cut of an actor at rest is dated %v", f.Progress().At.Sub(at))
	}
	f.Committed(20, false)
	if f.noteTaken(to, 20, at); f.Progress() != (Progress{Address: "elsewhere"}) {
		t.Errorf("its own commit leaves %+v", f.Progress())
	}
}

func TestAFollowersCutStopsCountingOnceADeliveryFails(t *testing.T) {
	f, to := NewFeed("a", brokenSource{}), new(Sender).Follower("elsewhere", "a")
	f.SetFollower(to)
	f.noteTaken(to, 20, time.Now())
	d := f.Begin(t.Context(), nil)
	d.Add("a pack")
	if taken, err := d.Finish(time.Now(), &snapshot.Offer{}); taken || err == nil {
		t.Fatalf("taken: %t; %v", taken, err)
	}
	if p := f.Progress(); !p.At.IsZero() || p.Holder != "elsewhere" || f.StillHolds(20, time.Now()) {
		t.Errorf("it leaves %+v", p)
	}
}

// brokenSource is a source whose packs cannot be sent.
type brokenSource struct{ Source }

func (brokenSource) OpenSpooled(string) (io.ReadCloser, int64, error) {
	return nil, 0, io.ErrClosedPipe
}

func (brokenSource) UnsavedHostFiles([]fileref.HostFile) map[string]int64 { return nil }

func TestAFollowerThatIsNamedAgainIsToldSoWithItsCuts(t *testing.T) {
	f, sender := NewFeed("a", brokenSource{}), new(Sender)
	for i, c := range []struct {
		follower string
		since    uint64
	}{{"first", 1}, {"first", 1}, {"second", 3}, {"first", 4}, {"first", 4}} {
		f.SetFollower(sender.Follower(c.follower, "a"))
		var o snapshot.Offer
		o.Cut.Sequence = uint64(i + 1)
		d := f.Begin(t.Context(), nil)
		d.Add("a pack")
		if _, _ = d.Finish(time.Now(), &o); o.Since != c.since {
			t.Errorf("cut %d goes to the %s follower as one since %d", o.Cut.Sequence, c.follower, o.Since)
		}
	}
}

// deadHost answers no request.
type deadHost struct{}

func (deadHost) RoundTrip(req *http.Request) (*http.Response, error) {
	<-req.Context().Done()
	return nil, req.Context().Err()
}

// smallPacks is a source whose packs have one byte.
type smallPacks struct{ brokenSource }

func (smallPacks) OpenSpooled(string) (io.ReadCloser, int64, error) {
	return io.NopCloser(strings.NewReader("p")), 1, nil
}

func TestAFollowersCutStopsCountingLongBeforeACallToItsDeadHostFails(t *testing.T) {
	for _, packs := range [][]string{nil, {"a pack"}} {
		synctest.Test(t, func(t *testing.T) {
			client := &http.Client{Transport: deadHost{}}
			f, to := NewFeed("a", smallPacks{}), (&Sender{Calls: client, Bulk: client}).Follower("elsewhere", "a")
			f.SetFollower(to)
			f.noteTaken(to, 20, time.Now())
			d := f.Begin(t.Context(), nil)
			for _, key := range packs {
				d.Add(key)
			}
			go func() { _, _ = d.Finish(time.Now(), &snapshot.Offer{}) }()
			for _, counts := range []bool{true, false} {
				time.Sleep(heldFor * 2 / 3)
				if at := f.Progress().At; at.IsZero() == counts {
					t.Errorf("after %d packs the cut should count: %t, and is dated %v", len(packs), counts, at)
				}
			}
		})
	}
}
