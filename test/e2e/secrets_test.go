package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/cgi"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/inject/injecttest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

const bearerRule = "api.example=Authorization: Bearer ${key}"

// startWithServer returns a cluster whose egress nodes trust the server that every name leads to.
func startWithServer(t *testing.T, flags ...string) (*localtest.Cluster, *injecttest.Server) {
	c, server := localtest.New(t), injecttest.New(t)
	c.MoreEnv = []string{"SSL_CERT_FILE=" + server.File}
	c.Up(flags...)
	server.Serve(t, networktest.Listen(t, c.World.Outside, ":443"), &server.Certificate)
	server.Serve(t, networktest.Listen(t, c.World.Outside, ":80"), nil)
	return c, server
}

// setSecret gives the secret "key" a new value, and returns that.
func setSecret(t *testing.T, c *localtest.Cluster, flags ...string) string {
	t.Helper()
	value := "sk-" + rand.Text()
	cmd := c.Command(t.Context(), append([]string{"secret", "set", "key"}, flags...)...)
	cmd.Stdin = strings.NewReader(value + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return value
}

// awaitHeader waits until the requests of an actor reach the server with a header.
func awaitHeader(c *localtest.Cluster, server *injecttest.Server, name, want string) {
	c.Eventually(func() error {
		out, err := c.Try("exec", name, "--", "curl", "-sSk", "https://api.example/"+name)
		if got := server.Take("api.example/" + name); !slices.Equal(got, []string{want}) {
			return fmt.Errorf("%s has sent %q, want %q; it got %q and %w", name, got, want, out, err)
		}
		return nil
	})
}

func TestSecretsAreAddedOutsideTheActor(t *testing.T) {
	t.Parallel()
	admin, server := startWithServer(t, "--workers=1")
	c := admin.Tenant("acme")
	fails(t, c, "which is not set", "run", "--name=a", "--inject", bearerRule, "--", "sleep", "infinity")
	first := setSecret(t, c, "--host=api.example", "--host=git.example")
	fails(t, c, "not bound to other.example", "run", "--name=a", "--inject", "other.example=A: ${key}", "--", "sleep", "infinity")
	c.Run("run", "--name=a", "--inject", bearerRule, "--inject", "git.example=Authorization: Basic ${key}", "--", "sleep", "infinity")

	repos := t.TempDir()
	git, err := exec.LookPath("git")
	if err == nil {
		err = exec.CommandContext(t.Context(), git, "init", "--bare", repos+"/r").Run()
	}
	if err != nil {
		t.Fatal(err)
	}
	backend := &cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + repos, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=u"}}
	server.HandleFunc("git.example/r/", func(w http.ResponseWriter, r *http.Request) { backend.ServeHTTP(w, r) })
	for _, test := range []struct{ line, out, at, header string }{
		{"curl -sS https://api.example/2", "HTTP/2.0", "api.example/2", "Bearer " + first},
		{"env -i curl -sS --http1.1 -H 'Authorization: dummy' https://api.example/1", "HTTP/1.1", "api.example/1", "Bearer " + first},
		{`node -e 'fetch("https://api.example/n").then(r => r.text()).then(console.log)'`, "HTTP/", "api.example/n", "Bearer " + first},
		{`python3 -c 'import urllib.request as r; print(r.urlopen("https://api.example/p").read())'`, "HTTP/1.1", "api.example/p", "Bearer " + first},
		{"git clone https://git.example/r && cd r && git -c user.name=u -c user.email=u commit --allow-empty -m m && git push origin HEAD 2>&1", "new branch", "git.example/r/git-receive-pack", "Basic " + first},
		{"curl -sS http://api.example/plain", "HTTP/1.1", "api.example/plain", ""},
		{"curl -sSkL https://api.example/redirect?to=https://other.example/led", "HTTP/2.0", "other.example/led", ""},
		{"curl -sSk -H 'Host: api.example' https://other.example/fronted", "HTTP/2.0", "api.example/fronted", ""},
	} {
		out, err := c.Try("exec", "a", "--", "sh", "-c", test.line)
		if got := server.Take(test.at); err != nil || !strings.Contains(out, test.out) || !slices.Equal(got, []string{test.header}) {
			t.Errorf("%s gives %q and %v, and has sent %q", test.line, out, err, got)
		}
	}

	// A program from before the rules trusts the authority too.
	c.Run("run", "--name=late", "--", "sh", "-c", "until curl -sf https://api.example/early; do sleep 0.1; done; sleep infinity")
	c.Run("checkpoint", "late", "--label=before")
	c.Run("update", "late", "--inject", bearerRule)
	awaitPrinted(c, "late", "HTTP/2.0")
	c.Run("fork", "a", "fork")
	second := setSecret(t, c)
	c.Run("rollback", "late", "before")
	c.Run("exec", "late", "--", "env", "-i", "curl", "-sS", "https://api.example/")
	for _, name := range []string{"a", "fork", "late"} {
		awaitHeader(c, server, name, "Bearer "+second)
	}
	c.Run("update", "late", "--inject", "none")
	awaitHeader(c, server, "late", "")

	// Another tenant's secret of that name is not sent either.
	setSecret(t, admin, "--host=api.example")
	admin.Run("run", "--name=base", "--inject", bearerRule, "--", "sleep", "infinity")
	admin.Run("update", "base", "--shared")
	c.Run("fork", "--template", "base", "copy")
	awaitHeader(c, server, "copy", "")

	file := filepath.Join(t.TempDir(), "a.stet")
	c.Run("export", "a", file)
	c.Run("import", "imported", file)
	awaitHeader(c, server, "imported", "")
	shown := c.Run("secret", "ls", "-o=json") + c.Run("inspect", "a", "-o=json") + c.Run("events", "a") + c.Run("feed")
	if strings.Contains(shown, first) || strings.Contains(shown, second) || !strings.Contains(shown, `"version": 2`) {
		t.Errorf("the tenant is shown %s", shown)
	}

	c.Run("secret", "rm", "key")
	fails(t, c, "no secret is named", "secret", "rm", "key")
	c.Eventually(func() error {
		if out := c.Run("exec", "fork", "--", "curl", "-sS", "https://api.example/"); !strings.Contains(out, "which is not set") {
			return fmt.Errorf("after the removal a request gets %q", out)
		}
		return nil
	})
	admin.Run("down")
	err = filepath.WalkDir(admin.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(first)) || bytes.Contains(data, []byte(second)) {
			t.Errorf("%s has a secret", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAServersOutageTakesNoSecretAway(t *testing.T) {
	t.Parallel()
	c, server := startWithServer(t, "--workers=1")
	value := setSecret(t, c, "--host=api.example")
	c.Run("run", "--name=a", "--inject", bearerRule, "--", "sleep", "infinity")
	must(t, network.Enter(c.World.Outside, func() error { // The server is back just after the egress node's attempt.
		return exec.CommandContext(t.Context(), "nft", `table ip outage { chain in { type filter hook input priority 0;
			tcp dport 443 limit rate 1/day burst 1 packets reject with tcp reset; }; }`).Run()
	}))
	const couldNotConnect = "7\n"
	if code := c.Run("exec", "a", "--", "sh", "-c", "curl -sk -o /dev/null https://api.example/a; echo $?"); code != couldNotConnect {
		t.Errorf("curl gives %q, and has sent %q", code, server.Take("api.example/a"))
	}
	awaitHeader(c, server, "a", "Bearer "+value)
}

func TestRequestsWithSecretsOutliveADrainAndADeath(t *testing.T) {
	t.Parallel()
	c, server := startWithServer(t, "--workers=2")
	value := setSecret(t, c, "--host=api.example")
	// Only durable connections keep HTTP/2 through every death: its client acknowledges at times of its own.
	readers := map[string][]string{"h1": {"--", "curl", "--http1.1"}, "h2": {"--durable-connections", "--", "curl"}}
	for name, args := range readers {
		at := slices.Index(args, "curl")
		line := strings.Join(args[at:], " ") + " -sSN https://api.example/stream; echo exit $?; sleep infinity"
		c.Run(slices.Concat([]string{"run", "--name", name, "--node=worker-1", "--inject", bearerRule}, args[:at], []string{"sh", "-c", line})...)
		awaitPrinted(c, name, "first")
	}
	c.Run("node", "drain", "worker-1")
	c.Run("node", "uncordon", "worker-1")
	for name := range readers {
		c.Checkpoint(name)
	}
	c.Run("fault", "kill", "worker-2")
	for name := range readers {
		c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-1" })
	}
	close(server.Go)
	for name := range readers {
		if awaitPrinted(c, name, "exit"); c.Run("logs", name) != "first\nlast\nexit 0\n" {
			t.Errorf("%s has printed %q", name, c.Run("logs", name))
		}
		awaitHeader(c, server, name, "Bearer "+value)
	}
	if got := server.Take("api.example/stream"); !slices.Equal(got, []string{"Bearer " + value, "Bearer " + value}) {
		t.Errorf("the server has had %q", got)
	}
}

func TestAClusterWithoutEgressNodesRefusesARule(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--direct")
	fails(t, c, "this cluster has none", "run", "--name=a", "--inject", "api.example=A: b", "--", "sleep", "infinity")
	c.Run("run", "--name=a", "--", "sleep", "infinity")
	fails(t, c, "this cluster has none", "update", "a", "--inject", "api.example=A: b")
	if env := c.Run("exec", "a", "--", "env"); strings.Contains(env, "CERT") {
		t.Errorf("an actor without rules has the environment %s", env)
	}
}
