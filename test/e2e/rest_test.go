package e2e

import (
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
