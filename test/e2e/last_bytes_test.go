package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	neturl "net/url"
	"os"
	"path/filepath"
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

// Once the file go is there, the program replies until the buffers on the way are nearly full, and exits. It may leave a child that has the socket too.
const lastReplier = `
import os, select, socket, sys, time
c = socket.create_server(("", 8000)).accept()[0]
c.recv(65536)
print("asked")
while not os.path.exists("go"):
    time.sleep(0.05)
c.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
sent = 0
while select.select([], [c], [], 1)[1]:
    c.sendall(b"4000\r\n" + bytes(0x4000) + b"\r\n")
    sent += 0x4000
c.sendall(b"0\r\n\r\n")
print("sent", sent)
if sys.argv[1] == "child" and os.fork() == 0:
    time.sleep(1000)`

func TestAReplyThatWasWrittenBeforeAnExitArrives(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		leaves                   string
		durable, outage, restart bool
	}{
		"a child has the socket":            {"child", false, false, false},
		"a child has that of a durable one": {"child", true, false, false},
		"the store is away for long":        {"nothing", true, true, false},
		"the worker restarts after that":    {"nothing", true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := []string{"--workers=1"}
			if row.restart {
				flags = append(flags, "--lease=5s")
			}
			c := localtest.Start(t, flags...)
			c.Run("run", "--name=a", "--port=8000", fmt.Sprint("--durable-replies=", row.durable), "--", "python3", "-uc", lastReplier, row.leaves)
			url, err := neturl.Parse(c.Inspect("a").URLs[8000])
			must(t, err)
			conn, err := net.Dial("tcp", url.Host)
			must(t, err)
			defer conn.Close()
			fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", url.Path)
			awaitOutput(c, "asked")
			if row.outage {
				c.Run("fault", "isolate", "worker-1", "--from", "store")
			}
			c.Run("exec", "a", "--", "touch", "go")
			awaitOutput(c, "sent")
			if row.outage {
				c.Eventually(func() error {
					if log, _ := os.ReadFile(filepath.Join(c.Dir, "logs", "worker-1.log")); !strings.Contains(string(log), "have taken nothing") {
						return errors.New("the exit still waits for the reply")
					}
					return nil
				})
				c.Run("fault", "heal", "worker-1")
			}
			must(t, conn.SetDeadline(time.Now().Add(localtest.Patience)))
			res, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(t, err)
			defer res.Body.Close()
			time.Sleep(4 * time.Second) // An exit that waits for nothing is over by now.
			if row.restart {
				c.Run("fault", "restart", "worker-1")
			}
			n, err := io.Copy(io.Discard, res.Body)
			c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
			if logs := c.Run("logs", "a"); err != nil || logs != fmt.Sprintln("asked\nsent", n) {
				t.Errorf("%d bytes have arrived, %v: %q", n, err, logs)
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
