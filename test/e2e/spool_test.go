package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// runChurner starts an actor that keeps rewriting 48 MiB of memory, and returns once its follower has a later cut than its first generation.
func runChurner(c *localtest.Cluster, flags ...string) localtest.Actor {
	c.Run(append(append([]string{"run", "--name", "hot"}, flags...), "--", "python3", "-uc", `
import http.server, os, sys, threading, time
sys.stderr = sys.stdout
threading.Thread(target=http.server.HTTPServer(("", 8000), http.server.SimpleHTTPRequestHandler).serve_forever).start()
memory = bytearray(48 << 20)
while True:
    for at in range(0, len(memory), 1 << 20):
        memory[at:at + (1 << 20)] = os.urandom(1 << 20)
    time.sleep(0.5)`)...)
	// It asks for no later cut, as a small disk may have room for only one.
	return c.Await("hot", func(a localtest.Actor) bool { return a.Generation > 0 && a.FollowerAgeMS != nil })
}

func TestASpoolGivesItsRoomToActorsFiles(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	c.Up("--workers", "2", "--bandwidth", starved)
	c.Run("run", "--name", "writer", "--node", "worker-1", "--disk", "1GiB", "--interval", "0", "--", "sleep", "600")
	runChurner(c, "--node", "worker-1")
	// These fit only without the spool: the writer gets 99 MiB beside it, and about 135 without.
	c.Eventually(func() error {
		_, err := c.Try("exec", "writer", "--", "sh", "-c", "touch file; yes | head -c $((120 * 1048576 - $(stat -c %s file))) >>file && sync file")
		return err
	})
	if c.Run("move", "hot"); c.Inspect("hot").Epoch != 2 {
		t.Error("the hot actor was restored")
	}
}

func TestAProvisionalCutReleasesNoDurableReply(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2", "--bandwidth", starved, "--lease=5s")
	url := runChurner(c, "--durable-connections", "--port", "8000").URLs[8000]
	faultStores(c, "hang")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replied := make(chan error, 1)
	go func() {
		_, err := localtest.Fetch(ctx, url+"/")
		replied <- err
	}()
	c.Eventually(func() error {
		if !strings.Contains(c.Run("logs", "hot"), "GET /") {
			return errors.New("it has not replied")
		}
		return nil
	})
	for range 2 {
		awaitFollower(c, "hot")
	}
	now := c.Inspect("hot")
	if len(replied) > 0 {
		t.Fatalf("the reply has left while the store hangs: %+v", now)
	}
	c.Run("fault", "kill", now.Node)
	faultStores(c, "resume") // The adoption commits the reply.
	must(t, <-replied)
}
