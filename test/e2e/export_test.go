package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// recites keeps writing a word that only its memory has.
const recites = `read word </proc/sys/kernel/random/uuid; while sleep 0.05; do echo $word >/draft; mv /draft /recited; done`

func recitedBy(c *localtest.Cluster, actor string) string {
	return c.Run("exec", actor, "--", "sh", "-c", "rm -f /recited; until test -e /recited; do sleep 0.05; done; cat /recited")
}

func TestAnExportedActorGoesOnInANewClusterAndABadFileLeavesNothing(t *testing.T) {
	t.Parallel()
	first, dir := localtest.Start(t, "--workers", "1"), t.TempDir()
	archive, bad := filepath.Join(dir, "image.tar"), filepath.Join(dir, "bad")
	image := testImage(t, oci.Config{Env: []string{"PATH=/bin", "FROM=image"}}, []imagetest.Entry{imagetest.File("unread", "of the image")})
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), image))
	first.Run("run", "--name", "imaged", "--image", archive, "-e", "KEY=secret", "--", "sh", "-c", recites)
	first.Run("run", "--name", "hosted", "--port", "80", "--", "sh", "-c", recites)
	first.Run("exec", "hosted", "--", "sh", "-c", "head -c 12000000 /dev/urandom >large; sha256sum large >sum")
	words := map[string]string{}
	for _, actor := range []string{"imaged", "hosted"} {
		words[actor] = recitedBy(first, actor)
		first.Run("export", actor, filepath.Join(dir, actor))
		if a := first.Inspect(actor); a.State != "running" || a.Epoch != 1 {
			t.Errorf("the export has left %+v", a)
		}
	}
	var key struct{ Signer string }
	first.JSON(&key, "key", "status")
	first.Run("down")
	must(t, os.RemoveAll(filepath.Join(first.Dir, "nodes")))

	c := localtest.Start(t, "--workers", "2")
	tenant, repo, hosted := c.Tenant("acme"), operatorsRepo(t, c), filepath.Join(dir, "hosted")
	for actor := range words {
		whole, err := os.ReadFile(filepath.Join(dir, actor))
		must(t, err)
		damaged := slices.Clone(whole)
		damaged[len(damaged)-1] ^= 1
		for want, content := range map[string][]byte{"damaged": damaged, "cut short": whole[:len(whole)-68], "after its end": slices.Concat(whole, whole), "not from stet export": whole[1:]} {
			must(t, os.WriteFile(bad, content, 0o600))
			expectRefusal(t, c, want, "import", actor, bad)
		}
	}
	expectRefusal(t, tenant, "stet key trust", "import", "hosted", hosted)
	c.Run("key", "trust", key.Signer)
	for limit, size := range map[string]string{"--memory": "1GiB", "--stored": "10MB"} {
		c.Run("quota", "set", "acme", "--memory", "0", "--stored", "0", limit, size)
		expectRefusal(t, tenant, "quota", "import", "hosted", hosted)
	}
	c.Eventually(func() error {
		for _, prefix := range []string{format.DataRoot, format.BuildsPrefix, format.EntriesPrefix, format.HostFilesPrefix} {
			if left, err := repo.Packs.KeysUnder(t.Context(), prefix); err != nil || len(left) > 0 {
				return fmt.Errorf("the refused files have left %q (%w)", left, err)
			}
		}
		return nil
	})

	c.Run("quota", "set", "acme", "--memory", "0", "--stored", "1GB")
	for actor, importer := range map[string]*localtest.Cluster{"imaged": tenant, "hosted": c} {
		if importer.Run("import", actor, filepath.Join(dir, actor)); recitedBy(importer, actor) != words[actor] {
			t.Errorf("%s has forgotten its word", actor)
		}
	}
	tenant.Run("import", "second", filepath.Join(dir, "imaged"))
	if entries, err := repo.Images.List(t.Context(), "acme"); err != nil || len(entries) != 1 {
		t.Errorf("two imports have given %d images: %v", len(entries), err)
	}
	c.Run("move", "hosted")
	c.Run("move", "acme/imaged")
	c.Run("exec", "hosted", "--", "sha256sum", "-c", "sum")
	expectOutput(t, tenant, "image secret\nof the image", "exec", "imaged", "--", "sh", "-c", "echo $FROM $KEY; cat /unread")
	c.Run("fsck")

	var restarted struct {
		Generation uint64 `json:"restored_from"`
	}
	c.JSON(&restarted, "restart", "hosted")
	c.Run("export", "hosted", bad, "--generation", fmt.Sprint(restarted.Generation))
	if c.Run("import", "afresh", bad); recitedBy(c, "afresh") == words["hosted"] {
		t.Error("an import has undone a restart")
	}

	expectRefusal(t, tenant, "no actor", "export", "hosted", bad)
	c.Run("update", "hosted", "--shared")
	tenant.Run("fork", "--template", "hosted", "copy")
	expectRefusal(t, tenant, "shared template", "export", "copy", bad)
}

func TestASlowExportOutlastsItsActorsRemoval(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", "head -c 80000000 /dev/urandom >large; sha256sum large >sum")
	repo := operatorsRepo(t, c)
	id, export := storedHead(t, c, repo, "a").ID, c.Command(t.Context(), "export", "a", "-")
	out, err := export.StdoutPipe()
	must(t, errors.Join(err, export.Start()))
	var file bytes.Buffer
	_, err = io.CopyN(&file, out, 1)
	must(t, err)
	c.Run("rm", "a")
	_, err = io.Copy(&file, out)
	must(t, errors.Join(err, export.Wait()))
	c.Eventually(func() error {
		if left, err := repo.Packs.KeysUnder(t.Context(), format.DataPrefix(id)); err != nil || len(left) > 0 {
			return fmt.Errorf("%d packs are left (%w)", len(left), err)
		}
		return nil
	})
	again := c.Command(t.Context(), "import", "a", "-")
	again.Stdin, again.Stderr = &file, os.Stderr
	must(t, again.Run())
	c.Run("exec", "a", "--", "sha256sum", "-c", "sum")
}
