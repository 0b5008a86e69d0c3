package timers

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestQueueAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q Queue[int]
		model := map[int]time.Duration{}
		times := rapid.SampledFrom([]time.Duration{0, 1, 2, 3, 5, 8, Never})
		earliest := func() time.Duration {
			first := Never
			for _, at := range model {
				first = min(first, at)
			}
			return first
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, at := rapid.IntRange(0, 9).Draw(t, "key"), times.Draw(t, "at")
				q.Set(key, at)
				model[key] = at
			},
			"pop": func(t *rapid.T) {
				now := time.Duration(rapid.IntRange(0, 9).Draw(t, "now"))
				key, ok := q.Pop(now)
				if ok != (earliest() <= now) || ok && model[key] != earliest() {
					t.Fatalf("popped %d, %v from %v", key, ok, model)
				}
				if ok {
					delete(model, key)
				}
			},
			"": func(t *rapid.T) {
				if q.Next() != earliest() {
					t.Fatalf("next is %v in %v", q.Next(), model)
				}
			},
		})
	})
}
