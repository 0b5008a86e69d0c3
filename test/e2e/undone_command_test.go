package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestACommandThatARollbackHasUndoneIsNotRunAgainNorMistakenForAnother(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	api, ctx := c.Client(), t.Context()
	// Each step says nothing but that it is attached, and exits with 0 once the file "end" is there.
	step := []string{"sh", "-c", "echo >>runs; until [ -e end ]; do sleep 0.05; done"}
	attached := make(chan struct{}, 10)
	watch := func(e *v1.CommandEvent) {
		if e.GetAttached() != nil {
			attached <- struct{}{}
		}
	}
	outcomes := map[string]chan error{}
	begin := func(name string, call func() error) {
		outcome := make(chan error, 1)
		outcomes[name] = outcome
		go func() { outcome <- call() }()
	}
	run := func(name, id string) {
		begin(name, func() error {
			_, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: id, Args: step}, watch)
			return err
		})
		<-attached
	}
	for _, id := range []string{"exec", "run", "attach"} {
		c.Run(append([]string{"exec", "-d", "--session", id, "a", "--"}, step...)...)
	}
	run("older than the checkpoint", "")
	c.Run("exec", "a", "--", "sh", "-c", "until [ $(wc -l <runs) = 4 ]; do sleep 0.05; done")
	c.Run("checkpoint", "a", "--label", "before")
	for _, id := range []string{"exec", "run", "attach"} {
		c.Run("command", "rm", "a", id)
	}

	run("run", "")
	run("run under a name that was used", "run")
	var out screen
	begin("exec", func() error {
		_, err := api.Exec(ctx, client.Exec{Actor: "a", Session: "exec", Args: []string{"sh", "-c", "echo begun; exec sleep infinity"}, Stdout: &out, Interrupted: func(string) {}})
		return err
	})
	out.await(c, "begun")
	later, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "attach", Args: step})
	must(t, err)
	begin("attach", func() error {
		_, err := api.AttachCommand(ctx, "a", "attach", "", func(e *v1.CommandEvent) error { watch(e); return nil })
		return err
	})
	<-attached

	c.Run("rollback", "a", "before")
	if _, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "attach", CloseStdin: true, Started: later.Started}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a write to a command that is undone gave %v", err)
	}
	c.Run("exec", "a", "--", "touch", "end")
	for name, outcome := range outcomes {
		if err := <-outcome; name == "older than the checkpoint" {
			must(t, err)
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("%s gave %v, want not_found", name, err)
		}
	}
	if runs := c.Run("exec", "a", "--", "sh", "-c", "wc -l <runs"); runs != "4\n" {
		t.Errorf("the step has run %q times, and 4 times by the checkpoint", runs)
	}
}

func TestAReaderKeepsNothingOfABranchThatARollForwardHasLeft(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	api, ctx := c.Client(), t.Context()
	var heard screen
	attached, ended := make(chan struct{}), make(chan string, 1)
	go func() {
		once := sync.OnceFunc(func() { close(attached) })
		defer once()
		result, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "cat", Args: []string{"cat"}, Stdin: true}, func(e *v1.CommandEvent) {
			once()
			_, _ = heard.Write(e.GetStdout())
		})
		ended <- fmt.Sprintf("%s%v", result.Stdout, err)
	}()
	<-attached
	say := func(text string) {
		_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "cat", Stdin: []byte(text), CloseStdin: text == ""})
		must(t, err)
		heard.await(c, text)
	}
	for _, label := range []string{"first", "second"} {
		say(label + " ")
		c.Run("checkpoint", "a", "--label", label)
	}
	c.Run("rollback", "a", "first")
	say("another branch")
	c.Run("rollback", "a", "second")
	say("")
	if got, want := <-ended, "first second <nil>"; got != want {
		t.Errorf("the result is %q, want %q", got, want)
	}
}

func TestAFailoverStartsACommandAgainOnlyOnAllThatHadReturnedBefore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	api, ctx := c.Client(), t.Context()
	step := []string{"sh", "-c", "v=$(cat version); touch begun; until [ $(cat /run/stet/epoch) -gt 1 ]; do sleep 0.05; done; echo $v"}
	renew := func(name string) { c.Run("exec", name, "--", "sh", "-c", "echo new >version") }
	serve := func(name string) {
		_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: name, Args: []string{"sleep", "infinity"}})
		must(t, err)
	}
	exec := func(name string, durable bool) (string, error) {
		var out screen
		_, err := api.Exec(ctx, client.Exec{Actor: name, Args: step, Stdout: &out, Durable: durable})
		return out.String(), err
	}
	run := func(name string, durable bool) (string, error) {
		result, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: name, Args: step, Durable: durable}, nil)
		return string(result.Stdout), err
	}
	const refused = ""
	stories := map[string]struct {
		before  func(name string)
		call    func(name string, durable bool) (string, error)
		durable bool
		want    string
	}{
		"exec":       {renew, exec, false, refused},
		"run":        {renew, run, false, refused},
		"background": {serve, exec, false, refused},
		"saved":      {func(name string) { renew(name); c.Checkpoint(name) }, run, false, "new\n"},
		"read":       {func(name string) { _, err := api.Files(name).Stat(ctx, "version"); must(t, err) }, exec, false, "old\n"},
		"durable":    {renew, exec, true, "old\n"},
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for name, story := range stories {
		c.Run("run", "--name", name, "--node=worker-1", "--interval=0", "--", "sleep", "infinity")
		c.Run("exec", name, "--", "sh", "-c", "echo old >version")
		c.Checkpoint(name)
		story.before(name)
		wg.Go(func() {
			got, err := story.call(name, story.durable)
			if explained := strings.Contains(fmt.Sprint(err), "earlier commands"); got != story.want || (story.want == refused) != explained || !explained && err != nil {
				t.Errorf("%s gave %q, %v", name, got, err)
			}
		})
		c.Eventually(func() error { _, err := api.Files(name).Stat(ctx, "begun"); return err })
	}
	c.Run("fault", "kill", "worker-1")
}

// The test stands for a caller that has joined the job by its arguments, and attaches again only once that is gone.
func TestARemovedCommandDoesNotRunAgainAfterAMoveOrAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	api := stetv1connect.NewStetServiceClient(controllersOf(t, c), rpc.ControllersURL)
	attach := func(start *v1.ExecStart) (*v1.ExecResponse, error) {
		ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
		stream := api.Exec(ctx)
		defer func() { cancel(); _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		start.Name, start.Session, start.RequestId = "a", "job", rand.Text()
		must(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: start}}))
		rpc.EndWith(ctx, stream)
		return stream.Receive()
	}
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	job := []string{"sleep", "infinity"}
	for _, how := range []string{"move", "failover"} {
		c.Run(append([]string{"exec", "-d", "--session=job", "a", "--"}, job...)...)
		joined, err := attach(&v1.ExecStart{Args: job})
		must(t, err)
		if how == "move" {
			c.Run("move", "a")
		} else {
			failOver(c, "a")
		}
		c.Run("command", "rm", "a", "job")
		for _, durable := range []bool{false, true} {
			if _, err := attach(&v1.ExecStart{Again: job, Started: joined.Started, Cursor: joined.Cursor, Durable: durable}); connect.CodeOf(err) != connect.CodeNotFound {
				t.Fatalf("after a %s, with durable %t: %v", how, durable, err)
			}
		}
	}
}
