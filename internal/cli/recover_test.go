package cli_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
)

// The survivor missed a revocation and a move, so the head of that actor names an instance that was replaced.
func TestRecoverFromTheLastStoreDisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	for _, name := range []string{"calm", "moved"} {
		c.Run("run", "--name", name, "--node=worker-1", "--interval=0", "--", "sleep", "infinity")
		c.Run("exec", name, "--", "sh", "-c", "echo saved > note")
		c.Checkpoint(name)
	}
	c.Run("exec", "calm", "--", "sh", "-c", "echo unsaved > note")
	if out := c.Run("node", "recover", "--accept-loss"); !strings.Contains(out, "nothing to recover") {
		t.Fatalf("on a sound store: %s", out)
	}
	c.Eventually(func() error {
		if out := c.Run("node", "ls"); strings.Contains(out, "catching-up") {
			return errors.New(out)
		}
		return nil
	})
	kept, revoked := c.Tenant("kept"), c.Tenant("revoked")
	var tokens []struct{ ID string }
	c.JSON(&tokens, "token", "ls", "--tenant", "revoked")
	c.Run("fault", "kill", "store-1")
	c.Run("token", "revoke", tokens[0].ID)
	c.Run("move", "moved", "--to", "worker-2")
	calm, moved := c.Inspect("calm"), c.Inspect("moved")
	c.Run("fault", "wipe", "store-2")
	c.Run("fault", "wipe", "store-3")
	for _, node := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "start", node)
	}

	c.Eventually(func() error {
		if _, err := c.Try("node", "recover"); err == nil || !strings.Contains(err.Error(), "24 of the store's 24 groups are left with one copy, on store-1") {
			return errors.Join(err, errors.New("no plan"))
		}
		return nil
	})
	out := strings.Join(strings.Fields(c.Run("node", "recover", "--accept-loss")), " ")
	if !strings.Contains(out, "carries on moved") || !strings.Contains(out, "fenced Rebuilt 24") {
		t.Fatalf("it said: %s", out)
	}

	c.Run("token", "ls") // The leader reads them again.
	kept.Run("ls")
	if _, err := revoked.Try("ls"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a token whose revocation the survivor had missed: %v", err)
	}

	c.Checkpoint("calm")
	if now, note := c.Inspect("calm"), c.Run("exec", "calm", "--", "cat", "note"); now.Epoch != calm.Epoch || note != "unsaved\n" {
		t.Errorf("the actor whose head was right is now %+v, with %q", now, note)
	}
	_, _ = c.Try("checkpoint", "moved") // Its instance learns here that it is fenced.
	now := c.Await("moved", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > snapshot.Skipped })
	if note := c.Run("exec", "moved", "--", "cat", "note"); now.RestoredFrom <= moved.Generation || note != "saved\n" {
		t.Errorf("the actor whose move was lost was %+v and is %+v, with %q", moved, now, note)
	}
	c.Run("fsck")
}
