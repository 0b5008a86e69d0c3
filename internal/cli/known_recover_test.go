//go:build known

package cli_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
	"github.com/stet-run/stet/internal/snapshot"
)

// Only the lost index tells which of the image's blocks the actor has discarded.
func TestKnownARestartedWorkerCannotSaveAnImagesActorAgain(t *testing.T) {
	c, ctx := localtest.Start(t, "--workers=1", "--lease=5s"), t.Context()
	archive := filepath.Join(t.TempDir(), "image.tar")
	source := imagetest.New(t, oci.Config{Cmd: []string{"sleep", "infinity"}, Env: []string{"PATH=/bin"}}, imagetest.Programs(t, "sleep"))
	if err := tarball.WriteToFile(archive, name.MustParseReference("test"), source); err != nil {
		t.Fatal(err)
	}
	c.Run("run", "--name=a", "--interval=0", "--image", archive)
	c.Checkpoint("a")
	var a struct{ ID string }
	c.JSON(&a, "inspect", "a")
	store := storeOf(t, c)
	h, err := snapshot.NewRepo(store).Mark(ctx, a.ID, "recovery")
	if err = errors.Join(err, store.Delete(ctx, h.Latest().Manifest.Key)); err != nil {
		t.Fatal(err)
	}
	c.Run("fault", "restart", "worker-1")
	brief, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	if out, err := c.Command(brief, "checkpoint", "a").CombinedOutput(); err != nil {
		t.Errorf("a checkpoint gives %v: %s, and the actor is %+v", err, out, c.Inspect("a"))
	}
}
