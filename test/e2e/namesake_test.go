package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestARepetitionWithoutAnIDReachesNoNewActorUnderANewLeader(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	tenant := c.Tenant("acme")
	for _, name := range []string{"replaced", "kept"} {
		tenant.Run("run", "--name", name, "--", "sleep", "infinity")
	}
	old, err := tenant.Client().Inspect(t.Context(), "replaced")
	must(t, err)
	began := time.Now()
	repeat := func(name string, headers ...string) string {
		message := `{"name":"` + name + `","path":"made","requestId":"r"}`
		return attempt(t, tenant, "FileService/MakeDirectory", message, append(headers, "Stet-Attempt", "2", "Stet-Waited", fmt.Sprint(time.Since(began).Milliseconds()))...)
	}
	time.Sleep(5 * time.Second) // The call must look older than the next actor, even if its repetition is slow to arrive.
	tenant.Run("rm", "replaced")
	tenant.Run("run", "--name", "replaced", "--", "sleep", "infinity")
	for _, verb := range []string{"kill", "start"} {
		for n := 1; n <= 3; n++ {
			c.Run("fault", verb, fmt.Sprint("controller-", n))
		}
	}
	c.AwaitReady()
	tenant.Run("exec", "replaced", "--", "true")
	if got := repeat("replaced"); !strings.Contains(got, "aborted") {
		t.Errorf("the repetition gave %s", got)
	}
	if got := repeat("replaced", "Stet-Actor", old.Id); !strings.Contains(got, "not_found") {
		t.Errorf("with the old ID it gave %s", got)
	}
	if left := tenant.Run("exec", "replaced", "--", "ls"); left != "" {
		t.Errorf("the new actor has %q", left)
	}
	// Earlier clients send no ID, and must outlast a change of leader.
	if got := repeat("kept"); !strings.HasPrefix(got, "ok ") {
		t.Errorf("for an actor that is older than the call it gave %s", got)
	}
}

func TestARepetitionWithoutStartedGetsNoEarlierCommand(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	tenant.Run("exec", "-d", "--session", "step", "a", "--", "sh", "-c", "exit 7")
	const message = `{"name":"a","id":"step"}`
	if got := attempt(t, tenant, "CommandService/WaitCommand", message, "Stet-Attempt", "2"); !strings.Contains(got, `"exitCode":7`) {
		t.Errorf("with no work undone, a repetition gave %s", got)
	}
	tenant.Run("checkpoint", "a", "--label", "before")
	tenant.Run("command", "rm", "a", "step")
	tenant.Run("exec", "-d", "--session", "step", "a", "--", "sleep", "infinity")
	tenant.Run("rollback", "a", "before")
	for _, method := range []string{"WaitCommand", "WriteCommand", "SignalCommand", "RemoveCommand"} {
		if got := attempt(t, tenant, "CommandService/"+method, message, "Stet-Attempt", "2"); !strings.Contains(got, "not_found") {
			t.Errorf("a repeated %s gave %s", method, got)
		}
	}
	// A call that began after the rollback can only mean the command that is there.
	if got := attempt(t, tenant, "CommandService/WaitCommand", message, "Stet-Attempt", "2", "Stet-Waited", "0"); !strings.Contains(got, `"exitCode":7`) {
		t.Errorf("a later call gave %s", got)
	}
}

func TestAWriteWithOnlyAnOffsetIsRefusedIfItOverlaps(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	tenant.Run("exec", "-di", "--session", "cat", "a", "--", "cat")
	for _, want := range []string{"ok ", "aborted"} {
		if got := attempt(t, tenant, "CommandService/WriteCommand", `{"name":"a","id":"cat","stdin":"eAo=","offset":0}`); !strings.Contains(got, want) {
			t.Errorf("the write gave %s, want %s", got, want)
		}
	}
}
