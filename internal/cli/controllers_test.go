package cli_test

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// inDir runs a script in a cluster's directory.
func inDir(t *testing.T, c *localtest.Cluster, script string, args ...string) {
	t.Helper()
	cmd := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = c.Dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func awaitLeader(t *testing.T, c *localtest.Cluster) (leader string) {
	api := c.Client()
	c.Eventually(func() error {
		nodes, err := api.Nodes(t.Context())
		for _, n := range nodes {
			if n.Detail == "leader" {
				leader = n.Name
				return nil
			}
		}
		return fmt.Errorf("no leader: %w", err)
	})
	return leader
}

func controllersBut(one string) []string {
	return slices.DeleteFunc([]string{"controller-1", "controller-2", "controller-3"}, func(name string) bool { return name == one })
}

func TestTheControllersOutliveTheDisksOfMostByThemselves(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ backups, apart bool }{
		"backups meet the leader":    {backups: true},
		"backups elect their own":    {backups: true, apart: true},
		"empty ones meet the leader": {},
		"empty ones found their own": {apart: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, "--workers=1", "--lease=5s")
			leader := awaitLeader(t, c)
			most := controllersBut(leader)
			both := func(fault string) {
				for _, name := range most {
					c.Run("fault", fault, name)
				}
			}
			update := func(label string) {
				c.Eventually(func() error { _, err := c.Try("update", "a", "--label", label); return err })
			}
			c.Run("run", "--name=a", "--", "sleep", "infinity")
			for _, name := range most {
				c.Run("fault", "kill", name)
				inDir(t, c, `mkdir -p old; cp -a nodes/$1 old`, name)
				c.Run("fault", "start", name)
				c.AwaitReady()
			}
			for i := range 60 {
				update(fmt.Sprint("n=", i))
			}
			if story.apart {
				c.Run("fault", "pause", leader)
			}
			both("wipe")
			if story.backups {
				inDir(t, c, `cp -a old/. nodes`)
			}
			both("start")
			if story.apart {
				for range 2 { // Their term passes the third's.
					update("apart=yes")
					both("kill")
					both("start")
				}
				update("apart=yes")
				c.Run("fault", "resume", leader)
			}

			c.AwaitReady()
			c.Run("fault", "kill", most[0]) // The third is needed for a quorum.
			update("after=yes")
			var a struct {
				Epoch  uint64
				Labels map[string]string
			}
			if c.JSON(&a, "inspect", "a"); a.Epoch != 1 || a.Labels["n"] != "59" {
				t.Errorf("the actor is %+v", a)
			}
			inDir(t, c, `! grep '^panic: ' logs/controller-*.log`)
		})
	}
}

// The follower's log names the same leader as the new one does.
func TestAControllerWithARivalLogIsNotReady(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	first := awaitLeader(t, c)
	others := controllersBut(first)
	most, rival := []string{others[0], first}, others[1] // The last to start mostly wins.
	both := func(fault string) {
		for _, name := range most {
			c.Run("fault", fault, name)
		}
	}
	c.AwaitReady()
	c.Run("fault", "pause", rival)
	inDir(t, c, `touch nodes/$1/etcd/member/rival`, rival)
	both("wipe")
	both("start")
	for tries := 0; awaitLeader(t, c) != first && tries < 4; tries++ {
		both("kill")
		both("start")
	}
	c.Run("fault", "resume", rival)
	c.AwaitReady()
	inDir(t, c, `test ! -e nodes/$1/etcd/member/rival`, rival)
}
