package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

var controllerNames = []string{"controller-1", "controller-2", "controller-3"}

// operatorsRepo reaches the store with the cluster's keys.
func operatorsRepo(t *testing.T, c *localtest.Cluster) *snapshot.Repo {
	keys, err := config.LoadKeys(c.Dir)
	must(t, err)
	return snapshot.NewRepo(storeAs(t, c, "store-1")).WithKeys(keyring.NewCluster(keys...))
}

func storedHead(t *testing.T, c *localtest.Cluster, repo *snapshot.Repo, name string) heads.Head {
	var actor struct{ ID string }
	c.JSON(&actor, "inspect", name)
	h, err := repo.Heads.Get(t.Context(), actor.ID)
	must(t, err)
	return h
}

func expectOutput(t *testing.T, c *localtest.Cluster, want string, args ...string) {
	t.Helper()
	if got := c.Run(args...); !strings.Contains(got, want) {
		t.Errorf("%v printed %q, without %q", args, got, want)
	}
}

func TestAWorkersCredentialsDecryptNoStrangersActor(t *testing.T) {
	t.Parallel()
	c, ctx, secret, files := localtest.Start(t, "--workers", "2"), t.Context(), rand.Text(), t.TempDir()
	must(t, os.WriteFile(filepath.Join(files, "copied"), []byte(secret), 0o600))
	c.Run("run", "--name", "stranger", "--node", "worker-1", "--copy", files, "-e", "KEY="+secret, "--", "sh", "-c", `echo $KEY | tee written; sleep infinity`, secret)
	c.Run("run", "--name", "own", "--node", "worker-2", "--", "sleep", "infinity")
	expectOutput(t, c, secret, "exec", "stranger", "--", "sh", "-c", "until cat written | grep .; do sleep 0.1; done")
	c.Checkpoint("stranger")
	c.Checkpoint("own")

	for _, node := range []string{"store-1", "store-2", "store-3", "controller-1", "controller-2", "controller-3", "worker-2/warm"} {
		_ = filepath.WalkDir(filepath.Join(c.Dir, "nodes", node), func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s has the secret", path)
			}
			return nil
		})
	}

	// The thief has the worker's bundle, and every key on its disk.
	stolen := &keyring.Cache{}
	records, _ := filepath.Glob(filepath.Join(c.Dir, "nodes", "worker-2", "actors", "*", "instance.json"))
	for _, path := range records {
		record, err := statefile.Load[struct{ Ring *keyring.Ring }](path)
		must(t, err)
		stolen.Hold(record.Ring)
	}
	if bundle, err := os.ReadFile(config.BundlePath(c.Dir, "worker-2")); err != nil || bytes.Contains(bundle, []byte("stetkey-")) {
		t.Errorf("a worker's bundle has the cluster's key, or %v", err)
	}
	thief := snapshot.NewRepo(storeAs(t, c, "worker-2")).WithKeys(stolen)
	own, stranger := storedHead(t, c, thief, "own"), storedHead(t, c, thief, "stranger")
	_, err := thief.Heads.Open(ctx, own, own.Latest())
	must(t, err)
	if s := stranger.Spec; stranger.Locked() == nil || len(s.Env)+len(s.Args)+len(s.URLSecret) > 0 {
		t.Errorf("the stranger's head gives %+v", s)
	}
	if _, err := thief.Packs.WithRing(own.Ring).Open(ctx, stranger.Latest().Manifest); !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("opening the stranger's generation gave %v", err)
	}

	c.Run("fork", "stranger", "copy")
	c.Run("rm", "stranger")
	c.Run("move", "copy")
	expectOutput(t, c, secret, "exec", "copy", "--", "printenv", "KEY")
	c.Run("suspend", "copy")
	expectOutput(t, c, secret, "logs", "copy")
	c.Run("cp", "copy:/app/written", files)
	c.Run("fsck", "copy")
}

func TestARestartedWorkerGoesOnEncryptingWithoutControllers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "parent", "--", "sh", "-c", "while date +%N >now; do sleep 0.1; done")
	c.Run("fork", "parent", "a")
	repo := operatorsRepo(t, c)
	c.Checkpoint("a")
	before := storedHead(t, c, repo, "a")
	for _, name := range controllerNames {
		c.Run("fault", "kill", name)
	}
	must(t, syscall.Kill(c.Node("worker-1").Pid, syscall.SIGTERM))
	writer := func(h heads.Head) string { key := h.Latest().Manifest.Key; return key[:strings.LastIndex(key, "-")] }
	c.Eventually(func() error {
		h, err := repo.Heads.Get(t.Context(), before.ID)
		if err != nil || h.Epoch != before.Epoch || writer(h) == writer(before) {
			return errors.Join(err, fmt.Errorf("epoch %d was last saved by %s", h.Epoch, writer(h)))
		}
		g, err := repo.Heads.Open(t.Context(), h, h.Latest())
		if err == nil && g.Manifest.State.KeyID == format.NoKey {
			t.Error("the new worker saves in plain text")
		}
		return err
	})
}

// changeKey does what the manual says, and returns the new key.
func changeKey(t *testing.T, c *localtest.Cluster) keyring.Key {
	var made struct{ ID string }
	var status struct {
		InUse    string `json:"in_use"`
		Complete bool
	}
	c.JSON(&made, "key", "new")
	for _, name := range controllerNames {
		if c.JSON(&status, "key", "status"); status.InUse == made.ID {
			t.Errorf("the key is in use before %s has it", name)
		}
		c.Run("fault", "kill", name)
		c.Run("fault", "start", name)
	}
	c.Eventually(func() error {
		if c.JSON(&status, "key", "status"); status.InUse != made.ID || !status.Complete {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
	keys, err := config.LoadKeys(c.Dir)
	must(t, err)
	return keys[len(keys)-1]
}

func TestTheClustersKeyChangesUnderLoadAndAWrongOneDestroysNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	for _, name := range []string{"busy", "asleep"} {
		c.Run("run", "--name", name, "--interval", "20ms", "-e", "KEY=of-"+name, "--", "sh", "-c", "while date +%N >now; do sleep 0.01; done")
	}
	c.Run("suspend", "asleep")
	key := changeKey(t, c)
	if a := c.Inspect("busy"); a.Epoch != 1 {
		t.Errorf("the change has left %+v", a)
	}
	c.Run("down")

	path := filepath.Join(c.Dir, config.KeyFile)
	must(t, os.Remove(path))
	expectRefusal(t, c, "has the cluster's key "+key.ID(), "up") // The bundles have its last copies.
	must(t, os.RemoveAll(filepath.Join(c.Dir, "bundles")))
	for _, text := range []string{"", keyring.NewKey(0).Text()} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		expectRefusal(t, c, "encrypted under the cluster's key "+key.ID(), "up")
	}

	// The new key alone, and the store, are enough.
	must(t, os.WriteFile(path, []byte(key.Text()), 0o600))
	for _, name := range controllerNames {
		must(t, os.RemoveAll(filepath.Join(c.Dir, "nodes", name)))
	}
	c.Up()
	c.Run("resume", "asleep")
	for _, name := range []string{"busy", "asleep"} {
		expectOutput(t, c, "of-"+name, "exec", name, "--", "printenv", "KEY")
		c.Run("fsck", name)
	}
}

func TestAnUpgradedClusterEncryptsOnceItsOperatorHasMadeAKey(t *testing.T) {
	t.Parallel()
	if *oldBinary == "" {
		t.Skip("it needs -old")
	}
	c := localtest.New(t)
	old := c.With(*oldBinary)
	old.Up("--workers", "2")
	old.Run("run", "--name", "a", "-e", "KEY=secret", "--", "sh", "-c", recites)
	word := recitedBy(old, "a")
	old.Run("checkpoint", "a", "--label", "plain")
	old.Run("down")
	c.Up()
	c.Run("fork", "a", "b")
	if storedHead(t, c, operatorsRepo(t, c), "b").Encrypted() {
		t.Fatal("it encrypts under a key that nobody keeps")
	}

	changeKey(t, c)
	repo := operatorsRepo(t, c)
	terminate(t, c, c.Inspect("a").Node)
	for _, step := range []string{"checkpoint a", "move a", "move b", "rollback a plain", "fork b c", "rm b"} {
		c.Run(strings.Fields(step)...)
	}
	for _, name := range []string{"a", "c"} {
		c.Checkpoint(name)
		m, err := repo.Packs.Manifest(t.Context(), storedHead(t, c, repo, name).Latest().Manifest)
		if must(t, err); m.State.KeyID == format.NoKey || recitedBy(c, name) != word {
			t.Errorf("%s is saved in plain text, or has forgotten its word", name)
		}
		expectOutput(t, c, "secret", "exec", name, "--", "printenv", "KEY")
	}
	c.Run("fsck")
}
