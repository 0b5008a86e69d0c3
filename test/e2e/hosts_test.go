package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func TestAddressesOfAllowedHostsFollowTheActor(t *testing.T) {
	t.Parallel()
	const holder = `
import socket, time
s = socket.create_connection(("api.example", 8000))
print("connected", flush=True)
try: s.recv(1)
except OSError: print("reset", flush=True)
time.sleep(1e6)`
	c := localtest.Start(t, "--workers", "2")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
	// The name that reach looks up is never allowed, so it connects to an address that it was given earlier or not at all.
	want := map[string]string{"plain": "", "durable": ""}
	hold := func(when string) {
		t.Helper()
		for name, want := range want {
			if got := strings.TrimSpace(c.Run("exec", name, "--", "python3", "-c", reach, networktest.Public.String())); got != want {
				t.Fatalf("%s, %s reaches %q, want %q", when, name, got, want)
			}
		}
	}
	c.Run("run", "--name", "plain", "--node", "worker-1", "--outbound", "api.example,203.0.113.0/24", "--", "sleep", "infinity")
	c.Run("run", "--name", "durable", "--node", "worker-1", "--outbound", "API.example.", "--durable-connections", "--", "sleep", "infinity")
	hold("at first")
	for name := range want {
		c.Run("exec", name, "--", "getent", "ahostsv4", "api.example")
		c.Checkpoint(name)
	}
	want["plain"], want["durable"], want["late"] = "tcp udp", "tcp", "tcp udp"

	c.Run("run", "--name", "late", "--node", "worker-1", "--", "python3", "-c", holder)
	awaitPrinted(c, "late", "connected")
	c.Run("update", "late", "--outbound", "api.example")
	hold("after the lookups")
	if strings.Contains(c.Run("logs", "late"), "reset") {
		t.Error("a connection that is still allowed was reset")
	}
	c.Run("update", "late", "--outbound", "*.example.org")
	awaitPrinted(c, "late", "reset")
	want["late"] = ""

	c.Run("fault", "restart", "worker-1")
	hold("after a restart")
	c.Run("node", "drain", "worker-1")
	c.Run("node", "uncordon", "worker-1")
	hold("after a move")
	c.Run("fault", "kill", "worker-2")
	for name := range want {
		c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-1" })
	}
	c.Run("suspend", "plain")
	c.Run("resume", "plain")
	c.Run("fork", "plain", "copy")
	c.Run("fork", "plain", "narrower", "--outbound", "other.example")
	c.Run("fork", "late", "wider", "--outbound", "*.example")
	c.Run("update", "late", "--outbound", "0.0.0.0/0")
	want["copy"], want["narrower"], want["wider"], want["late"] = "tcp udp", "", "dns tcp udp", "dns tcp udp"
	hold("after a failover")
	fails(t, c, "invalid outbound range or host", "update", "plain", "--outbound", "api.example:443")
}

func awaitPrinted(c *localtest.Cluster, name, text string) {
	c.Eventually(func() error {
		if !strings.Contains(c.Run("logs", name), text) {
			return errors.New(name + " has not printed " + text)
		}
		return nil
	})
}

// A connection that a restore has brought no longer passes the actor's link.
func TestRestoredConnectionsAreCountedAndHeldToTheRules(t *testing.T) {
	t.Parallel()
	const talker = `
import os, socket, time
s = socket.create_connection(("api.example", 8000))
print("connected", flush=True)
while not os.path.exists("go"): time.sleep(0.05)
try:
    for _ in range(10):
        s.sendall(b"x" * 10000)
        s.recv(10000, socket.MSG_WAITALL)
    print("result: talked", flush=True)
except OSError: print("result: reset", flush=True)
time.sleep(1e6)`
	c := localtest.Start(t, "--workers", "2")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
	want := map[string]string{"allowed": "talked", "during": "reset", "after": "reset"}
	for name := range want {
		c.Run("run", "--name", name, "--node", "worker-1", "--durable-connections", "--outbound", "api.example", "--", "python3", "-c", talker)
		awaitPrinted(c, name, "connected")
		c.Checkpoint(name)
	}
	c.Run("fault", "kill", "worker-1")
	c.Run("update", "during", "--outbound", "none")
	c.Run("exec", "after", "--", "true")
	c.Run("update", "after", "--outbound", "none")
	for name, want := range want {
		c.Run("exec", name, "--", "touch", "go")
		if awaitPrinted(c, name, "result"); !strings.Contains(c.Run("logs", name), want) {
			t.Errorf("%s has not printed %q", name, want)
		}
	}
	c.Run("rm", "allowed")
	if _, last := feedOf(t, c, "", "allowed"); min(last.SentBytes, last.ReceivedBytes) < 100_000 || max(last.SentBytes, last.ReceivedBytes) > 150_000 {
		t.Errorf("100 kB each way count as %v", last)
	}
}

func TestAnAllowedNameOpensNoOtherSiteAtItsAddress(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	var strangers atomic.Int32
	for port, wrap := range map[string]func(net.Listener) net.Listener{
		":80":  func(l net.Listener) net.Listener { return l },
		":443": func(l net.Listener) net.Listener { return tls.NewListener(l, anyTLS()) },
	} {
		server := &http.Server{ReadHeaderTimeout: localtest.Patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if fmt.Fprint(w, r.Host); r.Host != "api.example" {
				strangers.Add(1)
			}
		})}
		go server.Serve(wrap(networktest.Listen(t, c.World.Outside, port))) //nolint:errcheck // It ends with the test.
		defer server.Close()
	}
	c.Run("run", "--name=a", "--outbound=api.example", "--", "sleep", "infinity")
	fetch := func(url string, flags ...string) (string, error) {
		return c.Try(append([]string{"exec", "a", "--", "curl", "-sSk", "--connect-to", "::api.example:", url}, flags...)...)
	}
	for _, scheme := range []string{"http://", "https://"} {
		if got, err := fetch(scheme + "api.example"); got != "api.example" {
			t.Errorf("%s of the allowed site gives %q: %v", scheme, got, err)
		}
		if got, err := fetch(scheme + "other.example"); err == nil {
			t.Errorf("%s of another site gives %q", scheme, got)
		}
	}
	if _, err := fetch("http://api.example:81"); err == nil || !strings.Contains(err.Error(), "(7)") {
		t.Errorf("a closed port gives %v, and no refusal", err)
	}
	c.Eventually(func() error {
		if log, err := os.ReadFile(c.Node("egress-1").Log); !strings.Contains(string(log), "other.example") {
			return errors.Join(err, errors.New("the egress node has not logged the site"))
		}
		return nil
	})
	c.Run("fault", "kill", "egress-1")
	if _, err := fetch("http://other.example", "--connect-timeout", "2"); err == nil || strangers.Load() > 0 {
		t.Errorf("other sites have had %d requests, and without an egress node one gives %v", strangers.Load(), err)
	}
	c.Run("fault", "start", "egress-1")
	c.Run("update", "a", "--outbound=api.example,"+networktest.Public.String())
	if got, err := fetch("https://other.example"); got != "other.example" {
		t.Errorf("another site within an allowed range gives %q: %v", got, err)
	}
}

func TestAnUpdateResetsOnlyTheConnectionsToASiteThatItForbids(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Host) })}
	go server.Serve(tls.NewListener(networktest.Listen(t, c.World.Outside, ":443"), anyTLS())) //nolint:errcheck // It ends with the test.
	defer server.Close()
	c.Run("run", "--name=a", "--outbound=api.example,other.example", "--", "python3", "-uc", `
import http.client, signal, ssl
def ask(c): c.request("GET", "/"); return c.getresponse().read().decode()
stays, goes = (http.client.HTTPSConnection(host, context=ssl._create_unverified_context()) for host in ("api.example", "other.example"))
print("open:", ask(stays), ask(goes))
try: goes.sock.recv(1)
except OSError: pass
print("still:", ask(stays))
signal.pause()`)
	awaitPrinted(c, "a", "open: api.example other.example")
	c.Run("update", "a", "--outbound=api.example")
	awaitPrinted(c, "a", "still: api.example")
}
