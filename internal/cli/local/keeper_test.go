package local

import (
	"os/exec"
	"testing"
	"time"
)

func TestOnlyARoleThatFailsWaitsForItsNextStart(t *testing.T) {
	for script, want := range map[string]time.Duration{"kill -KILL $$": 0, "kill -TERM $$": restartEvery, "exit 1": restartEvery} {
		role := exec.CommandContext(t.Context(), "sh", "-c", script)
		if err := role.Run(); restAfter(role.ProcessState, 0) != want {
			t.Errorf("after %v it waits %v", err, restAfter(role.ProcessState, 0))
		}
	}
}
