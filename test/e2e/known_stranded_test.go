//go:build known

package e2e

import (
	"io"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func TestKnownAResetJustBeforeACloseGoesUnnoticed(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runFiller(t, c, "")
	runSteps(c, "suspend a; resume a; exec a -- touch close")
	expectUnsent(t, c, "a", true)
}

func TestKnownAnAnswerOnAnotherConnectionOutlivesItsInstance(t *testing.T) {
	const program = `
import os, socket, time
answers, asked = socket.create_connection(("far.example", 8000)), False
print("listening")
while open("/run/stet/epoch").read().strip() == "1":
    if os.path.exists("ask") and not asked: asked = socket.create_connection(("far.example", 8000)).send(b"?")
    time.sleep(0.05)
try: print("got", answers.recv(9), "asked", asked)
except OSError: print("got a reset")`
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--interval=0", "--", "python3", "-uc", program)
	answers := acceptAll(t, l, 1)[0]
	awaitOutput(c, "listening")
	runSteps(c, "checkpoint a; exec a -- touch ask")
	_, err := io.ReadFull(acceptAll(t, l, 1)[0], make([]byte, 1))
	must(t, err)
	_, err = io.WriteString(answers, "answer")
	must(t, err)
	c.Run("fault", "kill", c.Inspect("a").Node)
	if awaitOutput(c, "got"); strings.Contains(c.Run("logs", "a"), "b'answer' asked False") {
		t.Error("the restored actor has got the answer to a request that it has not sent")
	}
}
