package e2e

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The program never writes the same twice. Once the file "end" is there, it prints a hash of all that it has written.
const testRunner = `
import hashlib, os, time
written = hashlib.sha256()
while not os.path.exists("end"):
    line = f"epoch {open('/run/stet/epoch').read().strip()} {os.urandom(8).hex()}\n"
    written.update(line.encode())
    print(line, end="", flush=True)
    time.sleep(0.005)
print(written.hexdigest(), end="")
`

func TestExecReturnsThroughItsHostsDeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name=a", "--node=worker-1", "--", "sleep", "infinity")
	c.Run("run", "--name=uncut", "--node=worker-1", "--interval=0", "--", "sleep", "infinity")
	c.Checkpoint("uncut")
	api, ended := c.Client(), make(chan error, 2)
	exec := func(actor string, out *screen, args ...string) {
		_, err := api.Exec(t.Context(), client.Exec{Actor: actor, Args: args, Stdout: out})
		ended <- err
	}
	var runner, silent screen
	go exec("a", &runner, "python3", "-c", testRunner)
	go exec("uncut", &silent, "sh", "-c", "echo >>runs; until [ -e end ]; do sleep 0.05; done; wc -l <runs")
	runner.await(c, "epoch 1")
	c.Run("exec", "uncut", "--", "sh", "-c", "until [ -e runs ]; do sleep 0.05; done")

	failOver(c, "a")
	runner.await(c, "epoch 2")
	for _, name := range []string{"a", "uncut"} {
		c.Run("exec", name, "--", "touch", "end")
		must(t, <-ended)
	}
	all := runner.String()
	lines := all[:strings.LastIndex(all, "\n")+1]
	if want := fmt.Sprintf("%s%x", lines, sha256.Sum256([]byte(lines))); all != want {
		t.Errorf("the reader's %d bytes are not those that the command has written", len(lines))
	}
	if got := silent.String(); got != "1\n" {
		t.Errorf("the command whose start was undone has printed %q, want one run", got)
	}
}
