package batch

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestCallersShareOnlyWorkThatHasNotBegun(t *testing.T) {
	q, release := Queue[string, int, []int]{Most: 2}, make(chan struct{})
	work := func(items []int) ([]int, error) { <-release; return items, nil }
	var joined []*Batch[int, []int]
	for item := range 4 {
		joined = append(joined, q.Join("a", item, work))
	}
	if got, err := q.Join("b", 9, func(items []int) ([]int, error) { return items, nil }).Wait(t.Context()); err != nil || !slices.Equal(got, []int{9}) {
		t.Errorf("another key got %v, %v", got, err)
	}
	left, leave := context.WithCancel(t.Context())
	leave()
	if _, err := joined[1].Wait(left); !errors.Is(err, context.Canceled) {
		t.Errorf("a caller who has left got %v", err)
	}
	close(release)
	for item, want := range [][]int{{0}, {1, 2}, {1, 2}, {3}} {
		if got, err := joined[item].Wait(t.Context()); err != nil || !slices.Equal(got, want) {
			t.Errorf("item %d was in the batch %v, %v", item, got, err)
		}
	}
}
