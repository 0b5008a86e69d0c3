package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/workloads"
)

// Each of its cuts is committed at once until the stores hang.
func TestASmallActorsCutsGoToItsFollowerThroughAnOutageAndARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2", "--lease=5s")
	l, err := workloads.Find("c")
	must(t, err)
	agent, err := bench.StartAgent(t.Context(), c.Client(), "small", "worker-1", 0, bench.Member{Language: l, Load: workloads.Load{MemoryMiB: 8, FilesMiB: 8, RateMiB: 0.2, SleepMs: 50}})
	must(t, err)
	a := hotAgent{agent, t, c}
	c.Await(a.Name, func(now localtest.Actor) bool { return now.Follower != "" && now.Generation > 3 })

	faultStores(c, "hang")
	awaitFollower(c, a.Name)
	c.Run("fault", "restart", "worker-1")
	a.expectAdoption(func(owner string) {
		a.wipe(owner)
		faultStores(c, "resume")
	})
	c.Run("fsck", a.Name)
}

func TestOnS3AnActorThatComesToRestIsCommittedWithoutAnotherChange(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--as-s3", "--workers", "2")
	c.Run("run", "--name", "a", "--", "sh", "-c", "until [ -e go ]; do date > clock; sleep 0.1; done; echo last | tee word; exec sleep 100000")
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "sh", "-c", "(sleep 2; touch go) >/dev/null 2>&1 &")
	c.Eventually(func() error {
		if !strings.Contains(c.Run("logs", "a"), "last") {
			return errors.New("it is still at work")
		}
		return nil
	})
	since := time.Now()
	asked := since
	rested := c.Await("a", func(now localtest.Actor) bool {
		defer func() { asked = time.Now() }()
		return now.CheckpointAgeMS < asked.Sub(since).Milliseconds()
	})
	c.Run("fault", "wipe", "worker-1")
	c.Run("fault", "wipe", "worker-2")
	c.Run("fault", "start", "worker-1")
	c.Await("a", func(now localtest.Actor) bool { return now.State == "running" && now.Epoch > rested.Epoch })
	if out := c.Run("exec", "a", "--", "cat", "word"); out != "last\n" {
		t.Errorf("it has %q", out)
	}
}
