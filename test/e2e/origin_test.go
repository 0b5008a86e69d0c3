package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// tourPage notes what it can read, leaves a cookie for itself, one for its parent domain and an item of storage,
// and goes on to the next address in its fragment. The last is asked for the notes.
const tourPage = `<script>
const [notes, next, ...rest] = location.hash.slice(1).split("~~");
let seen = "denied";
try {
  seen = [document.cookie.replace(/[; ]+/g, "."), localStorage.getItem("item")].join("+");
  document.cookie = "own=1";
  document.cookie = "wide=1; Domain=localhost";
  localStorage.setItem("item", "1");
} catch {}
location = rest.length ? next + "#" + [notes + "," + seen, ...rest].join("~~") : next + notes + "," + seen;
</script>`

func TestABrowserKeepsTenantsApart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "index.html"), []byte(tourPage), 0o644))
	var at [2]struct{ URLs, Origins map[string]string }
	for i, name := range []string{"a", "b"} {
		c.Run("run", "--name", name, "--copy", dir, "--port", "8000", "--", "sh", "-c", "exec python3 -m http.server 2>&1")
		c.JSON(&at[i], "inspect", name)
		c.Eventually(func() error {
			_, err := c.Try("exec", name, "--", "curl", "-fs", "127.0.0.1:8000")
			return err
		})
	}
	a, b := at[0].Origins["8000"], at[1].Origins["8000"]
	tour := []string{a + "/#", a + "/?again", b + "/", at[0].URLs["8000"] + "/", b + "/notes"}
	chromium := browser(t, strings.Join(tour, "~~"))
	chromium.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	chromium.Cancel = func() error { return syscall.Kill(-chromium.Process.Pid, syscall.SIGKILL) }
	must(t, chromium.Start())
	t.Cleanup(func() { _ = chromium.Wait() }) // It is killed.

	var notes []string
	c.Eventually(func() error {
		if notes = regexp.MustCompile(`GET /notes,(\S*)`).FindStringSubmatch(c.Run("logs", "b")); notes == nil {
			return errors.New("the browser has not ended its tour")
		}
		return nil
	})
	if got, want := fmt.Sprint(strings.Split(notes[1], ",")), "[+ own=1+1 + denied]"; got != want {
		t.Errorf("a, a again, b and a's URL read %s, want %s", got, want)
	}
}
