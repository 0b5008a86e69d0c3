package priority_test

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestRolesOutrankActors(t *testing.T) {
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	if got := strings.TrimSpace(c.Run("exec", "a", "--", "nice")); strings.HasPrefix(got, "-") {
		t.Errorf("the actor's nice value is %s", got)
	}
	for _, node := range []string{"worker-1", "controller-1", "store-1"} {
		threads, err := procfs.AllThreads(c.Node(node).Pid)
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.Nice >= 0 {
				t.Errorf("a thread of %s has the nice value %d", node, stat.Nice)
			}
		}
	}
}
