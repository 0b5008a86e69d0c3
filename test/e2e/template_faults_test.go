package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// fromTools returns the first line of a Dockerfile.
func fromTools(t *testing.T, c *localtest.Cluster) string {
	return "FROM " + strings.TrimSpace(c.Run("image", "add", toolsInARegistry(t))) + "\n"
}

func mustBuild(t *testing.T, c *localtest.Cluster, req *v1.BuildRequest) *v1.Template {
	t.Helper()
	built, err := c.Client().BuildTemplate(t.Context(), req, nil, nil)
	must(t, err)
	return built
}

// awaitBuild returns a build once it has ended. Meanwhile it makes /go in each actor that the build has.
func awaitBuild(t *testing.T, c *localtest.Cluster, id string) (b *v1.Build) {
	c.Eventually(func() (err error) {
		if b, err = c.Client().Build(t.Context(), id, 0); err == nil && b.State == "building" {
			_, _ = c.Try("exec", "build-"+id, "--", "sh", "-c", ": >/go") // The actor comes and goes.
			return errors.New("it is still building")
		}
		return err
	})
	return b
}

// repeatScript returns once a script has succeeded in an actor.
func repeatScript(c *localtest.Cluster, actor, script string) {
	c.Eventually(func() error { _, err := c.Try("exec", actor, "--", "sh", "-ec", script); return err })
}

func killLeadingController(c *localtest.Cluster) {
	var nodes []struct{ Name, Detail string }
	c.JSON(&nodes, "node", "ls")
	c.Run("fault", "kill", nodes[slices.IndexFunc(nodes, func(n struct{ Name, Detail string }) bool { return n.Detail == "leader" })].Name)
}

func TestAWarmBuildOutlivesAFailoverInItsStart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	_, err := c.Client().StartBuild(t.Context(), &v1.BuildRequest{
		RequestId: "b", Template: "t", Dockerfile: []byte(fromTools(t, c)), Warm: true, Start: ": >/started; sleep infinity", Ready: "test -e /go",
	})
	must(t, err)
	repeatScript(c, "build-b", "test -e /started")
	c.Checkpoint("build-b")
	failOver(c, "build-b")
	if b := awaitBuild(t, c, "b"); b.Template.GetWarm() == "" || strings.Contains(fmt.Sprint(b.Log), "another controller") {
		t.Errorf("the build is %v", b)
	}
}

func TestABuildRepeatsAStepThatItsActorHasLost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	const steps = "RUN echo 1 >>/ran; echo first; until test -e /go; do sleep 0.05; done\nRUN echo 2 >>/ran; echo second; until test -e /go-on; do sleep 0.05; done"
	seconds := 0
	_, err := c.Client().BuildTemplate(t.Context(), &v1.BuildRequest{RequestId: "b", Template: "t", Dockerfile: []byte(fromTools(t, c) + steps)}, nil, func(line string) {
		switch {
		case line == "first" && seconds == 0:
			c.Run("checkpoint", "build-b", "--label", "early")
			_, _ = c.Try("exec", "build-b", "--", "sh", "-c", ": >/go") // The step's end can kill this command.
		case line == "second" && seconds == 0:
			seconds++
			_, _ = c.Try("rollback", "build-b", "early") // The build can remove its actor before that has answered.
		case line == "second":
			_, _ = c.Try("exec", "build-b", "--", "sh", "-c", ": >/go-on") // Likewise.
		}
	})
	must(t, err)
	c.Run("run", "--name", "a", "--template", "t", "--", "sleep", "infinity")
	expectOutput(t, c, "1\n2\n", "exec", "a", "--", "cat", "/ran")
}

func TestTheNextLeaderKeepsABuildsBaseAndALaterBuildsTag(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	from := fromTools(t, c)
	version := func(template, text string) *v1.Template {
		return mustBuild(t, c, &v1.BuildRequest{Template: template, Dockerfile: []byte(from + "RUN echo " + text + " >/version")})
	}
	version("parent", "old")
	for _, id := range []string{"kept", "overtaken"} {
		step := "RUN : >/" + id + "; until test -e /go; do sleep 0.05; done"
		_, err := c.Client().StartBuild(t.Context(), &v1.BuildRequest{RequestId: id, Template: id, Dockerfile: []byte("FROM parent\n" + step)})
		must(t, err)
		repeatScript(c, "build-"+id, "test -e /"+id)
	}
	version("parent", "new")
	later := version("overtaken", "new")
	killLeadingController(c)
	if b := awaitBuild(t, c, "overtaken"); !strings.Contains(b.Error, "a later build has made overtaken:latest") {
		t.Errorf("the overtaken build is %v", b)
	}
	if now, err := c.Client().Template(t.Context(), "overtaken"); err != nil || now.Build != later.Build {
		t.Errorf("its tag names %v, %v", now, err)
	}
	awaitBuild(t, c, "kept")
	c.Run("run", "--name", "a", "--template", "kept", "--", "sleep", "infinity")
	expectOutput(t, c, "old\n", "exec", "a", "--", "cat", "/version")
}

// Either outcome is right at each delay. The delays only close in on the moment at which the outcome is decided.
func TestACancelledBuildHasChangedNoTag(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1", "--as-s3")
	api, from := c.Client(), []byte(fromTools(t, c))
	mustBuild(t, c, &v1.BuildRequest{Template: "t", Dockerfile: from})
	delay := 100 * time.Millisecond
	for i := range 24 {
		id := fmt.Sprint("b", i)
		_, err := api.StartBuild(t.Context(), &v1.BuildRequest{RequestId: id, Template: id, Dockerfile: from})
		must(t, err)
		interrupted, interrupt := context.WithTimeout(t.Context(), delay)
		_, _ = api.BuildTemplate(interrupted, &v1.BuildRequest{RequestId: id}, nil, nil) // That joins the build, and cancels it.
		interrupt()
		b := awaitBuild(t, c, id)
		if _, err := api.Template(t.Context(), id); (b.State == "ready") != (connect.CodeOf(err) != connect.CodeNotFound) {
			t.Fatalf("the build is %v, and its template gives %v", b, err)
		} else if b.State == "ready" {
			delay -= delay / 4
		} else {
			delay += delay / 4
		}
	}
}

func TestATemplateIsTestedAgainAfterAFailoverInItsStart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	const ready = `test -z "$WAIT" || { : >/asked; test -e /go && : >/passed; }`
	mustBuild(t, c, &v1.BuildRequest{Template: "t", Dockerfile: []byte(fromTools(t, c)), Start: "sleep infinity", Ready: ready})
	ran := make(chan error, 1)
	go func() {
		_, err := c.Try("run", "--name", "a", "--template", "t", "--env", "WAIT=1", "--interval", "0")
		ran <- err
	}()
	repeatScript(c, "a", "test -e /asked")
	c.Checkpoint("a")
	was := c.Inspect("a")
	stores := func(action string) {
		for _, node := range []string{"store-1", "store-2", "store-3"} {
			c.Run("fault", action, node)
		}
	}
	stores("kill")
	// The test has ended, with success, once it is no longer asked.
	repeatScript(c, "a", ": >/go; test -e /passed; rm -f /asked; sleep 0.5; test ! -e /asked")
	c.Run("fault", "kill", was.Node)
	stores("start")
	c.Await("a", func(now localtest.Actor) bool { return now.Epoch > was.Epoch && now.State == "running" })
	repeatScript(c, "a", ": >/go; test -e /passed")
	must(t, <-ran)
}

func TestATemplatesCommandsRunWhereTheyAreMeantTo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	from := fromTools(t, c)
	mustBuild(t, c, &v1.BuildRequest{
		Template: "server", Dockerfile: []byte(from), Start: `test -z "$STUCK" || sleep infinity; echo started >>/starts; sleep infinity`, Ready: "test -s /starts",
	})
	t.Run("a base's start command does not run in a build", func(t *testing.T) {
		mustBuild(t, c.In(t), &v1.BuildRequest{Template: "child", Dockerfile: []byte("FROM server\nRUN test ! -e /starts")})
	})
	t.Run("a job that ends before its template is ready is kept", func(t *testing.T) {
		c := c.In(t)
		c.Run("run", "--name", "job", "--template", "server", "--env", "STUCK=1", "--", "sh", "-c", "echo 42")
		expectOutput(t, c, "42\n", "logs", "job")
	})
	t.Run("a job may end before a test of readiness alone", func(t *testing.T) {
		mustBuild(t, c.In(t), &v1.BuildRequest{Template: "brief", Dockerfile: []byte(from + "CMD exit 3"), Ready: "sleep 60"})
	})
	t.Run("a test of readiness alone sees the image's command", func(t *testing.T) {
		c := c.In(t)
		mustBuild(t, c, &v1.BuildRequest{Template: "own", Dockerfile: []byte(from + "CMD : >/up; sleep infinity")})
		mustBuild(t, c, &v1.BuildRequest{Template: "tested", Dockerfile: []byte("FROM own"), Ready: "test -e /up"})
		c.Run("run", "--name", "a", "--template", "tested")
		c.Run("exec", "a", "--", "cat", "/up")
	})
}

func TestTheRefusalToRemoveAnImageNamesNoOtherTenantsActor(t *testing.T) {
	t.Parallel()
	admin := localtest.Start(t, "--workers", "1")
	id := strings.TrimSpace(admin.Run("image", "add", toolsInARegistry(t)))
	admin.Run("run", "--name", "base", "--image", id, "--", "sleep", "infinity")
	admin.Run("suspend", "base")
	admin.Run("update", "base", "--shared")
	admin.Tenant("acme").Run("fork", "--template", "base", "private")
	ours := admin.Tenant("default")
	fails(t, ours, "base has the image", "image", "rm", id)
	admin.Run("rm", "base")
	fails(t, ours, "a copy of a shared actor has the image", "image", "rm", id)
	fails(t, admin, "acme/private has the image", "image", "rm", id)
}
