package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAnActorWorksAndIsSavedOnADiskThatAStrangerKeepsFull(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers=2", "--lease=5s")
	c.Run("run", "--name=a", "--node=worker-1", "--", "sh", "-c", `fallocate -l 8M data1; fallocate -l 8M data2; mkfifo go1 go2
		for lap in 1 2; do echo ready $lap; read _ <go$lap
		yes $lap | dd of=data$lap bs=1M count=8 iflag=fullblock conv=notrunc,fsync status=none; seq -f "$lap: %g" 20000; done; sleep 600`)
	awaitOutput := func(text string) {
		c.Eventually(func() error {
			if !strings.Contains(c.Run("logs", "a"), text) {
				return fmt.Errorf("it has not printed %q", text)
			}
			return nil
		})
	}
	disk := filepath.Join(c.Dir, "nodes", "worker-1")
	workOnFullDisk := func(lap string) {
		awaitOutput("ready " + lap)
		if err := os.WriteFile(disk+"/other", make([]byte, 256<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("filling the disk gives %v", err)
		}
		if out := c.Run("exec", "a", "--", "sh", "-c", "echo >go"+lap+"; seq 20000"); strings.Count(out, "\n") != 20000 {
			t.Errorf("a command has printed %d bytes", len(out))
		}
		awaitOutput(lap + ": 20000")
		c.Checkpoint("a")
	}

	workOnFullDisk("1")
	must(t, os.Remove(disk+"/other"))
	c.Eventually(func() (err error) { // A log that is still in memory is a link to itself.
		for _, pattern := range []string{"/actors/*/log", "/actors/*/events", "/actors/*/commands/*"} {
			logs, _ := filepath.Glob(c.Node("worker-1").Disk + pattern)
			for _, log := range logs {
				_, statErr := os.Stat(log)
				err = errors.Join(err, statErr)
			}
		}
		return err
	})
	c.CrashWorker("worker-1")
	c.Checkpoint("a")

	workOnFullDisk("2")
	c.Run("move", "a")
	c.Run("exec", "a", "--", "sh", "-ec", "for lap in 1 2; do yes $lap | cmp -n 8M - data$lap; done")
	if a, lines := c.Inspect("a"), strings.Count(c.Run("logs", "a"), ": "); a.Epoch != 2 || lines != 40000 {
		t.Errorf("it has printed %d lines, and is now %+v", lines, a)
	}
}

func TestAnActorAndItsCommandsOutliveRestartsOfAWorkerWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers=1", "--lease=5s")
	const laps = `for lap in 1 2 3; do read _ <$0$lap; seq -f "$lap: %g" 5000; done`
	c.Run("run", "--name=a", "--", "sh", "-c", "mkfifo main1 main2 main3 side1 side2 side3; "+laps+"; sleep 1d", "main")
	c.Run("exec", "a", "--", "sh", "-c", "until [ -e side3 ]; do sleep 0.1; done")
	c.Checkpoint("a")
	other, err := os.Create(filepath.Join(c.Dir, "nodes", "worker-1", "other"))
	must(t, err)
	defer other.Close()
	fill := func() {
		if _, err := other.Write(make([]byte, 256<<20)); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("filling the disk gives %v", err)
		}
	}

	fill()
	c.Run("exec", "--detach", "--session=side", "a", "--", "sh", "-c", laps, "side")
	var want strings.Builder
	for lap := 1; lap <= 3; lap++ {
		fill()
		want.WriteString(c.Run("exec", "a", "--", "sh", "-c", `echo >main$0; echo >side$0; seq -f "$0: %g" 5000`, fmt.Sprint(lap)))
		c.Eventually(func() error {
			if got := c.Run("logs", "a"); got != want.String() {
				return fmt.Errorf("it has printed %d bytes of %d", len(got), want.Len())
			}
			return nil
		})
		c.Run("fault", "restart", "worker-1")
		c.Run("exec", "a", "--", "true")
		if a := c.Inspect("a"); a.Epoch != 1 {
			t.Fatalf("after lap %d it is %+v", lap, a)
		}
	}
	if got := c.Run("command", "logs", "a", "side"); got != want.String() {
		t.Errorf("its command has printed %d bytes of %d", len(got), want.Len())
	}
}
