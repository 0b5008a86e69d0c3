package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// browse returns the document that a real browser makes of a page.
func browse(t *testing.T, url string) string {
	dom, err := browser(t, "--dump-dom", url).Output()
	must(t, err)
	return string(dom)
}

// browser returns a command for Chromium, which can reach only this machine.
func browser(t *testing.T, last ...string) *exec.Cmd {
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE *.localhost", "--no-proxy-server", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	return exec.CommandContext(t.Context(), "chromium", append(args, last...)...)
}

func TestTheStatusPageShowsRisksAndDrainsInABrowser(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "calm", "--node", "worker-1", "--", "sh", "-c", "while sleep 0.1; do :; done")
	c.Run("run", "--name", "lost", "--node", "worker-2", "--", "sleep", "infinity")
	generation := c.Checkpoint("calm")
	c.Run("node", "drain", "worker-2")

	server := c.Command(t.Context(), "status", "--web")
	out, err := server.StdoutPipe()
	must(t, err)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It is killed.
	url, err := bufio.NewReader(out).ReadString('\n')
	must(t, err)
	url = strings.TrimSpace(url)
	shows := func(patterns ...string) {
		t.Helper()
		c.Eventually(func() error {
			text := strings.Join(strings.Fields(regexp.MustCompile(`(?s)<style>.*</style>|<[^>]*>`).ReplaceAllString(browse(t, url), " ")), " ")
			for _, pattern := range patterns {
				if !regexp.MustCompile(pattern).MatchString(text) {
					return fmt.Errorf("no %q in: %s", pattern, text)
				}
			}
			return nil
		})
	}
	shows(`Actors running 2`, `Nodes ready 9 of 10`, `Oldest unsaved work [1-9]`, `worker-2 drained 0 Nothing`,
		fmt.Sprintf(`calm running worker-1 ([%d-9]|[1-9][0-9]+) [0-9.]+m?s (-|[0-9.]+m?s) [1-9][0-9.]*.?s`, generation), `worker-1 worker ready 2`)
	if _, err := localtest.Fetch(t.Context(), strings.TrimSuffix(url, path.Base(url))); err == nil {
		t.Error("the page is served without its secret")
	}

	c.Run("fault", "kill", "worker-1")
	shows(`Actors pending 2`, `lost pending .* no worker`, `worker-1 worker down`)
	if got := c.Run("status"); !regexp.MustCompile(`lost: +pending, no worker`).MatchString(got) {
		t.Errorf("stet status says:\n%s", got)
	}
}
