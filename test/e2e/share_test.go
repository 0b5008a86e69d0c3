package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program makes as many connections as it is told to, and keeps all that it makes or gets.
const hoarder = `
import socket, sys
server = socket.create_server(("", 7000))
held = [socket.create_connection(("far.example", 8000)) for _ in range(int(sys.argv[1]))]
print("connected")
while True:
    held.append(server.accept())`

func TestAnActorHasOnlyItsShareOfAWorkersConnections(t *testing.T) {
	t.Parallel()
	const files, places = 1024, 1024 / 4
	c := localtest.Start(t, "--workers=1")
	c.Run("fault", "kill", "worker-1")
	start := exec.CommandContext(t.Context(), "sh", "-c", fmt.Sprint("ulimit -n ", files, ` && exec "$0" fault start worker-1`), localtest.Binary(t))
	start.Env = c.Env()
	must(t, start.Run())
	far := networktest.Listen(t, c.World.Outside, ":8000") // Its backlog takes them all.
	defer far.Close()
	c.Run("run", "--name=a", "--interval=0", "--port=7000", "--", "python3", "-uc", hoarder, fmt.Sprint(places+10))
	awaitOutput(c, "connected")

	// Each neighbour finds room, and is refused before it has taken all.
	for _, name := range []string{"b", "c"} {
		c.Run("run", "--name="+name, "--interval=0", "--port=7000", "--", "python3", "-uc", hoarder, "0")
		c.Eventually(func() error {
			if !strings.Contains(c.Run("logs", name), "connected") {
				return fmt.Errorf("%s does not listen", name)
			}
			return nil
		})
		url, held := c.Inspect(name).URLs[7000], []net.Conn(nil)
		conn, err := dialPort(url)
		for ; err == nil && len(held) < places; conn, err = dialPort(url) {
			held = append(held, conn)
		}
		if len(held) == 0 || !strings.HasPrefix(fmt.Sprint(err), "503") {
			t.Fatalf("%s got %d connections, and then %v", name, len(held), err)
		}
		t.Cleanup(func() {
			for _, open := range append(held, conn) {
				open.Close()
			}
		})
	}
}
