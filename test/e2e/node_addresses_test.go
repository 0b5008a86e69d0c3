package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestActorsReachNoNodeThatHasJoinedLater(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	path, open := config.BundlePath(c.Dir, "worker-1"), c.Node("store-1").Service
	settings, err := config.Load(path)
	must(t, err)
	settings.Deny, settings.Allow = nil, []string{"10.0.0.0/8", open.Addr().String()}
	must(t, os.WriteFile(path, settings.Encode(), 0o600))
	c.Run("fault", "restart", "worker-1")
	c.Run("run", "--name=a", "--", "sleep", "infinity")
	c.Run("up", "--workers=2")
	for node, want := range map[string]string{"store-1": "0", "store-2": "111", "controller-1": "111", "egress-1": "111", "gateway-1": "111", "worker-2": "111"} {
		at := c.Node(node).Service
		c.Eventually(func() error {
			got := c.Run("exec", "a", "--", "python3", "-c", fmt.Sprintf("import socket; print(socket.socket().connect_ex((%q, %d)))", at.Addr(), at.Port()))
			if strings.TrimSpace(got) != want {
				return fmt.Errorf("a connect to %s gives the error %s, want %s", node, got, want)
			}
			return nil
		})
	}
}
