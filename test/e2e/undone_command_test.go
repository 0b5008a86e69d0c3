package e2e

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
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
