package clustertest

import (
	"net/http"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

func TestAFollowerThatIsLeftAloneIsNotHealthy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	_, leader := c.states()
	left, name := 0, []string{"c1", "c2", "c3"}
	if leader == name[left] {
		left++
	}
	monitor := c.as(pki.Monitor, "m", pki.Controller)
	healthy := func() bool {
		res, err := monitor.Get("https://" + c.controllers[left] + rpc.HealthPath)
		check(t, err)
		defer res.Body.Close()
		return res.StatusCode == http.StatusOK
	}
	c.eventually("it knows its leader", healthy)
	// The leader goes last, so that it can hand its place to nobody.
	for i := range name {
		if i != left && name[i] != leader {
			c.kill(name[i])
		}
	}
	c.kill(leader)
	c.eventually("it knows of no leader", func() bool { return !healthy() })
	c.start(leader)
	c.eventually("it has a leader again", healthy)
}
