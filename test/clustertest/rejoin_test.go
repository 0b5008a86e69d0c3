package clustertest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/control/index"
)

func TestAControllerWithANewDiskFoundsNothingAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.run("a", "w1")
	c.kill("c1", "c2")
	c.wipe("c3")
	c.start("c3")
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(c.nodes["c3"].dir, "etcd", "member")); err == nil {
			t.Fatal("it has begun a log under its old id")
		}
	}
	c.start("c1", "c2")
	c.awaitReady()
	c.kill("c1") // The new one is needed for a quorum.
	equal(t, c.whereOnceHeard("a", "w1"), "running on w1 in epoch 1")
}

// An earlier release began such logs.
func TestALogThatWasBegunOnAGuessIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.run("a", "w1")
	c.kill("c1", "c2")
	c.wipe("c3")
	// A new controller that asks nobody, and so never starts its own etcd, makes it a founder.
	peers := map[string]string{"c1": c.address(1, 7101), "c2": c.address(2, 7101), "c3": c.address(3, 7101)}
	ctx, stop := context.WithCancel(c.ctx)
	witness := background(func() error {
		return controller.RunOn(ctx, controller.Config{
			Name: "c2", Keys: clusterKeys, Dir: t.TempDir(), Listen: c.controllers[1], Advertise: c.controllers[1], Peers: peers, Identity: c.issue(pki.Controller, "c2"),
		}, c.store)
	})
	c.start("c3")
	dir := filepath.Join(c.nodes["c3"].dir, "etcd")
	c.eventually("it has a log", func() bool { _, err := os.Stat(filepath.Join(dir, "member", "wal")); return err == nil })
	stop()
	check(t, witness())
	c.kill("c3")
	check(t, os.Remove(filepath.Join(dir, "admitted")))

	c.start("c1", "c2", "c3")
	c.awaitReady()
	c.kill("c1")
	equal(t, c.whereOnceHeard("a", "w1"), "running on w1 in epoch 1")
}

func TestAControllerThatIsPutBackFromABackupJoinsAnew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.run("a", "w1")
	follower := "c1"
	if _, leader := c.states(); leader == follower {
		follower = "c2"
	}
	n, backup := c.nodes[follower], t.TempDir()
	dir := filepath.Join(n.dir, "etcd")
	c.kill(follower)
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	run := n.run
	n.run = func(ctx context.Context) error { // As its unit does.
		if err := run(ctx); !errors.Is(err, index.ErrOutdated) {
			return err
		}
		return run(ctx)
	}
	serves := func() {
		c.start(follower)
		api := c.plainClient(c.controllers[follower[1]-'1'], true)
		c.eventually("it serves", func() bool {
			return errOf(api.Inspect(c.ctx, connect.NewRequest(&v1.InspectRequest{Name: "a"}))) == nil
		})
	}
	serves()
	for range 2 { // The second time, the copy is that of a member which has been replaced.
		c.wipe(follower)
		check(t, os.CopyFS(dir, os.DirFS(backup)))
		serves()
	}
	c.kill("c3") // It is needed for a quorum.
	equal(t, c.whereOnceHeard("a", "w1"), "running on w1 in epoch 1")
}

// No head names w2, and the new leader hears of it only after the call has come.
func TestANewIndexWaitsForAnEmptyWorker(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*cluster) error{
		"drain": func(c *cluster) error { return c.Drain(c.ctx, []string{"w2"}, nil) },
		"move":  func(c *cluster) error { return errOf(c.Move(c.ctx, "a", "w2")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 2)
			c.run("a", "w1")
			c.wipe("c1")
			c.nodes["w2"].host.leaderless.Store(true)
			c.start("c1")
			c.eventually("it leads", func() bool { _, leader := c.states(); return leader != "" })
			time.AfterFunc(500*time.Millisecond, func() { c.nodes["w2"].host.leaderless.Store(false) })
			check(t, call(c))
		})
	}
}
