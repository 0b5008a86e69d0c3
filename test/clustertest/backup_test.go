package clustertest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// The backup lists a lease that has since been closed and an actor that has been removed, and lacks one that rests.
func TestABackupOfEtcdUndoesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	url := c.run("runs", "w1")
	c.run("removed", "w2")
	must(c.Checkpoint(c.ctx, "runs", ""))(t)
	must(c.Suspend(c.ctx, "removed"))(t)
	dir, backup := filepath.Join(c.nodes["c1"].dir, "etcd"), t.TempDir()
	c.kill("c1")
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	c.start("c1")
	c.awaitReady()

	c.nodes["w1"].isolated.Store(true)
	c.run("rests", "w2")
	must(c.Suspend(c.ctx, "rests"))(t)
	check(t, c.Remove(c.ctx, "removed"))
	c.eventually("it has failed over", func() bool { return c.where("runs") == "running on w2 in epoch 2" })
	equal(t, c.get(url+"/add"), "1")

	c.wipe("c1")
	check(t, os.CopyFS(dir, os.DirFS(backup)))
	c.nodes["c1"].isolated.Store(true)
	c.nodes["w1"].host.storeless.Store(true)
	c.nodes["w1"].isolated.Store(false)
	c.start("c1")
	c.eventually("it leads", func() bool { _, leader := c.states(); return leader != "" })
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if states, _ := c.states(); states["w1"] == "ready" {
			t.Fatal("the closed lease is granted again")
		}
	}

	c.nodes["c1"].isolated.Store(false)
	var names string
	for _, a := range collect(t, c.List(c.ctx)) {
		names += fmt.Sprint(a.Name, ",")
	}
	equal(t, names, "rests,runs,")
	equal(t, c.get(url+"/add"), "2")
}

// Only the other controller can vouch for the index.
func TestAControllerThatHasRestartedLeadsWithoutTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 1)
	c.run("a", "w1")
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	for range 3 {
		c.kill("c1")
		c.start("c1")
		c.awaitReady()
		equal(t, c.where("a"), "running on w1 in epoch 1")
	}
}

func TestABackupOfEtcdUnderARetiredKeyIsRebuilt(t *testing.T) {
	t.Parallel()
	c, key := newCluster(t, 1, 1), keyring.NewKey(1)
	url := c.run("a", "")
	dir, backup := filepath.Join(c.nodes["c1"].dir, "etcd"), t.TempDir()
	c.kill("c1")
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	c.restartWith(clusterKeys[0], key)
	c.awaitKey(key)
	c.wipe("c1")
	check(t, os.CopyFS(dir, os.DirFS(backup)))
	c.restartWith(key)
	a := c.inspect("a")
	equal(t, fmt.Sprint(a.Spec.Args, a.Urls[httpPort]), "[agent]"+url)
}

func TestARebuiltIndexNeverHasACommandInPlainText(t *testing.T) {
	t.Parallel()
	const secret = "a-key-in-an-argument"
	c, a := newCluster(t, 1, 1), specOf("a", "agent")
	a.Args = append(a.Args, secret)
	must(c.Run(c.ctx, a, "", nil))(t)
	c.wipe("c1")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == keyring.ChoiceKey {
			time.Sleep(time.Second)
		}
		return apply()
	})
	c.start("c1")
	c.awaitReady()
	c.awaitKey(clusterKeys[0])
	c.kill("c1")
	logs := must(filepath.Glob(filepath.Join(c.nodes["c1"].dir, "etcd", "member", "wal", "*.wal")))(t)
	equal(t, len(logs), 1)
	equal(t, bytes.Contains(must(os.ReadFile(logs[0]))(t), []byte(secret)), false)
}

func TestAnIndexIsRebuiltThoughTheChoiceOfKeyIsDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Suspend(c.ctx, "a"))(t)
	c.wipe("c1")
	must(c.store.Put(c.ctx, keyring.ChoiceKey, []byte("damaged"), blob.Condition{}))(t)
	c.start("c1")
	c.awaitReady()
	must(c.Resume(c.ctx, "a"))(t)
}
