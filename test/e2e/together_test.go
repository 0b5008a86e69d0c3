package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// One actor has every option at once, and goes through all that can happen to it.
func TestATenantsSleepingActorKeepsEveryReply(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	tenant := c.Tenant("acme")
	url := runCounter(tenant, "a", "--idle-after", "1s", "--durable-replies", "--interval", "0")
	tenant.Run("exec", "-d", "--session", "job", "a", "--", "sh", "-c", "mkfifo go; echo begun; cat go; hostname")
	expect(t, url+"/add", 1)
	tenant.Run("checkpoint", "a", "--label", "one")
	expect(t, url+"/add", 2)

	tenant.Await("a", suspended)
	tenant.Run("fork", "a", "b")
	tenant.Run("exec", "b", "--", "sh", "-c", ": >go")
	if got := tenant.Run("command", "logs", "b", "job"); got != "begun\nb\n" {
		t.Errorf("the fork's command printed %q", got)
	}
	expect(t, tenant.Inspect("b").URLs[8000]+"/add", 3)
	tenant.Await("a", suspended)
	tenant.Run("rollback", "a", "one")
	expect(t, url+"/add", 2)

	c.Run("node", "drain", "worker-2")
	expect(t, url+"/add", 3)
	c.Run("fault", "kill", "worker-1")
	c.Run("node", "uncordon", "worker-2")
	expect(t, url+"/add", 4)

	for _, controller := range []string{"controller-1", "controller-2", "controller-3"} {
		c.Run("fault", "wipe", controller)
	}
	c.Up()
	expect(t, url+"/add", 5)
	c.Run("down")
	c.Up()
	expect(t, tenant.Inspect("a").URLs[8000]+"/add", 6)
	tenant.Run("rm", "a")
	expect(t, tenant.Inspect("b").URLs[8000]+"/add", 4)
	tenant.Run("fsck")
}

func TestForksSessionsAndAnAdminsReach(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	tenant, dir := c.Tenant("acme"), t.TempDir()
	archive := filepath.Join(dir, "image.tar")
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), testImage(t, oci.Config{})))
	tenant.Run("run", "--name", "a", "--image", archive, "--", "sleep", "infinity")

	// A session that is taken starts nothing in silence.
	for range 2 {
		tenant.Run("exec", "-d", "--session", "runs", "a", "--", "sleep", "infinity")
	}
	fails(t, tenant, "another command", "exec", "--session", "runs", "a", "--", "id")
	ends := []string{"exec", "-d", "--session", "ends", "a", "--", "sh", "-c", "echo ran >> /note; exit 3"}
	tenant.Run(ends...)
	tenant.Run("command", "wait", "a", "ends")
	fails(t, tenant, "ended with code 3", ends...)
	var result struct{ Removed []string }
	if tenant.JSON(&result, "command", "rm", "a", "ends"); len(result.Removed) != 1 {
		t.Errorf("got %+v", result)
	}
	tenant.Run(ends...)
	tenant.Run("command", "wait", "a", "ends")

	// An admin reaches a tenant's actor.
	c.Run("cp", "acme/a:/note", dir)
	if got, _ := os.ReadFile(filepath.Join(dir, "note")); string(got) != "ran\nran\n" {
		t.Errorf("the copy holds %q", got)
	}
	fails(t, c, "that tenant's token", "fork", "acme/a", "acme/b")
	c.Run("fork", "acme/a", "copy")
	tenant.Run("rm", "a")
	var actor struct{ Image string }
	c.JSON(&actor, "inspect", "copy")
	fails(t, tenant, "has the image", "image", "rm", actor.Image)
	c.Run("fsck")

	// Forks draw their own random numbers.
	tenant.Run("run", "--name", "dice", "--", "sleep", "infinity")
	tenant.Run("exec", "-d", "--session", "throw", "dice", "--", "python3", "-uc", `
import os, time
device = open("/dev/urandom", "rb", 0)
def throw(): return os.urandom(16).hex(), device.read(16).hex()
throw(); open("ready", "w")
while not os.path.exists("go"): time.sleep(0.02)
print(*throw())`)
	tenant.Run("exec", "dice", "--", "sh", "-c", "until [ -e ready ]; do sleep 0.02; done")
	tenant.Run("checkpoint", "dice", "--label", "ready")
	seen := map[string]bool{}
	for _, fork := range strings.Fields("f1 f2 f3 f4") {
		tenant.Run("fork", "dice", fork, "--generation", "ready")
		tenant.Run("exec", fork, "--", "touch", "go")
		for _, number := range strings.Fields(tenant.Run("command", "logs", fork, "throw")) {
			seen[number] = true
		}
	}
	if len(seen) != 8 {
		t.Errorf("four forks drew only %v", seen)
	}

	// An interrupt ends exec, and leaves a silent command that ignores it running.
	deaf := tenant.Command(t.Context(), "exec", "--session", "deaf", "dice", "--", "sh", "-c", "trap '' INT; echo; sleep 170")
	out, err := deaf.StdoutPipe()
	must(t, errors.Join(err, deaf.Start()))
	_, err = out.Read(make([]byte, 1))
	must(t, errors.Join(err, deaf.Process.Signal(os.Interrupt)))
	_ = deaf.Wait() // It says that it was interrupted.
	tenant.Run("command", "kill", "dice", "deaf")
	if got := tenant.Run("command", "wait", "dice", "deaf"); got != "137\n" {
		t.Errorf("the command ended with %s", got)
	}

	// A call that a revocation ends says so.
	ended := make(chan error)
	go func() {
		_, err := tenant.Try("exec", "dice", "--", "sh", "-c", "touch begun; sleep infinity")
		ended <- err
	}()
	c.Run("exec", "acme/dice", "--", "sh", "-c", "until [ -e begun ]; do sleep 0.02; done")
	var tokens []struct{ ID string }
	c.JSON(&tokens, "token", "ls")
	c.Run("token", "revoke", tokens[0].ID)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the command ended with %v", err)
	}
}
