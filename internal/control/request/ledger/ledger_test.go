package ledger

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestBoundedAndFair(t *testing.T) {
	const capacity, tenants = 12, 3
	rapid.Check(t, func(t *rapid.T) {
		l, now, stored := New(capacity), time.Unix(0, 0), map[string]Entry{}
		for i := range rapid.IntRange(1, 200).Draw(t, "calls") {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, time.Second, time.Second, Retention / 4}).Draw(t, "pause"))
			e := Entry{Key: fmt.Sprint(i), Tenant: fmt.Sprint(rapid.IntRange(1, tenants).Draw(t, "tenant")), At: now}
			for _, key := range l.Put(e) {
				old, held := stored[key], 0
				for _, other := range stored {
					if other.Tenant == old.Tenant {
						held++
					}
				}
				if now.Sub(old.At) <= Retention && (len(stored) < capacity || held < capacity/tenants) {
					t.Fatalf("dropped %+v, one of its tenant's %d in %d", old, held, len(stored))
				}
				delete(stored, key)
			}
			if stored[e.Key] = e; len(stored) > capacity || len(stored) != len(l.entries) {
				t.Fatalf("%d entries are stored, and %d known", len(stored), len(l.entries))
			}
			e.Answer = &Answer{Code: 5}
			if dropped := l.Put(e); dropped != nil {
				t.Fatalf("an answer pushed out %v", dropped)
			}
			if got, _ := l.Get(e.Key); got != e {
				t.Fatalf("got %+v, want %+v", got, e)
			}
		}
	})
}
