package fair

import (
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
