package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestThePackageDoesTheMainJobOutsideTheCheckout(t *testing.T) {
	dir := t.TempDir()
	unpack := exec.Command("sh", "-ec", `../../scripts/package.sh "$1" "$2"; cd "$2"
		dpkg-deb --extract stet_*.deb deb; tar -xf stet_*.tar.gz; diff -r deb/usr stet`, "sh", localtest.Binary(t), dir)
	if out, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, file := range []string{"lib/systemd/system/stet@worker.service", "share/bash-completion/completions/stet"} {
		if info, err := os.Stat(filepath.Join(dir, "deb/usr", file)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", file, err)
		}
	}
	must(t, os.CopyFS(filepath.Join(dir, "testdata/counter"), os.DirFS("testdata/counter")))
	t.Chdir(dir)
	c := localtest.NewOf(t, filepath.Join(dir, "deb/usr/bin/stet"))
	c.Up("--workers", "2")
	url := runCounter(c, "a")
	expect(t, url+"/add", 1)
	c.Checkpoint("a")
	c.Run("fault", "kill", c.Inspect("a").Node)
	expect(t, url+"/add", 2)
}
