package e2e

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func TestANewClusterWritesTheNewestFormat(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers", "1"), t.Context()
	repo := operatorsRepo(t, c)
	c.Run("run", "--name", "a", "--", "sh", "-c", "while date >now; do sleep 0.1; done")
	var actor struct{ ID string }
	c.JSON(&actor, "inspect", "a")
	c.Eventually(func() error {
		c.Checkpoint("a")
		h, err := repo.Heads.Get(ctx, actor.ID)
		must(t, err)
		g, err := repo.Heads.Open(ctx, h, h.Latest())
		must(t, err)
		for _, extents := range g.Index {
			for _, e := range extents {
				if e.Frame.Codec != format.Unnamed && g.Manifest.Version == version.Manifest.Stamp(version.Current) {
					return nil
				}
			}
		}
		return fmt.Errorf("no frame names its codec under the stamp %d", g.Manifest.Version)
	})
}
