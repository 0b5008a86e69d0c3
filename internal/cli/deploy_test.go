package cli_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/config"
	"github.com/stet-run/stet/internal/local/localtest"
	"github.com/stet-run/stet/internal/network"
)

// The steps of docs/deploy.md, with loopback addresses of a private namespace as machines.
func TestDeployment(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.Run("init", "--controllers=127.0.1.1", "--stores=127.0.1.1,127.0.1.2,127.0.1.3", "--gateways=127.0.1.1")
	c.Run("issue", "worker", "late", "127.0.1.4")
	if _, err := c.Try("up"); err == nil {
		t.Fatal("a local cluster took over the directory of a real one")
	}

	start := func(role, name string, flags ...string) {
		if role != "gateway" {
			flags = append(flags, "--dir", filepath.Join(c.Dir, "nodes", name))
		}
		cmd := c.Command(t.Context(), append([]string{role, "--config", config.BundlePath(c.Dir, name)}, flags...)...)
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
	start("worker", "late")
	for i := 1; i <= 3; i++ {
		start("store", fmt.Sprint("store-", i), fmt.Sprintf("--listen=127.0.1.%d:7303", i), fmt.Sprintf("--peer-listen=127.0.1.%d:7304", i))
	}

	admin := filepath.Join(t.TempDir(), "ci.yaml")
	c.Run("issue", "admin", "ci", "--file", admin)
	c.Eventually(func() error {
		var out []byte
		cmd := exec.Command(localtest.Binary(t), "node", "ls")
		cmd.Env = append(os.Environ(), "STET_CONFIG="+admin)
		err := network.Enter(c.World.Host, func() (err error) { out, err = cmd.CombinedOutput(); return err })
		if err != nil || strings.Count(string(out), " ready ") != 6 {
			return errors.Join(err, errors.New(string(out)))
		}
		return nil
	})

	// Apart from the gateway and S3, which check each request, no port talks to a stranger.
	for _, addr := range []string{"127.0.1.1:7301", "127.0.1.1:7302", "127.0.1.1:7304", "127.0.1.4:7305"} {
		raw, err := network.DialFrom(t.Context(), c.World.Host, "tcp", netip.MustParseAddrPort(addr))
		must(t, err)
		conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
		_, _ = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
			t.Errorf("%s without a certificate: %v", addr, err)
		}
		conn.Close()
	}
}
