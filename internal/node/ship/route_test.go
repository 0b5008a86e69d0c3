package ship

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// fullPack is the size of a pack whose last frame has taken it beyond the usual.
const fullPack = blob.UsualPack + 4096

// A wire carries the bodies of requests a piece at a time, first come first served, as a full link does.
type wire struct {
	// rates has the bytes a second of each host's link. Those without one share the owner's, whose key is "".
	rates map[string]float64

	mu            sync.Mutex
	free          map[string]time.Time
	flying, crowd int
}

func newWire(rates map[string]float64) (*wire, *Sender) {
	w := &wire{rates: rates, free: map[string]time.Time{}}
	client := &http.Client{Transport: w}
	return w, &Sender{Calls: client, Bulk: client}
}

func (w *wire) count(n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flying += n
	w.crowd = max(w.crowd, w.flying)
}

// carry returns when so many further bytes will have reached a host.
func (w *wire) carry(host string, bytes int64) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rates[host] == 0 {
		host = ""
	}
	wait := max(0, time.Until(w.free[host]))
	w.free[host] = time.Now().Add(wait + time.Duration(float64(bytes)/w.rates[host]*float64(time.Second)))
	return w.free[host]
}

func (w *wire) RoundTrip(req *http.Request) (*http.Response, error) {
	w.count(1)
	defer w.count(-1)
	for {
		n, err := io.CopyN(io.Discard, req.Body, 256<<10)
		select {
		case <-time.After(time.Until(w.carry(req.URL.Host, n))):
		case <-req.Context().Done():
			return nil, req.Context().Err()
		}
		if err != nil {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("null"))}, nil
		}
	}
}

// sizedPacks is a source in which a pack's key is its size.
type sizedPacks struct{ brokenSource }

func (sizedPacks) Sent(uint64) {}

func (sizedPacks) Read(p []byte) (int, error) { return len(p), nil }

func (s sizedPacks) OpenSpooled(key string) (io.ReadCloser, int64, error) {
	size, err := strconv.ParseInt(key, 10, 64)
	return io.NopCloser(io.LimitReader(s, size)), size, err
}

func feedTo(s *Sender, address string) *Feed {
	f := NewFeed("a", sizedPacks{})
	f.SetFollower(s.Follower(address, "a"))
	return f
}

// deliver sends a cut of so many packs, and returns the time that it took.
func deliver(t *testing.T, f *Feed, packs, size int) time.Duration {
	began, d := time.Now(), f.Begin(t.Context(), nil)
	for range packs {
		d.Add(strconv.Itoa(size))
	}
	if taken, err := d.Finish(began, &snapshot.Offer{}); !taken {
		t.Errorf("%d packs are not taken: %v", packs, err)
	}
	return time.Since(began)
}

func TestSmallerCutsPassLargeOnesOnANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := newWire(map[string]float64{"": 5e6})
		var hot sync.WaitGroup
		for range 4 {
			hot.Go(func() { deliver(t, feedTo(s, "follower"), 40, fullPack) })
		}
		time.Sleep(time.Minute)
		w.mu.Lock()
		w.crowd = 0
		w.mu.Unlock()
		small, middling := deliver(t, feedTo(s, "follower"), 1, 500e3), deliver(t, feedTo(s, "follower"), 2, fullPack)
		if hot.Wait(); small > time.Second || middling > 10*time.Second || w.crowd > 3 {
			t.Errorf("a small cut took %v and a middling one %v, beside %d requests", small, middling, w.crowd)
		}
	})
}

func TestADeliveryThatAdvancesHasAllTheTimeThatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newWire(map[string]float64{"": 200e3})
		deliver(t, feedTo(s, "follower"), 2, fullPack)
	})
}

func TestAFollowerIsBlamedOnlyIfAnotherDoesBetter(t *testing.T) {
	for name, c := range map[string]struct {
		rates     map[string]float64
		blameless bool
	}{
		"the owner's link is narrow": {map[string]float64{"": 5e6}, true},
		"the follower's is":          {map[string]float64{"": 100e6, "late": 5e6}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, s := newWire(c.rates)
			late := feedTo(s, "late")
			if deliver(t, late, 8, fullPack); late.Blameless() {
				t.Errorf("%s: it is excused, with no other to compare", name)
			}
			if deliver(t, feedTo(s, "other"), 8, fullPack); late.Blameless() != c.blameless {
				t.Errorf("%s: it is blameless: %t", name, !c.blameless)
			}
			if late.doubt(late.to()); late.Blameless() {
				t.Errorf("%s: it is excused for a refusal", name)
			}
		})
	}
}

func TestACutStopsCountingWhileTheNextWaitsBehindACallToADeadHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Sender{Bulk: &http.Client{Transport: deadHost{}}}
		feedTo(s, "dead").Begin(t.Context(), nil).Add(strconv.Itoa(blob.UsualPack))
		synctest.Wait()
		f := feedTo(s, "dead")
		f.noteTaken(f.to(), 20, time.Now())
		f.Begin(t.Context(), nil).Add("1")
		if time.Sleep(heldFor + time.Millisecond); !f.Progress().At.IsZero() {
			t.Error("it still counts")
		}
	})
}

func TestDeliveriesDoNotCrowdALinkThatHasNarrowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := newWire(map[string]float64{"": 1e9})
		deliver(t, feedTo(s, "follower"), 100, fullPack)
		if w.crowd != deliveryWidth {
			t.Errorf("%d requests were in flight on a wide link", w.crowd)
		}
		w.rates[""], w.crowd = 5e6, 0
		var hot sync.WaitGroup
		for range 4 {
			hot.Go(func() { deliver(t, feedTo(s, "follower"), 12, fullPack) })
		}
		if hot.Wait(); w.crowd > 3 {
			t.Errorf("%d requests were in flight", w.crowd)
		}
	})
}

func TestTheWindowClosesSoonIfTheLinkNarrowsInADelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := newWire(map[string]float64{"": 1e9})
		var hot sync.WaitGroup
		for range 4 {
			hot.Go(func() { deliver(t, feedTo(s, "follower"), 40, fullPack) })
		}
		time.Sleep(300 * time.Millisecond)
		w.mu.Lock()
		w.rates[""] = 5e6
		w.mu.Unlock()
		time.Sleep(15 * time.Second)
		w.mu.Lock()
		flying, crowd := w.flying, w.crowd
		w.mu.Unlock()
		if hot.Wait(); flying > 3 || crowd > deliveryWidth {
			t.Errorf("%d requests are in flight, and there have been %d", flying, crowd)
		}
	})
}

func TestALargeCutArrivesOverALinkOnWhichEveryPackIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newWire(map[string]float64{"": 500e3})
		var hot sync.WaitGroup
		for range 8 {
			hot.Go(func() { deliver(t, feedTo(s, "follower"), 4, fullPack) })
		}
		hot.Wait()
	})
}

func TestAFollowerThatTurnsSlowIsBlamedBeforeItsNextPackArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := newWire(map[string]float64{"": 100e6, "late": 100e6})
		late := feedTo(s, "late")
		deliver(t, late, 100, fullPack)
		deliver(t, feedTo(s, "other"), 100, fullPack)
		w.rates["late"] = 1e6
		var sending sync.WaitGroup
		sending.Go(func() { deliver(t, late, 1, fullPack) })
		if time.Sleep(time.Second); late.Blameless() {
			t.Error("its earlier rate excuses it")
		}
		sending.Wait()
	})
}
