package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// toolsInARegistry returns the reference of an image in a registry of the test's own.
func toolsInARegistry(t *testing.T) string {
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	t.Cleanup(server.Close)
	ref, err := name.ParseReference(server.Listener.Addr().String()+"/tools:1", name.Insecure)
	must(t, err)
	must(t, remote.Write(ref, testImage(t, oci.Config{Env: []string{"PATH=/bin"}, Cmd: []string{"sh"}})))
	return server.URL + "/tools:1"
}

func writeFiles(t *testing.T, dir string, files map[string]string) string {
	for name, content := range files {
		must(t, errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755), os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644)))
	}
	return dir
}

// buildTemplate returns the build's log.
func buildTemplate(t *testing.T, c *localtest.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Command(t.Context(), append([]string{"template", "build"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

const twoStages = `ARG BASE
FROM $BASE AS first
COPY src /src
RUN cat /proc/sys/kernel/random/uuid >/src/stamp; rm /bin/df; echo compiled; sleep infinity &
FROM scratch AS bare
COPY --from=first /src/st* /
FROM first
COPY --from=bare --chown=ann /stamp /work/
ARG WORD
ENV SAID="$WORD"
COPY . /all
USER ann
WORKDIR /work
CMD ["sleep", "infinity"]
`

func TestATemplateIsBuiltOnceAndItsActorsAreLikeAnyOthers(t *testing.T) {
	t.Parallel()
	admin := localtest.Start(t, "--workers", "2")
	c, secret := admin.Tenant("acme"), rand.Text()
	dir := writeFiles(t, t.TempDir(), map[string]string{
		"Dockerfile": "\uFEFF" + strings.ReplaceAll(twoStages, "\n", "\r\n"), ".dockerignore": "*\r\n!src\r\n!note\r\n", "src/secret": secret, "note": "one", "hidden": "",
	})
	build := []string{"--build-arg", "BASE=" + toolsInARegistry(t), "--build-arg", "WORD=" + secret, "--memory", "512MiB", dir, "-t"}
	if log := buildTemplate(t, c, append(build, "agent:v1")...); !strings.Contains(log, "\ncompiled\n") {
		t.Errorf("the log lacks a step's output:\n%s", log)
	}
	if log := buildTemplate(t, c, append(build, "agent")...); strings.Contains(log, "\ncompiled\n") || strings.Contains(log, "storing") {
		t.Errorf("with nothing changed:\n%s", log)
	}
	admin.Run("quota", "set", "acme", "--actors", "3")
	quotas, err := c.Client().Quotas(t.Context())
	if must(t, err); quotas[0].Use.Actors != 0 || quotas[0].Use.MemoryBytes != 0 || quotas[0].Use.StoredBytes == 0 {
		t.Errorf("the templates count as %v", quotas[0].Use)
	}

	c.Run("run", "--name", "old", "--template", "agent")
	writeFiles(t, dir, map[string]string{"note": "two"})
	buildTemplate(t, c, append(build, "agent")...)
	c.Run("run", "--name", "new", "--template", "agent")
	const look = `test ! -e /bin/df -a ! -e /all/hidden -a -O stamp; echo $(id -un) $PWD $SAID $(cat /all/src/secret) $(cat stamp) $(cat /all/note)`
	old := c.Run("exec", "old", "--", "sh", "-ec", look)
	if !strings.HasPrefix(old, "ann /work "+secret+" "+secret+" ") || !strings.HasSuffix(old, " one\n") {
		t.Errorf("an actor finds %q", old)
	}
	expectOutput(t, c, strings.Replace(old, " one\n", " two\n", 1), "exec", "new", "--", "sh", "-ec", look) // The stamp is from the cache.
	a, err := c.Client().Inspect(t.Context(), "new")
	if must(t, err); a.Spec.MemoryBytes != 512<<20 {
		t.Errorf("it has %d bytes of memory", a.Spec.MemoryBytes)
	}
	c.Run("rm", "new")
	fails(t, c, "the template agent:latest has the image", "image", "rm", a.Spec.Image)
	fails(t, admin.Tenant("other"), "no template is named agent:v1", "run", "--name", "a", "--template", "agent:v1")
	for _, node := range []string{"store-1", "store-2", "store-3", "controller-1", "controller-2", "controller-3"} {
		_ = filepath.WalkDir(filepath.Join(admin.Dir, "nodes", node), func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s has the secret", path)
			}
			return nil
		})
	}
	if _, err := snapshot.NewRepo(storeAs(t, admin, "worker-1")).Images.Build(t.Context(), storedHead(t, admin, operatorsRepo(t, admin), "acme/old").Spec.ImageBuild()); !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("opening the template without a key gave %v", err)
	}

	c.Run("template", "rm", "agent")
	c.Run("template", "prune")
	c.Run("fork", "old", "copy")
	c.Run("rm", "old")
	failOver(admin, "acme/copy")
	expectOutput(t, c, old, "exec", "copy", "--", "sh", "-ec", look)
	c.Run("fsck", "copy")
	file := filepath.Join(t.TempDir(), "export")
	c.Run("export", "copy", file)
	admin.Run("import", "imported", file)
	expectOutput(t, admin, old, "exec", "imported", "--", "sh", "-ec", look)
	expectOutput(t, c, "[]", "template", "ls", "-o", "json")
}

func TestABuildOutlivesItsWorkerAndItsController(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	base := strings.TrimSpace(c.Run("image", "add", toolsInARegistry(t)))
	waits := func(name string) string {
		return fmt.Sprintf("RUN echo %s >>/ran; echo %[1]s; until test -e /go-%[1]s; do sleep 0.05; done\n", name)
	}
	var log []string
	_, err := c.Client().BuildTemplate(t.Context(), &v1.BuildRequest{RequestId: "b", Template: "t", Dockerfile: []byte("FROM " + base + "\n" + waits("worker") + waits("leader"))}, nil, func(line string) {
		switch log = append(log, line); {
		case line == "worker" && slices.Index(log, line) == len(log)-1:
			c.Checkpoint("build-b")
			failOver(c, "build-b")
			c.Run("exec", "build-b", "--", "sh", "-c", ">/go-worker")
		case line == "leader" && slices.Index(log, line) == len(log)-1:
			var nodes []struct{ Name, Detail string }
			c.JSON(&nodes, "node", "ls")
			for _, n := range nodes {
				if n.Detail == "leader" {
					c.Run("fault", "kill", n.Name)
				}
			}
		case line == "worker" || line == "leader": // A new leader has begun the step again.
			c.Run("exec", "build-b", "--", "sh", "-c", ">/go-"+line)
		}
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, strings.Join(log, "\n"))
	}
	c.Run("run", "--name", "a", "--template", "t", "--", "sleep", "infinity")
	if got := c.Run("exec", "a", "--", "cat", "/ran"); got != "worker\nleader\n" {
		t.Errorf("the steps have left %q", got)
	}
}

func TestATemplateStartsReadyAndAFailedBuildChangesNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	from := "FROM " + toolsInARegistry(t) + "\n"
	with := func(steps string) string {
		return writeFiles(t, t.TempDir(), map[string]string{"Dockerfile": from + steps})
	}
	buildTemplate(t, c, "-t", "t", "--ready", "test -s /id", "--start", `test -z "$FAIL" || { echo "$FAIL" >&2; exit 4; }; sleep 0.3; cat /proc/sys/kernel/random/uuid >/id; sleep infinity`, with(""))
	fails(t, c, "line 3, RUN exit 3: it ended with exit code 3", "template", "build", "-t", "t", with("RUN >/changed\nRUN exit 3"))
	fails(t, c, "start command has failed", "template", "build", "-t", "t", "--start", "exit 1", "--ready", "exit 1", with("RUN >/changed"))
	fails(t, c, `"none" is not found`, "template", "build", "-t", "t", with("RUN sleep infinity\nCOPY none /"))
	fails(t, c, "type=ssh is not supported", "template", "build", "-t", "t", with("RUN sleep infinity\nRUN --mount=type=ssh true"))
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	base := strings.TrimSpace(c.Run("image", "add", from[len("FROM "):len(from)-1]))
	_, err := c.Client().BuildTemplate(interrupted, &v1.BuildRequest{RequestId: "b", Template: "t", Dockerfile: []byte("FROM " + base + "\nRUN echo on; sleep infinity")}, nil, func(line string) {
		if line == "on" {
			interrupt()
		}
	})
	if b, _ := c.Client().Build(t.Context(), "b", 0); !errors.Is(err, context.Canceled) || !strings.Contains(b.GetError(), "cancelled") {
		t.Errorf("an interrupt gave %v, and the build is %v", err, b)
	}
	fails(t, c, "exit code 4: no key", "run", "--name", "a", "--template", "t", "-e", "FAIL=no key")
	expectOutput(t, c, "[]", "ls", "-o", "json")

	changeKey(t, c)
	ids := map[string]bool{}
	for _, name := range []string{"a", "b"} {
		c.Run("run", "--name", name, "--template", "t")
		ids[c.Run("exec", name, "--", "sh", "-ec", "test ! -e /changed; cat /id")] = true
	}
	if len(ids) != 2 {
		t.Errorf("two actors have started with %v", ids)
	}
}

func TestAWarmTemplatesActorsBeginWithItsProcesses(t *testing.T) {
	t.Parallel()
	admin := localtest.Start(t, "--workers", "1")
	c, from := admin.Tenant("acme"), "FROM "+toolsInARegistry(t)+"\n"
	admin.Run("quota", "set", "acme", "--memory", "700MiB") // That holds two actors, and not the warm one as a third.
	build := func(steps string) []string {
		const start = `id=$(cat /proc/sys/kernel/random/uuid); : >/ready; until test -e /ask; do sleep 0.05; done; echo $id >/draft; cat /draft >/id; sleep infinity`
		dir := writeFiles(t, t.TempDir(), map[string]string{"Dockerfile": from + steps})
		return []string{"-t", "t", "--memory", "256MiB", "--warm", "--start", start, "--ready", "test -e /ready", dir}
	}
	warmActors := func() []string {
		return regexp.MustCompile(`stet-warm\.\w+`).FindAllString(admin.Run("ls"), -1)
	}
	idOf := func(name string, flags ...string) string {
		c.Run(append([]string{"run", "--name", name, "--template", "t"}, flags...)...)
		return c.Run("exec", name, "--", "sh", "-c", ": >/ask; until test -s /id; do sleep 0.05; done; cat /id")
	}
	fails(t, c, "no CMD", append([]string{"template", "build"}, build("CMD sleep infinity")...)...)
	buildTemplate(t, c, build("")...)
	first := warmActors()
	buildTemplate(t, c, build("")...)
	if again := warmActors(); len(first) != 1 || !slices.Equal(again, first) {
		t.Fatalf("the warm actors are %q, and after the same build %q", first, again)
	}
	expectOutput(t, c, "[]", "ls", "-o", "json")
	fails(t, c, "kept for warm templates", "resume", first[0])
	shared := idOf("a")
	if idOf("b") != shared {
		t.Error("two actors have not begun with the same process")
	}
	c.Run("rm", "b")
	if idOf("b", "--", "sleep", "infinity") == shared {
		t.Error("an actor with a command has not started afresh")
	}
	c.Run("rm", "b")

	buildTemplate(t, c, build("ENV A=1")...)
	if next := warmActors(); len(next) != 1 || next[0] == first[0] || idOf("b") == shared {
		t.Errorf("after another build the warm actors are %q, or the old process is used", next)
	}
	c.Run("template", "rm", "t")
	c.Run("suspend", "a")
	c.Run("resume", "a")
	if left := warmActors(); len(left) > 0 || c.Run("exec", "a", "--", "cat", "/id") != shared {
		t.Errorf("the removal has left %q, or harmed an actor", left)
	}
}
