//go:build known

package clustertest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/controller"
)

// Both are back before the leader has missed them. So both learn that they are outdated, and no quorum is left to take them in.
// It passes now and then, which is expected if Raft changes its leader meanwhile.
func TestKnownTwoControllersFromBackupsLeaveNoQuorum(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, leader := c.states()
	followers := slices.DeleteFunc([]string{"c1", "c2", "c3"}, func(name string) bool { return name == leader })
	backups := t.TempDir()
	var outdated atomic.Int32
	for _, name := range followers {
		n := c.nodes[name]
		c.kill(name)
		check(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(filepath.Join(n.dir, "etcd"))))
		run := n.run
		n.run = func(ctx context.Context) error { // As its unit does.
			if err := run(ctx); !errors.Is(err, controller.ErrOutdated) {
				return err
			}
			outdated.Add(1)
			return run(ctx)
		}
		c.start(name)
		c.awaitReady()
	}
	c.run("a", "w1")
	c.wipe(followers...)
	for _, name := range followers {
		check(t, os.CopyFS(filepath.Join(c.nodes[name].dir, "etcd"), os.DirFS(filepath.Join(backups, name))))
	}
	c.start(followers...)
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	if _, err := c.Run(ctx, specOf("b", "agent"), "", nil); err != nil {
		t.Errorf("%d controllers were outdated, and a new actor gets: %v", outdated.Load(), err)
	}
}

// Only the index and the gateway itself know where URLs begin.
func TestKnownANewIndexShowsNoURLsWithoutItsGateway(t *testing.T) {
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	c.kill("g")
	c.wipe("c1")
	c.start("c1")
	c.eventually("it leads", func() bool { _, leader := c.states(); return leader != "" })
	equal(t, c.inspect("a").Urls[httpPort], url)
}

// A script that waits for all to be ready may then stop the next.
func TestKnownAStoppedControllerIsReadyForAWhile(t *testing.T) {
	c := newCluster(t, 3, 0)
	_, leader := c.states()
	stopped := slices.DeleteFunc([]string{"c2", "c3"}, func(name string) bool { return name == leader })[0]
	c.kill(stopped)
	states, _ := c.states()
	equal(t, states[stopped], "down")
}
