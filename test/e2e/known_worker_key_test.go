//go:build known

package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestKnownAnyWorkerReadsAnyImage(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "image.tar")
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), testImage(t, oci.Config{Env: []string{"WORD=private"}})))
	c := localtest.Start(t, "--workers", "2")
	awaitConfinement(t, c)
	c.Run("image", "add", archive)
	for _, worker := range []string{"worker-1", "worker-2"} {
		store := storeAs(t, c, worker)
		for o, err := range store.List(t.Context(), format.BuildsPrefix) {
			if must(t, err); strings.Contains(o.Key, worker) || filepath.Base(o.Key) != format.DescriptionName {
				continue
			}
			var description images.Image
			if packstore.New(store).GetSealed(t.Context(), o.Key, &description) == nil && slices.Contains(description.Config.Env, "WORD=private") {
				t.Errorf("%s reads the image that another has imported", worker)
			}
		}
	}
}
