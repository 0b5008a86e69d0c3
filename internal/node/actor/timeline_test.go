package actor

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACutThatGrewOldIsExplained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line timeline
		step := func(what string, took time.Duration) (began time.Time) {
			began = time.Now()
			time.Sleep(took)
			line.add(began, what)
			return began
		}
		step("load", time.Second)
		time.Sleep(time.Second)
		if age, spans := line.advance(step("quick", time.Second)); age != 3*time.Second || spans != nil {
			t.Errorf("a young cut reached %v, with %q", age, spans)
		}
		cut := step("slow", oldCut)
		if age, spans := line.advance(cut); age != 6*time.Second || !slices.Equal(spans, []string{"0.0-1.0 quick", "1.0-6.0 slow"}) {
			t.Errorf("an old cut reached %v, with %q", age, spans)
		}
		if _, spans := line.advance(cut); spans != nil {
			t.Errorf("the commit of a cut that the follower has is explained with %q", spans)
		}
		for range 2 * mostSpans {
			step("failed", time.Second)
		}
		if _, spans := line.advance(time.Now()); len(spans) != mostSpans {
			t.Errorf("%d spans were kept", len(spans))
		}
	})
}
