package e2e

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/fileop"
)

// The two commands are those of a copy and an upload, whose input never ends.
func TestARestartRemovesTheDraftsOfWhatItCutsShort(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sh", "-c", "echo tree/.s* tree/* >seen; rm -f end; until [ -e end ]; do sleep 0.05; done")
	c.Run("exec", "a", "--", "sh", "-c", "mkdir tree; touch tree/kept")
	var begun strings.Builder
	p := archive.NewPacker(&begun)
	must(t, p.AddText("scripts/undo", "rm -rf stage"))
	must(t, p.AddText("stage/big", strings.Repeat("x", 4<<20)))
	awaitFiles := func(want int) {
		c.Eventually(func() error {
			if got := strings.Fields(c.Run("exec", "a", "--", "sh", "-c", "find tree -type f; :")); len(got) != want {
				return fmt.Errorf("the files are %q", got)
			}
			return nil
		})
	}
	for _, before := range []func(){
		func() {},
		func() { c.Run("suspend", "a") },
		func() {
			_, _ = c.Try("exec", "a", "--", "touch", "end") // The exit may cut it short.
			c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
		},
	} {
		ctx, leave := context.WithCancel(t.Context())
		rest, end := io.Pipe()
		for _, args := range [][]string{archive.Delivery("scripts"), fileop.Op{Kind: fileop.Write, Path: "upload"}.Args()} {
			e := client.Exec{Actor: "a", Dir: "tree", Args: args, Stdin: io.MultiReader(strings.NewReader(begun.String()[:1<<20]), rest)}
			go c.Client().Exec(ctx, e) //nolint:errcheck // The restart ends it.
		}
		awaitFiles(4)
		c.Run("exec", "a", "--", "sh", "-c", "until rm seen; do sleep 0.05; done")
		before()
		c.Run("restart", "a")
		awaitFiles(1)
		if seen := c.Run("exec", "a", "--", "sh", "-c", "until [ -s seen ]; do sleep 0.05; done; cat seen"); seen != "tree/.s* tree/kept\n" {
			t.Errorf("the program began beside %s", seen)
		}
		leave()
		end.Close()
	}
	c.Run("exec", "a", "--", "test", "-e", "tree/kept")
}
