package life

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"
)

// A crowd is a node with eight places, whose restores last until the test ends them.
type crowd struct {
	*Node
	asked, answered int
	// begun has the first step of each restore under way, oldest first.
	begun []*Step
}

func newCrowd() *crowd {
	c := &crowd{Node: New("w", 8)}
	c.SetLease(0, "l", time.Hour)
	return c
}

func (c *crowd) settle() {
	ready := c.Ready(0)
	c.begun, c.answered = append(c.begun, ready.Steps...), c.answered+len(ready.Replies)
}

func (c *crowd) ask(kind OrderKind, tenant string, n int) (last *Order) {
	for range n {
		c.asked++
		last = &Order{Kind: kind, ID: fmt.Sprint(tenant, "/", c.asked), Tenant: tenant, Lease: "l"}
		c.Submit(0, last)
		c.settle()
	}
	return last
}

func (c *crowd) end(i int) {
	c.Done(0, c.begun[i], Result{Err: errors.New("it is over")})
	c.begun = slices.Delete(c.begun, i, i+1)
	c.settle()
}

func (c *crowd) expect(t *testing.T, want map[string]int) {
	t.Helper()
	got := map[string]int{}
	for _, s := range c.begun {
		got[path.Dir(s.ID)]++
	}
	if !maps.Equal(got, want) {
		t.Fatalf("restores under way: got %v, want %v", got, want)
	}
}

func TestATenantThatIsAloneHasAllPlacesInTurn(t *testing.T) {
	c := newCrowd()
	c.ask(Start, "a", 20)
	for n := range 12 {
		c.expect(t, map[string]int{"a": 8})
		if c.end(0); c.begun[7].ID != fmt.Sprint("a/", 9+n) {
			t.Fatalf("%s has begun out of turn", c.begun[7].ID)
		}
	}
}

func TestOtherTenantsWaitForNoneOfOnesRestores(t *testing.T) {
	c := newCrowd()
	c.ask(Start, "a", 100)
	c.ask(Start, "b", 100)
	c.expect(t, map[string]int{"a": 8, "b": 4})
	for range 10 {
		c.end(8)
		c.expect(t, map[string]int{"a": 8, "b": 4})
	}
	c.ask(Start, "c", 100)
	c.expect(t, map[string]int{"a": 8, "b": 4, "c": 2})
	for range 50 {
		c.end(0)
	}
	if len(c.begun) != 8 || c.places.held["a"] > 3 || c.places.held["b"] > 3 || c.places.held["c"] > 3 {
		t.Errorf("they end with %v, and not with equal shares of the usual places", c.places.held)
	}
}

func TestAFailoverWaitsForNothingThatUsersHaveStarted(t *testing.T) {
	c := newCrowd()
	for _, tenant := range []string{"a", "b", "c", "d"} {
		c.ask(Start, tenant, 100)
	}
	c.begun = nil // Those never end.
	c.Submit(0, &Order{Kind: Start, ID: "a/lost", Tenant: "a", Lease: "l", Failover: true})
	c.settle()
	c.expect(t, map[string]int{"a": 1})
	c.ask(Prepare, "a", 100)
	c.ask(Prepare, "e", 100)
	c.expect(t, map[string]int{"a": 8, "e": 4})
	for len(c.begun) > 0 {
		c.end(0)
	}
	if p := c.failovers; c.answered != 201 || p.used+len(p.held)+len(p.waiting) > 0 {
		t.Errorf("%d failovers have ended, and leave %+v", c.answered, p)
	}
}

func TestManySmallTenantsUseNoReserve(t *testing.T) {
	c := newCrowd()
	for n := range 30 {
		c.ask(Start, fmt.Sprint(n), 1)
	}
	if len(c.begun) != 8 {
		t.Errorf("%d restores are under way", len(c.begun))
	}
}

func TestEveryRestoreGetsAPlaceAndLeavesIt(t *testing.T) {
	for seed := range uint64(50) {
		c, draw, withdrawn := newCrowd(), rand.New(rand.NewPCG(seed, 0)), 0
		for step := 0; step < 100 || len(c.begun) > 0; step++ {
			if step >= 100 || len(c.begun) > 0 && draw.IntN(3) > 0 {
				c.end(draw.IntN(len(c.begun)))
			} else if o := c.ask(Start, fmt.Sprint(draw.IntN(6)), 1+draw.IntN(6)); c.actors[o.ID].order == nil && draw.IntN(2) == 0 {
				c.Withdraw(o)
				withdrawn++
			}
			if open := c.asked - c.answered - withdrawn; len(c.begun) < min(open, 8) || len(c.begun) > 16 {
				t.Fatalf("seed %d: %d of %d restores are under way", seed, len(c.begun), open)
			}
		}
		if p := c.places; p.used+len(p.held)+len(p.waiting)+len(c.actors) > 0 {
			t.Fatalf("seed %d: it is left with %+v", seed, p)
		}
	}
}

func TestSlowStartsOfAnyNumberOfTenantsHoldUpAnotherOnlyBriefly(t *testing.T) {
	c := newCrowd()
	for _, tenant := range []string{"a", "b", "c", "d", "e"} {
		c.ask(Start, tenant, 100)
	}
	c.begun = nil // Those never end.
	c.ask(Start, "f", 100)
	c.ask(Start, "g", 100)
	for turn, want := range []int{0, 1, 2, 2} {
		if c.begun = append(c.begun, c.Ready(time.Duration(turn)*5*time.Second).Steps...); len(c.begun) != want {
			t.Fatalf("%d more have begun after %d s", len(c.begun), 5*turn)
		}
	}
	c.expect(t, map[string]int{"f": 1, "g": 1})
}
