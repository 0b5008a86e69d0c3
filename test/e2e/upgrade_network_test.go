package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// knocker sends datagrams to its worker's host, which it may not reach, until the file "quiet" is there.
// From then on it sends a series for each cue in /run/stet, and says when it waits for the next.
const knocker = `
import itertools, os, socket, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
def knock(text):
    s.sendto(text.encode(), ("198.19.0.1", 9))
    time.sleep(0.02)
while not os.path.exists("quiet"): knock("before the reloads")
for series in itertools.count():
    print("series", series, flush=True)
    while not os.path.exists(f"/run/stet/knock-{series}"): time.sleep(0.002)
    for _ in range(20): knock(f"after reload {series}")`

const connectsTo = `import errno, socket, sys; print(errno.errorcode.get(socket.socket().connect_ex((sys.argv[1], 8000)), "an answer"))`

func TestUpgradeInPlaceKeepsActorsConnectedAndFiltered(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	old := c.With(*oldBinary)
	old.Up("--workers", "1")
	for _, far := range []netip.Addr{networktest.Public, networktest.Private} {
		networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(far, 8000))
	}
	host, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.Node("worker-1").Pid))
	must(t, err)
	defer host.Close()
	sink := networktest.ListenPacket(t, host, ":9")
	old.Run("run", "--name", "free", "--", "python3", "-c", knocker)
	old.Run("run", "--name", "none", "--outbound", "none", "--", "sleep", "infinity")
	hold := func(when string) {
		t.Helper()
		if got := strings.TrimSpace(c.Run("exec", "free", "--", "python3", "-c", reach, networktest.Public.String())); got != "dns tcp udp" {
			t.Errorf("%s, an actor reaches only %q", when, got)
		}
		for name, far := range map[string]netip.Addr{"free": networktest.Private, "none": networktest.Public} {
			if got := strings.TrimSpace(c.Run("exec", name, "--", "python3", "-c", connectsTo, far.String())); got != "ECONNREFUSED" {
				t.Errorf("%s, %s gets %s from %v, want a refusal", when, name, got, far)
			}
		}
	}
	hold("at first")
	swapWorker(t, c, "worker-1")
	hold("after the upgrade")
	var free struct{ ID string }
	c.JSON(&free, "inspect", "free")
	cues := filepath.Join(c.Node("worker-1").Disk, "actors", free.ID, "run")
	c.Run("exec", "free", "--", "touch", "quiet") // A datagram that is under way at a flush can pass, which is a known issue.
	const reloads = 3
	for series := range reloads {
		awaitPrinted(c, "free", fmt.Sprint("series ", series))
		must(t, network.Enter(host, func() error {
			conn := new(nftables.Conn)
			conn.FlushRuleset()
			return conn.Flush()
		}))
		must(t, os.WriteFile(fmt.Sprint(cues, "/knock-", series), nil, 0o600))
		c.Eventually(func() error {
			return network.Enter(host, func() error {
				_, err := new(nftables.Conn).ListTableOfFamily("stet", nftables.TableFamilyINet)
				return err
			})
		})
	}
	awaitPrinted(c, "free", fmt.Sprint("series ", reloads))
	hold("after a firewall's reload")
	must(t, sink.SetDeadline(time.Now().Add(100*time.Millisecond)))
	text := make([]byte, 100)
	if n, _, err := sink.ReadFrom(text); err == nil {
		t.Errorf("an actor has reached its host %s", text[:n])
	}
}
