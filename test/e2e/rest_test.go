package e2e

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAnUnchangedActorIsNotCutAndAChangedOneIs(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "infinity")
	rest := func(after uint64) (generation uint64) {
		t.Helper()
		for range 30 {
			time.Sleep(2 * time.Second)
			a := c.Inspect("a")
			if a.Generation == generation && generation > after && a.CheckpointAgeMS < 1000 {
				return generation
			}
			generation = a.Generation
		}
		t.Fatalf("it has not come to rest after generation %d: %+v", after, c.Inspect("a"))
		return 0
	}
	first := rest(0)
	asked := c.Checkpoint("a")
	if asked <= first {
		t.Errorf("a request was answered with generation %d, after %d", asked, first)
	}
	c.Run("exec", "a", "--", "sh", "-c", "echo kept >note")
	rest(asked)
	c.Run("fault", "kill", "worker-1")
	if got := c.Run("exec", "a", "--", "cat", "note"); !strings.Contains(got, "kept") {
		t.Errorf("after its host's death the note reads %q", got)
	}
}

func TestAnActorThatOnlyTicksIsCutSeldomAndOneThatDoesMoreOften(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	turns := map[string]string{"ticks": "pass", "writes": "os.pwrite(f, os.urandom(2 << 20), 0)", "computes": "sum(range(5000000))"}
	for name, turn := range turns {
		c.Run("run", "--name", name, "--", "python3", "-c", `import os, time
f = os.open("log", os.O_CREAT | os.O_WRONLY)
while not time.sleep(0.1): `+turn)
	}
	// A busy host stretches every actor's cadence, so one clear sight of each is enough.
	delete(turns, "ticks")
	var ticks uint64
	since := map[string]uint64{}
	for deadline := time.Now().Add(5 * time.Minute); len(turns) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("these were never cut twice between two cuts of the one that ticks: %q", turns)
		}
		now := map[string]uint64{}
		for name := range turns {
			now[name] = c.Inspect(name).Generation
		}
		if generation := c.Inspect("ticks").Generation; generation != ticks || generation < 2 {
			ticks, since = generation, nil
		} else if since == nil {
			since = now
		} else {
			maps.DeleteFunc(turns, func(name, _ string) bool { return now[name] >= since[name]+2 })
		}
	}
	c.Await("ticks", func(a localtest.Actor) bool { return a.Generation > ticks })
}
