package service

import (
	"maps"
	"testing"
)

func TestATenantsActorsAnswerTogetherButNotForALargerOne(t *testing.T) {
	got := chargesOf(map[string]int64{"small": 1, "b": 10, "c": 10, "huge": 1000}, "images")
	if want := map[string]int64{"small": 4, "b": 31, "c": 31, "huge": 1021, "images": 1021}; !maps.Equal(got, want) {
		t.Errorf("the charges are %v, want %v", got, want)
	}
}
