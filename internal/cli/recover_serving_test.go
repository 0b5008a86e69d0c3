package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/token"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Groups that have only lost an object serve until the recovery closes them. Just before that it reads the cluster's key, here from a FIFO.
func TestARecoveryKeepsAMoveAndATokenFromAfterItsStart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	c.Run("run", "--name=a", "--node=worker-1", "--interval=0", "--", "sleep", "infinity")
	var a struct{ ID string }
	c.JSON(&a, "inspect", "a")
	store := storeOf(t, c)
	for _, key := range []string{"heads/" + a.ID, token.Key} {
		_, _, _ = store.Get(t.Context(), key) // The answer tells of the groups.
		if _, err := store.Put(t.Context(), blobtest.Beside(store, key, "doomed"), []byte(strings.Repeat("doomed object ", 150_000)), blob.Condition{}); err != nil {
			t.Fatal(err)
		}
	}
	c.Eventually(func() error {
		inDir(t, c, `grep -rls 'doomed object doomed' nodes/store-?/data | xargs rm -f`)
		for i := range 3 {
			_, _ = c.Try("node", "scrub", fmt.Sprint("store-", i+1)) // It fails for what it finds.
		}
		if _, err := c.Try("node", "recover"); err == nil || !strings.Contains(err.Error(), "whose bytes are lost") {
			return errors.Join(err, errors.New("no plan"))
		}
		return nil
	})
	path := filepath.Join(c.Dir, "cluster.key")
	key, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const block = `mkfifo fifo; mv fifo cluster.key`
	inDir(t, c, `cp -p cluster.key key; `+block)
	done := make(chan error, 1)
	go func() { _, err := c.Try("node", "recover", "--accept-loss"); done <- err }()
	var tenant *localtest.Cluster
	for ; len(done) == 0; time.Sleep(20 * time.Millisecond) {
		if fifo, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			inDir(t, c, block)
			c.Run("move", "a")
			tenant = c.Tenant("new")
			if _, err := fifo.Write(key); errors.Join(err, fifo.Close()) != nil {
				t.Fatal(err)
			}
		}
	}
	inDir(t, c, `mv key cluster.key`)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	c.Run("token", "ls") // The leader reads them again.
	tenant.Run("ls")
	c.Checkpoint("a")
	if a := c.Inspect("a"); a.Epoch >= heads.Skipped {
		t.Errorf("it was fenced: %+v", a)
	}
}
