package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/image/imagetest"
)

// smallDisk gives a cluster's first worker a disk of 256 MiB.
func smallDisk(t *testing.T, c *localtest.Cluster) {
	disk := filepath.Join(c.Dir, "nodes", "worker-1")
	must(t, os.MkdirAll(disk, 0o700))
	must(t, devnum.Guard(func() error { return unix.Mount("small", disk, "tmpfs", 0, "size=256m") }))
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
}

func resizeDisk(t *testing.T, c *localtest.Cluster, size int64) {
	must(t, unix.Mount("", filepath.Join(c.Dir, "nodes", "worker-1"), "", unix.MS_REMOUNT, "size="+strconv.FormatInt(size, 10)))
}

func TestReadingSavedFilesLeavesTheWorkersDiskToActors(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers", "1")
	// Copying runs the actor's own tar. This one writes, and then says how much of the worker's disk is left.
	c.Run("run", "--name", "a", "--disk", "1GiB", "--", "sh", "-c", `cat >/usr/local/bin/tar <<"END"; chmod +x /usr/local/bin/tar; touch /done; sleep 600
#!/bin/sh
sleep 1
for i in $(seq 230); do head -c 1M /dev/urandom >>/big && sync /big || break; done 2>/dev/null
left=$(df -m --output=avail /run/stet | tail -1); rm /big; echo $left >/app/left
exec /usr/bin/tar "$@"
END`)
	c.Run("exec", "a", "--", "sh", "-c", "until [ -e /done ]; do sleep 0.1; done")
	c.Run("suspend", "a")
	out := filepath.Join(t.TempDir(), "left")
	c.Run("cp", "a:/app", out)
	left, err := os.ReadFile(filepath.Join(out, "left"))
	must(t, err)
	if n, _ := strconv.Atoi(strings.TrimSpace(string(left))); n < 50 {
		t.Errorf("it left %q MiB", left)
	}
}

func TestACopyIntoANewActorLeavesTheWorkersDiskToTheOthers(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers", "1")
	c.Run("run", "--name", "small", "--", "sleep", "600")
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "file"), bytes.Repeat([]byte("data"), 300<<20/4), 0o644))
	_, err := c.Try("run", "--name", "large", "--disk", "1GiB", "--copy", dir, "--", "sleep", "600")
	if err == nil || !strings.Contains(err.Error(), "disk is nearly full") {
		t.Errorf("the copy gave %v", err)
	}
	c.Run("exec", "small", "--", "sh", "-c", "head -c 8M /dev/urandom >file && sync file")
	if c.Checkpoint("small"); c.Inspect("small").Epoch != 1 {
		t.Error("the small actor was restored")
	}
}

func TestOnlyTheLargestActorFeelsAFullWorkerDisk(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers", "2")
	for _, name := range []string{"small", "large"} {
		c.Run("run", "--name", name, "--node", "worker-1", "--disk", "1GiB", "--", "sleep", "600")
	}

	if out := c.Run("exec", "large", "--", "sh", "-c", "yes 2>&1 >file | cat"); !strings.Contains(out, "No space left") {
		t.Fatalf("the large actor's write gave %q", out)
	}
	c.Await("large", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "disk is nearly full") })
	c.Run("exec", "small", "--", "sh", "-c", "head -c 8M /dev/urandom >file && sync file")
	for _, name := range []string{"small", "large"} {
		if c.Checkpoint(name); c.Inspect(name).Epoch != 1 {
			t.Errorf("%s was restored", name)
		}
	}
	if problem := c.Inspect("small").LastError; problem != "" {
		t.Errorf("the small actor has the error %q", problem)
	}

	// The output of commands lies on that disk too.
	for range 4 {
		c.Run("exec", "-d", "large", "--", "sleep", "600")
	}
	if _, err := c.Try("exec", "-d", "large", "--", "yes"); err == nil || !strings.Contains(err.Error(), "too full") {
		t.Errorf("a fifth command gave %v", err)
	}

	// A worker with room gives it the rest of its disk.
	c.Run("move", "large")
	c.Run("exec", "large", "--", "sh", "-c", "head -c 32M /dev/zero >more")
}

func TestAResumeWaitsForRoomOnTheWorkersDisk(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	resizeDisk(t, c, 288<<20) // Beside the worker's copy of its program, one actor's files fit well, and two do not.
	c.Up("--workers", "1")
	fill := func(name string) {
		c.Eventually(func() error { // The worker may not have seen yet that the last one's files are gone.
			_, err := c.Try("run", "--name", name, "--disk", "1GiB", "--interval", "0", "--", "sleep", "600")
			return err
		})
		c.Run("exec", name, "--", "sh", "-c", "until yes | head -c 130M >file && sync file; do sleep 0.2; done 2>/dev/null")
		c.Checkpoint(name)
	}
	fill("first")
	c.Run("suspend", "first")
	fill("second")
	resumed := make(chan struct{})
	go func() {
		defer close(resumed)
		_, _ = c.Try("resume", "first") // It may report the refusal.
	}()
	if now := c.Await("first", func(a localtest.Actor) bool {
		return a.Epoch > 1 || strings.Contains(a.LastError, "too little free disk")
	}); now.Epoch > 1 {
		t.Errorf("it was restored on a disk that lacks the room: %+v", now)
	}
	c.Run("rm", "second")
	<-resumed
	c.Await("first", func(a localtest.Actor) bool { return a.State == "running" })
}

func TestARestoreNeedsRoomForJustTheBlocksThatItsActorWrote(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	disk := filepath.Join(c.Dir, "nodes", "worker-1")
	resizeDisk(t, c, 2<<30)
	c.Up("--workers", "1", "--lease", "5s")
	archive := filepath.Join(t.TempDir(), "image.tar")
	layer := append(imagetest.Programs(t, "fallocate"), imagetest.File("read", strings.Repeat("a", 20<<20)), imagetest.File("replaced", strings.Repeat("b", 20<<20)))
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), testImage(t, oci.Config{}, layer)))
	c.Run("run", "--name", "a", "--image", archive, "--disk", "256MiB", "--", "sleep", "600")
	c.Run("exec", "a", "--", "sh", "-c", "cat /read 1<>/replaced && fallocate -l 60M /aside")
	c.Run("suspend", "a")
	c.Eventually(func() error {
		if left, _ := os.ReadDir(filepath.Join(disk, "actors")); len(left) > 0 {
			return errors.New("its volume is still there")
		}
		return nil
	})
	c.Run("down")
	resizeDisk(t, c, room.Of(disk).Size-room.Of(disk).Free+12<<20)
	c.Up()
	resume := c.Command(t.Context(), "resume", "a")
	must(t, resume.Start())
	defer func() { _, _ = resume.Process.Kill(), resume.Wait() }()
	now := c.Await("a", func(a localtest.Actor) bool {
		return a.State == "running" || strings.Contains(a.LastError, "too little free disk")
	})
	if !regexp.MustCompile(`it needs 2\d MiB`).MatchString(now.LastError) {
		t.Errorf("it has written 20 MiB, 12 are free, and it is %+v", now)
	}
}
