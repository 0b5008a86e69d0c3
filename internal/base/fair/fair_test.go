package fair

import (
	"fmt"
	"slices"
	"testing"
)

func TestGreedyOwnersLeavePlacesForANewcomer(t *testing.T) {
	p := Places{Total: 16}
	var held []func()
	var got []int
	for _, owner := range []string{"a", "b", "c"} {
		before := len(held)
		for free := p.Try(owner); free != nil; free = p.Try(owner) {
			held = append(held, free)
		}
		got = append(got, len(held)-before)
	}
	if !slices.Equal(got, []int{8, 4, 2}) || p.Try("newcomer") == nil {
		t.Errorf("they got %v, and %d are used", got, p.Used())
	}
	for _, free := range slices.Concat(held, held) {
		free()
	}
	if p.Used() != 1 || len(p.owned) != 1 {
		t.Errorf("%d are used, by %v", p.Used(), p.owned)
	}
}

func TestATenantWithManyOwnersLeavesPlacesForOthers(t *testing.T) {
	p := Places{Total: 1024}
	fill := func(tenant string) (got int) {
		for i := range 100 {
			for got < 2*p.Total && p.TryFor(Owner{tenant, fmt.Sprint(tenant, i)}) != nil {
				got++
			}
		}
		return got
	}
	if got := []int{fill("a"), fill("b"), fill("c"), fill("a")}; !slices.Equal(got, []int{1024, 32, 16, 0}) {
		t.Errorf("they got %v", got)
	}
}
