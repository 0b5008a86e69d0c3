package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
)

func TestWhatImagesCountOnFromDockerHoldsThroughAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	file := imagetest.File
	archive := filepath.Join(t.TempDir(), "image.tar")
	large := file("large", "")
	large.Uid, large.Gid = 1_000_650_000, 70_000
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), imagetest.New(t, oci.Config{
		Entrypoint: []string{""}, Cmd: []string{"sh", "-c", "echo first >/proc/1/fd/1; exec sleep infinity"},
		Env: []string{"PATH=/bin", "BARE"}, Volumes: map[string]struct{}{"/var/data": {}},
	}, append(imagetest.Programs(t, "sh", "cat", "id", "sleep", "stat", "chown", "bwrap", "perl"), large,
		file("etc/passwd", "root:x:0:0::/admin:/bin/sh\n"), file("etc/group", "wheel:x:10:root\n")))))
	c.Run("run", "--name", "a", "--image", archive)
	c.Run("exec", "a", "--", "sh", "-ec", `echo >/mine; chown 250000:2147483646 /mine
		bwrap --ro-bind / / --dev /dev sleep infinity >/dev/null 2>&1 &`)
	holder := strings.TrimSpace(c.Run("exec", "-u", "300000:400000", "a", "--", "sh", "-c", "sleep infinity 2>&1 | cat >/dev/null 2>&1 & echo $!"))
	// It holds the link itself, as a resolver does that follows a path one name at a time.
	c.Run("exec", "a", "--", "perl", "-e", fmt.Sprintf(`sysopen(LINK, "/proc/1/fd/1", %d) or die $!; fork and exit; close STDOUT; close STDERR; sleep`, unix.O_PATH|unix.O_NOFOLLOW))
	c.Checkpoint("a")
	failOver(c, "a")

	got := c.Run("exec", "a", "--", "sh", "-ec", `echo second >/proc/1/fd/1; echo $HOME $(id -G) ${BARE-unset}; stat -c %u:%g /large /mine /var/data
		stat -Lc %u:%g /proc/`+holder+`; cat /proc/sys/net/ipv4/ip_unprivileged_port_start`)
	if want := "/admin 0 10 unset\n1000650000:70000\n250000:2147483646\n0:0\n300000:400000\n0\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	c.Eventually(func() error {
		if log := c.Run("logs", "a"); !strings.Contains(log, "first\n") || !strings.Contains(log, "second\n") {
			return fmt.Errorf("the log is %q", log)
		}
		return nil
	})
	fails(t, c, "2147483646", "exec", "-u", "2147483647", "a", "--", "id")
}
