package placement

import (
	"slices"
	"testing"
	"time"
)

func TestAQuietActorDoesNotWaitForEverForBusyOnesThatNeverRun(t *testing.T) {
	f := newFollowFleet(3, Config{})
	quiet := f.runOn("w0")
	quiet.Started = true
	f.locate(quiet, nil)
	f.displaced, f.pressing = 2*leastStorm, 2*leastStorm
	reads := func(now time.Duration) bool {
		return slices.ContainsFunc(f.Ready(now).Commands, func(c Command) bool { return c.ID == quiet.ID && c.Kind == Read })
	}
	if reads(time.Second) || reads(longestDeferral) {
		t.Fatal("it has not waited")
	}
	if due := time.Second + longestDeferral; f.Next() > due || !reads(due) {
		t.Error("it still waits")
	}
}
