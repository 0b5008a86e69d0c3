package lease

import (
	"context"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The two sides run against each other, under faults, in package sim.

func try(store blob.Store, a Attempt) Verdict {
	return a.Judge(Update(context.Background(), store, "n", a.Apply))
}

func open(t *testing.T, store blob.Store, h *Holder, now time.Duration) Owner {
	t.Helper()
	a := h.Tick(now)[0]
	v := try(store, a)
	if a.Way != Open || v != Granted {
		t.Fatalf("%+v: verdict %d", a, v)
	}
	h.Done(a, v)
	return Owner{"n", a.Lease}
}

func TestDeadlineCountsFromTheSend(t *testing.T) {
	h := NewHolder("x", Home{})
	open(t, blobtest.NewMemory(), h, 0)
	early, late := h.Tick(100 * time.Millisecond)[0], h.Tick(time.Second)[0]
	h.Done(late, Granted)
	h.Done(early, Granted)
	if _, deadline := h.Lease(); deadline != time.Second+TTL {
		t.Fatalf("deadline %v", deadline)
	}
}

func TestSealYieldsToARenewalAndThenLasts(t *testing.T) {
	store := blobtest.NewMemory()
	o := open(t, store, NewHolder("x", Home{}), 0)
	seal := func(seq uint64) bool {
		_, sealed, err := Update(context.Background(), store, "n", Check{Owner: o, Seal: true, Seq: seq}.Apply)
		return sealed && err == nil
	}
	renew := func(seq uint64) Verdict { return try(store, Attempt{Way: Store, Lease: o.Lease, Seq: seq}) }
	if renew(2) != Granted || renew(1) != Failed || seal(1) || !seal(2) || renew(3) != Closed {
		t.Fatal("wrong order of renewals and seals")
	}
}

func TestOnlyTheNewestProcessKeepsAName(t *testing.T) {
	store, old := blobtest.NewMemory(), NewHolder("x", Home{})
	o := open(t, store, old, 0)
	open(t, store, NewHolder("y", Home{}), 0)
	renewal := Attempt{Way: Store, Lease: o.Lease, Seq: 1}
	old.Done(renewal, try(store, renewal))
	if v := try(store, old.Tick(time.Second)[0]); v != Superseded {
		t.Fatalf("verdict %d", v)
	}
}

// end runs a grantor, whose checks all find record, and returns when the lease ends.
func end(g *Grantor, o Owner, record Record) time.Duration {
	for now := g.Next(); ; now = g.Next() {
		checks, _ := g.Tick(now)
		for _, c := range checks {
			if next, write := c.Apply(record); write {
				record = next
			}
			g.Observe(now, o, record)
		}
		if g.State(now, o) == Ended {
			return now
		}
	}
}

func TestLastGrantOfEitherKindIsWaitedOut(t *testing.T) {
	o := Owner{"n", "x"}
	for name, c := range map[string]struct {
		record Record
		heard  time.Duration
	}{
		"no renewal since":           {Record{Lease: "x", Seq: 3}, time.Second},
		"a renewal in the store":     {Record{Lease: "x", Seq: 4}, time.Second + silence},
		"replaced with no renewal":   {Record{Lease: "y", Prior: "x", PriorSeq: 3}, time.Second},
		"replaced after a renewal":   {Record{Lease: "y", Prior: "x", PriorSeq: 4}, time.Second + silence},
		"replaced twice, so unknown": {Record{Lease: "z", Prior: "y"}, time.Second + silence},
	} {
		g := NewGrantor(0, []Owner{o})
		g.Renew(time.Second, o, 3)
		if got := end(g, o, c.record); got != c.heard+wait || g.Renew(got, o, 3) != Ended {
			t.Errorf("%s: ended at %v, want %v", name, got, c.heard+wait)
		}
	}
}

func TestNewIndexGrantsNoSealedLease(t *testing.T) {
	g, o := NewGrantor(0, nil), Owner{"n", "x"}
	before := g.Renew(0, o, 0)
	g.Observe(0, o, Record{Lease: "x", Sealed: true})
	g.Observe(0, o, Record{Lease: "x"}) // A slower read.
	if after := g.Renew(0, o, 0); before != Unlisted || after != Closing {
		t.Fatalf("%v, then %v", before, after)
	}
}

func TestUnansweredWorkersAskLittleMoreThanAnsweredOnes(t *testing.T) {
	const seconds = 60
	h := NewHolder("x", Home{})
	open(t, blobtest.NewMemory(), h, 0)
	var asked [3]int
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		h.Hurry()
		for _, a := range h.Tick(now) {
			asked[a.Way]++
		}
	}
	if asked[Controller] < seconds || asked[Controller] > seconds*4/3 || asked[Store] < seconds || asked[Store] > seconds*4/3 {
		t.Fatalf("%v attempts in %d s", asked, seconds)
	}
}

func TestNewsFollowsTheRenewalUnderWay(t *testing.T) {
	h := NewHolder("x", Home{})
	open(t, blobtest.NewMemory(), h, 0)
	first := h.Tick(time.Millisecond)[0]
	h.Hurry()
	early := h.Tick(2 * time.Millisecond)
	h.Done(first, Granted)
	if late := h.Tick(3 * time.Millisecond); len(early) != 0 || len(late) != 1 || late[0].Again {
		t.Fatalf("%+v before the grant, and %+v after", early, late)
	}
}
