package cli_test

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
)

// The steps of docs/deploy.md, with loopback addresses of a private namespace as machines.
func TestDeployment(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.Run("init", "--controllers=127.0.1.1", "--stores=127.0.1.1,127.0.1.2,127.0.1.3", "--gateways=127.0.1.1", "--egress=127.0.1.1")
	token := c.Run("issue", "worker", "late", "127.0.1.4", "--token")
	if _, err := c.Try("up"); err == nil {
		t.Fatal("a local cluster took over the directory of a real one")
	}

	nodes := map[string]*exec.Cmd{}
	start := func(role, name string, flags ...string) {
		flags = append(flags, "--dir", filepath.Join(c.Dir, "nodes", name))
		cmd := c.Command(t.Context(), append([]string{role}, flags...)...)
		switch nodes[name] = cmd; name {
		case "late":
			cmd.Env = append(cmd.Env, "STET_TOKEN="+token)
		case "store-4":
			cmd.Args, cmd.Stdin = append(cmd.Args, "--config=-"), strings.NewReader(c.Run("issue", "store", name, "127.0.1.4", "--token"))
		default:
			cmd.Args = append(cmd.Args, "--config", config.BundlePath(c.Dir, name))
		}
		cmd.Stderr, cmd.Cancel = t.Output(), func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		cmd.WaitDelay = localtest.Patience
		must(t, network.Enter(c.World.Host, cmd.Start))
		t.Cleanup(func() {
			if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 0 {
				t.Errorf("%s ended with %v", name, cmd.ProcessState)
			}
		})
	}
	start("controller", "controller-1")
	start("gateway", "gateway-1")
	start("egress", "egress-1")
	start("worker", "late")
	startStore := func(i int) {
		start("store", fmt.Sprint("store-", i), fmt.Sprintf("--listen=127.0.1.%d:7303", i), fmt.Sprintf("--peer-listen=127.0.1.%d:7304", i))
	}
	for i := 1; i <= 3; i++ {
		startStore(i)
	}

	admin := filepath.Join(t.TempDir(), "ci.yaml")
	c.Run("issue", "admin", "ci", "--file", admin)
	asAdmin := func(args ...string) (string, error) {
		var out []byte
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "STET_CONFIG="+admin)
		err := network.Enter(c.World.Host, func() (err error) { out, err = cmd.CombinedOutput(); return err })
		return string(out), err
	}
	// shows wants a command to succeed, and its output to hold a text n times.
	shows := func(n int, text string, args ...string) error {
		if out, err := asAdmin(args...); err != nil || strings.Count(out, text) != n {
			return errors.Join(err, fmt.Errorf("%v: want %q %d times in:\n%s", args, text, n, out))
		}
		return nil
	}
	awaitReady := func(n int) {
		t.Helper()
		c.Eventually(func() error { return cmp.Or(shows(n, " ready ", "node", "ls"), shows(n+1, "\n", "node", "ls")) })
	}
	awaitReady(7)

	// A token that has run out opens nothing on a machine that has not used it.
	stale := c.Command(t.Context(), "gateway")
	stale.Env = append(stale.Env, "STET_TOKEN="+c.Run("issue", "gateway", "stale", "127.0.1.4", "--token", "--valid=2s"))
	time.Sleep(2 * time.Second)
	if out, err := stale.CombinedOutput(); err == nil || !strings.Contains(string(out), "the token expired") {
		t.Errorf("an expired token gave %v: %s", err, out)
	}

	// Apart from the gateway, S3 and the API, which check each request, no port talks to a stranger.
	for _, addr := range []string{"127.0.1.1:7301", "127.0.1.1:7302", "127.0.1.1:7304", "127.0.1.4:7305", "127.0.1.1:7306", "127.0.1.1:7307"} {
		raw, err := network.DialFrom(t.Context(), c.World.Host, "tcp", netip.MustParseAddrPort(addr))
		must(t, err)
		conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
		_, _ = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		want := "remote error: tls"
		if strings.HasSuffix(addr, ":7301") {
			want = "HTTP/1.0 401 Unauthorized"
		}
		if reply, err := io.ReadAll(conn); !strings.Contains(fmt.Sprint(string(reply), err), want) {
			t.Errorf("%s without a certificate: %q, %v", addr, reply, err)
		}
		conn.Close()
	}

	// The gateway speaks HTTPS unasked, and a new bundle for it keeps what was added to the old one.
	path := config.BundlePath(c.Dir, "gateway-1")
	text, err := os.ReadFile(path)
	must(t, cmp.Or(err, os.WriteFile(path, append(text, "dir: /data\n"...), 0o600)))
	c.Run("issue", "gateway", "gateway-1", "127.0.1.1")
	if f, err := config.Load(path); err != nil || f.Dir != "/data" || f.URL != "https://127.0.1.1:7300" {
		t.Errorf("the gateway's new bundle has the directory %q and the URL %q: %v", f.Dir, f.URL, err)
	}
	authority, err := os.ReadFile(filepath.Join(c.Dir, config.CAFile))
	must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	raw, err := network.DialFrom(t.Context(), c.World.Host, "tcp", netip.MustParseAddrPort("127.0.1.1:7300"))
	must(t, err)
	must(t, errors.Join(tls.Client(raw, &tls.Config{RootCAs: roots, ServerName: "127.0.1.1"}).Handshake(), raw.Close()))

	// A new store node replaces a dead founder, whose data it gets.
	must(t, shows(1, "is running", "run", "--name", "a", "--", "sleep", "infinity"))
	must(t, shows(1, "late", "exec", "a", "--", "sh", "-c", "! grep -qs STET_TOKEN /proc/*/environ && echo late"))
	must(t, shows(1, "generation", "checkpoint", "a"))
	if out, err := asAdmin("node", "rm", "store-1"); err == nil || !strings.Contains(out, "add another first") {
		t.Fatalf("removing one of three stores gave %v: %s", err, out)
	}
	must(t, nodes["store-1"].Process.Signal(syscall.SIGTERM))
	startStore(4)
	c.Eventually(func() error { return shows(1, "removed store-1", "node", "rm", "store-1") })
	awaitReady(7)
	must(t, shows(1, "store-4 has 0 damaged", "node", "scrub", "store-4"))
	must(t, nodes["store-2"].Process.Signal(syscall.SIGTERM))
	c.Eventually(func() error { return shows(1, `"problems": []`, "fsck", "a", "-o", "json") })
	must(t, shows(1, "a\n", "rm", "a"))
}
