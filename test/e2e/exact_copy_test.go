package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAFailedRenameLeavesItsSource(t *testing.T) {
	t.Parallel()
	acme := localtest.Start(t, "--workers=1").Tenant("acme")
	acme.Run("run", "--name", "a", "--", "sleep", "infinity")
	acme.Run("exec", "a", "--", "sh", "-c", "cd /dev/shm; mkdir -p d/roots; touch d/work d/roots/f; chown 7 d d/work")
	for _, from := range []string{`"path":"/dev/shm"`, `"path":"/dev/shm/d","user":"7"`} {
		if got := attempt(t, acme, "FileService/RenameFile", `{"name":"a","to":"/tmp/new",`+from+`}`); strings.HasPrefix(got, "ok ") {
			t.Errorf("%s gave %s", from, got)
		}
		acme.Run("exec", "a", "--", "test", "-e", "/dev/shm/d/work", "-a", "!", "-e", "/tmp/new")
	}
}

func TestACopyIsWholeAndSaved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	c.Checkpoint("a")
	want, local := c.Run("exec", "a", "--", "cat", "/proc/version"), filepath.Join(t.TempDir(), "version")
	c.Run("cp", "a:/proc/version", local)
	if got, err := os.ReadFile(local); strings.TrimSpace(string(got)) != strings.TrimSpace(want) {
		t.Errorf("the copy out has %q: %v", got, err)
	}
	fails(t, c, "one by one", "cp", "a:/proc/sys/fs/inotify", t.TempDir())
	c.Run("cp", "/proc/version", "a:version")
	c.Run("fault", "kill", c.Inspect("a").Node)
	if got := c.Run("exec", "a", "--", "cat", "version"); got != want {
		t.Errorf("after a failover the copy in has %q", got)
	}
}

func TestADurableCallEndsWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	// After this, a generation is small enough to go with its commit, which is never given up.
	must(t, c.Client().Files("a").MakeDir(t.Context(), "first"))
	c.Run("fault", "kill", "store-2")
	c.Run("fault", "kill", "store-3")
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	err := c.Client().Files("a").MakeDir(ctx, "second")
	if connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("it ended with %v", err)
	}
}

func TestAListingDoesNotWaitOutASuspension(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", "mkdir d; cd d; seq 30000 | xargs touch")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	files, ended := c.Client().Files("a"), make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = files.List(ctx, "d")
		}
		ended <- err
	}()
	// This ends once it has stopped a listing in the middle of its output.
	c.Run("exec", "a", "--", "sh", "-c", `cd /proc; while :; do for p in $(grep -lsx stet-files [0-9]*/comm | cut -d/ -f1); do
		sleep 0.01; kill -STOP $p && sleep 0.2 && grep -q stopped $p/status && exit; kill -CONT $p
	done; done 2>/dev/null`)
	c.Run("suspend", "a")
	defer time.AfterFunc(localtest.Patience, cancel).Stop()
	if err := <-ended; connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the listing ended with %v", err)
	}
}
