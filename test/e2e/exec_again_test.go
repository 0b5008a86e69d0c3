package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A controller that dies can take a stream's first message with it, and all that follows. The caller then has no cursor.
func TestAnExecThatIsRepeatedWithoutACursorGetsTheSameOutput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	controllers := controllersOf(t, c)
	// attempt reads until it has so many bytes or the exit code, and confirms nothing.
	attempt := func(start *v1.ExecStart, enough int) (out string) {
		ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
		defer cancel()
		stream := stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL).Exec(ctx)
		defer func() { cancel(); _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		must(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: start}}))
		rpc.EndWith(ctx, stream)
		for ended := false; !ended && len(out) < enough; {
			res, err := stream.Receive()
			must(t, err)
			_, ended = res.Kind.(*v1.ExecResponse_ExitCode)
			out += string(res.GetStdout())
		}
		return out
	}
	const all = 100
	attempt(&v1.ExecStart{Name: "a", Session: "taken", RequestId: "earlier", Args: []string{"sh", "-c", "printf had; until [ -e go ]; do sleep 0.05; done; printf whole"}}, len("had"))
	starts := []*v1.ExecStart{
		{Name: "a", Session: "ephemeral", Args: []string{"printf", "whole"}, Ephemeral: true},
		{Name: "a", Session: "named", RequestId: "starts", Args: []string{"printf", "whole"}},
		{Name: "a", Session: "taken", RequestId: "attaches"},
	}
	c.Run("move", "a") // That ends the earlier stream at its worker.
	c.Run("exec", "a", "--", "touch", "go")
	for _, when := range []string{"at first", "again", "after a move"} {
		if when == "after a move" {
			c.Run("move", "a")
		}
		for _, start := range starts {
			if out := attempt(start, all); out != "whole" {
				t.Errorf("%s, session %s gave %q", when, start.Session, out)
			}
		}
	}
}

func TestAnExecWhoseOutputIsTakenBackFailsUnlessItsCallerIsWarned(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	api, ended, warnings := c.Client(), make(chan error), make(chan string, 10)
	var outputs [2]screen
	for i, interrupted := range []func(string){nil, func(why string) { warnings <- why }} {
		args := []string{"sh", "-c", "echo begun; until [ -e go ]; do sleep 0.05; done; cat /run/stet/epoch; until [ -e end ]; do sleep 0.05; done"}
		go func() {
			_, err := api.Exec(t.Context(), client.Exec{Actor: "a", Args: args, Stdout: &outputs[i], Interrupted: interrupted})
			if (interrupted == nil) != strings.Contains(fmt.Sprint(err), "went back") || interrupted != nil && (err != nil || len(warnings) == 0) {
				ended <- fmt.Errorf("caller %d got %q beside %d warnings: %w", i, outputs[i].String(), len(warnings), err)
			} else {
				ended <- nil
			}
		}()
		outputs[i].await(c, "begun")
	}
	before := c.Checkpoint("a")
	c.Run("exec", "a", "--", "touch", "go")
	outputs[0].await(c, "1")
	outputs[1].await(c, "1")
	c.Run("rollback", "a", fmt.Sprint(before))
	c.Run("exec", "a", "--", "touch", "go", "end")
	must(t, errors.Join(<-ended, <-ended))
}

func TestTheExecVerbFailsIfItsOutputIsTakenBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	var output, complaint screen
	cmd := c.Command(t.Context(), "exec", "a", "--", "sh", "-c", "echo begun; until [ -e go ]; do sleep 0.05; done; cat /run/stet/epoch; until [ -e end ]; do sleep 0.05; done")
	cmd.Stdout, cmd.Stderr = &output, &complaint
	must(t, cmd.Start())
	output.await(c, "begun")
	before := c.Checkpoint("a")
	c.Run("exec", "a", "--", "touch", "go")
	output.await(c, "1")
	c.Run("rollback", "a", fmt.Sprint(before))
	c.Run("exec", "a", "--", "touch", "go", "end")
	if cmd.Wait() == nil {
		t.Fatal("it has succeeded")
	}
	complaint.await(c, "ended with code 0")
}

// controllersOf returns an admin's connection, for calls that no client repeats or follows.
func controllersOf(t *testing.T, c *localtest.Cluster) *rpc.Controllers {
	file, err := config.Load(filepath.Join(c.Dir, config.AdminFile))
	must(t, err)
	settings, err := file.Client()
	must(t, err)
	identity, err := pki.Parse(settings.Identity)
	must(t, err)
	controllers, err := rpc.NewControllers(identity, settings.Controllers)
	must(t, err)
	t.Cleanup(func() { controllers.Close() })
	return controllers
}
