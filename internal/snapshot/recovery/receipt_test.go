package recovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestOnlyTheControllersMakeReceipts(t *testing.T) {
	receipt := Beat{Store: "s", Count: 7000}.Receipt("secret")
	if b, genuine := ParseReceipt(receipt, "secret"); !genuine || b.Count != 7000 || b.Store != "s" {
		t.Errorf("%s gives %+v, %v", receipt, b, genuine)
	}
	for _, forged := range []string{"", strings.Replace(receipt, "7000", "8000", 1), Beat{Store: "s", Count: 7000}.Receipt("a worker's")} {
		if _, genuine := ParseReceipt(forged, "secret"); genuine {
			t.Errorf("%q passes", forged)
		}
	}
}

func TestAWitnessClosesOnlyAStoreThatHasNeverHadItsPulse(t *testing.T) {
	for name, c := range map[string]struct {
		seen              uint64
		raised, recovered bool
		want              error
	}{
		"the same":                       {seen: 5000},
		"a later one":                    {seen: 6000, want: ErrWentBack},
		"the one before a gap":           {seen: 5000, raised: true},
		"one in a gap":                   {seen: 6000, raised: true, want: ErrWentBack},
		"a later one, after a recovery":  {seen: 6000, recovered: true},
		"one in a gap, after a recovery": {seen: 6000, raised: true, recovered: true},
	} {
		t.Run(name, func(t *testing.T) {
			store, ctx, confirmed := blobtest.NewMemory(), t.Context(), Beat{}
			_, err := store.Put(ctx, PulseKey, []byte("5000"), blob.Condition{})
			for i := 0; c.raised && i < 2*keptGaps && err == nil; i++ {
				confirmed, err = Pulse(ctx, store, confirmed, func() {}, func(Beat) error { return nil })
			}
			if c.recovered && err == nil {
				_, err = store.Put(ctx, Key, []byte("name"), blob.Condition{})
			}
			if err != nil {
				t.Fatal(err)
			}
			if seen := (Beat{Store: store.ID(), Count: c.seen}); confirmed.MayLack(seen) {
				err = confirmed.Heed(ctx, store, seen)
			}
			if pulse, _, _ := store.Get(ctx, PulseKey); !errors.Is(err, c.want) || (string(pulse) == WentBack) != (c.want != nil) {
				t.Errorf("got %v, and the pulse %q", err, pulse)
			}
		})
	}
}

func TestAGapOutlivesTheLeaderThatHasMadeIt(t *testing.T) {
	store, ctx := blobtest.NewMemory(), t.Context()
	indexed := Beat{Store: store.ID(), Count: 5000}
	_, err := store.Put(ctx, PulseKey, []byte("5000"), blob.Condition{})
	var last Beat
	for i := 0; i < 3 && err == nil; i++ { // Each leader dies just after its swap.
		last, err = Pulse(ctx, store, indexed, func() {}, func(b Beat) error { indexed = b; return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := last.Heed(ctx, store, Beat{Store: store.ID(), Count: 6000}); !errors.Is(err, ErrWentBack) {
		t.Errorf("a receipt from inside the gap gives %v beside %+v", err, last)
	}
}
