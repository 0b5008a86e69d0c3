package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program sends until all buffers on the way are full, and exits.
const lastSender = `
import socket, sys
c = socket.create_server(("", 7000)).accept()[0] if sys.argv[1] in ("inbound", "durable") else socket.create_connection(("far.example", 8000))
c.recv(1)
c.settimeout(1)
sent = 0
try:
    while True:
        sent += c.send(bytes(65536))
except TimeoutError:
    print("sent", sent, "bytes")`

func TestWhatAProgramSendsBeforeItExitsArrives(t *testing.T) {
	t.Parallel()
	for way, flag := range map[string]string{"direct": "--direct", "egress": "--direct=false", "inbound": "--direct", "durable": "--direct"} {
		t.Run(way, func(t *testing.T) {
			c := localtest.Start(t, "--workers=1", flag)
			l := networktest.Listen(t, c.World.Outside, ":8000")
			defer l.Close()
			c.Run("run", "--name=a", "--port=7000", fmt.Sprint("--durable-replies=", way == "durable"), "--", "python3", "-uc", lastSender, way)
			open := l.Accept
			if way == "inbound" || way == "durable" {
				open = func() (net.Conn, error) { return dialPort(c.Inspect("a").URLs[7000]) }
			}
			far, err := open()
			must(t, err)
			defer far.Close()
			fmt.Fprint(far, "!")
			awaitOutput(c, "sent")
			time.Sleep(2 * time.Second) // An exit that waits for nothing is over by now.
			must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
			n, err := io.Copy(io.Discard, far)
			must(t, err)
			c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
			var sent int64
			_, _ = fmt.Sscanf(strings.TrimSpace(c.Run("logs", "a")), "sent %d", &sent)
			if sent == 0 || n != sent {
				t.Errorf("%d of %d bytes have arrived", n, sent)
			}
		})
	}
}

func TestAKilledActorsDirectConnectionIsReset(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--direct")
	far := runEchoer(t, c, 1)[0]
	awaitEcho(t, far)
	c.Run("rm", "a")
	expectReset(t, "the far end", far)
}
