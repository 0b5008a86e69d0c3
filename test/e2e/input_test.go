package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// Each write has filled its command's pipe, and waits, when its worker is replaced.
func TestInputUnderWayArrivesOnceThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	old := c.With(*oldBinary)
	old.Up("--workers", "2")
	for _, node := range []string{"controller-1", "controller-2", "controller-3", "worker-2"} {
		c.Run("fault", "kill", node)
		c.Run("fault", "start", node)
		c.AwaitReady()
	}
	api, ctx, data := c.Client(), t.Context(), seeded(3, 300_000)
	args := []string{"sh", "-c", "until [ -e go ]; do sleep 0.05; done; exec cat"}
	var calls errgroup.Group
	write := func(req *v1.WriteCommandRequest) {
		_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: req.Name, Id: req.Id, Args: args, Stdin: true})
		must(t, err)
		req.Stdin, req.CloseStdin = data, true
		calls.Go(func() error {
			_, err := api.WriteCommand(ctx, req)
			if err == nil {
				end, failed := api.WaitCommand(ctx, req.Name, req.Id)
				err = cmp.Or(failed, gives(bytes.NewReader(end.GetStdout()), data))
			}
			if err != nil {
				t.Errorf("%s of %s: %v", req.Id, req.Name, err)
			}
			return nil
		})
	}
	actors := []string{"moved", "kept"}
	for _, name := range actors {
		c.Run("run", "--name", name, "--node", "worker-1", "--", "sleep", "infinity")
		write(&v1.WriteCommandRequest{Name: name, Id: "by-place", Offset: new(uint64(0))})
		write(&v1.WriteCommandRequest{Name: name, Id: "by-request", Offset: new(uint64(0)), RequestId: "r"})
		calls.Go(func() error {
			return gives(output(ctx, api, client.Exec{Actor: name, Args: args, Stdin: bytes.NewReader(data)}), data)
		})
	}
	write(&v1.WriteCommandRequest{Name: "moved", Id: "at-the-end"})
	for name, want := range map[string]int{"moved": 4, "kept": 3} {
		c.Eventually(func() error {
			commands, err := api.Commands(ctx, name)
			begun := 0
			for _, command := range commands {
				begun += int(min(command.StdinOffset, 1))
			}
			if begun != want {
				return fmt.Errorf("%s has %v: %w", name, commands, err)
			}
			return nil
		})
	}
	c.Run("move", "moved", "--to", "worker-2")
	swapWorker(t, c, "worker-1")
	for _, name := range actors {
		c.Run("exec", name, "--", "touch", "go")
	}
	must(t, calls.Wait())
}

// post makes one attempt at a call of the CommandService, as curl would, and returns the answer. Headers are names and values.
func post(t *testing.T, tenant *localtest.Cluster, method, message string, headers ...string) (string, error) {
	body, err := request(t.Context(), tenant, http.MethodPost, "/stet.v1.CommandService/"+method, strings.NewReader(message), append(headers, "Content-Type", "application/json")...)
	if err != nil {
		return "", err
	}
	defer body.Close()
	answer, err := io.ReadAll(body)
	return string(answer), err
}

func TestAWriteThatTheCommandHasForgottenIsNotDoubled(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	api, ctx := tenant.Client(), t.Context()
	_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"tr", "-d", "."}, Stdin: true})
	must(t, err)
	writes := []string{`{"name": "a", "id": "job", "requestId": "r", "stdin": "eA=="}`, `{"name": "a", "id": "job", "requestId": "s", "stdin": "eQ==", "offset": 0}`}
	for _, write := range writes {
		_, err = post(t, tenant, "WriteCommand", write)
		must(t, err)
	}
	var others errgroup.Group
	others.SetLimit(8)
	for range 1100 {
		others.Go(func() error {
			_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", Stdin: []byte(".")})
			return err
		})
	}
	must(t, others.Wait())
	for _, write := range writes {
		if _, err := post(t, tenant, "WriteCommand", write); !strings.Contains(fmt.Sprint(err), "aborted") {
			t.Errorf("the repetition of %s gave %v", write, err)
		}
	}
	// A suspended actor does not take them for new calls either.
	tenant.Run("suspend", "a")
	for _, write := range writes {
		if _, err := post(t, tenant, "WriteCommand", write); !strings.Contains(fmt.Sprint(err), "aborted") {
			t.Errorf("in a suspension, the repetition of %s gave %v", write, err)
		}
	}
	tenant.Run("resume", "a")
	// These cannot be repetitions.
	_, err = post(t, tenant, "WriteCommand", `{"name": "a", "id": "job", "stdin": "MQ=="}`)
	must(t, err)
	_, err = post(t, tenant, "WriteCommand", `{"name": "a", "id": "job", "requestId": "t", "stdin": "Mg==", "offset": 1102}`)
	must(t, err)
	_, err = api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", RequestId: "u", Stdin: []byte("3"), Offset: new(uint64(0)), CloseStdin: true})
	must(t, err)
	if end, err := api.WaitCommand(ctx, "a", "job"); string(end.GetStdout()) != "xy123" {
		t.Errorf("the command got %q, %v", end.GetStdout(), err)
	}
}

func TestAnIDThatIsPassedToTwoCallsDoublesNoWrite(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	api, ctx := c.Client(), t.Context()
	_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"tr", "-d", "."}, Stdin: true})
	must(t, err)
	write := &v1.WriteCommandRequest{Name: "a", Id: "job", RequestId: "r", Stdin: []byte("x")}
	_, err = api.WriteCommand(ctx, write)
	must(t, err)
	var others errgroup.Group
	others.SetLimit(8)
	for range 1100 {
		others.Go(func() error {
			_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", Stdin: []byte(".")})
			return err
		})
	}
	must(t, others.Wait())
	for _, w := range []*v1.WriteCommandRequest{write, {Name: "a", Id: "job", RequestId: "s", Stdin: []byte("y"), CloseStdin: true}} {
		_, err = api.WriteCommand(ctx, w)
		must(t, err)
	}
	if end, err := api.WaitCommand(ctx, "a", "job"); string(end.GetStdout()) != "xy" {
		t.Errorf("the command got %q, %v", end.GetStdout(), err)
	}
}

func TestAWriteWithoutAnOffsetOutlastsItsWorker(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.With(*oldBinary).Up("--workers", "1")
	for _, node := range []string{"controller-1", "controller-2", "controller-3"} {
		if *oldBinary != "" {
			c.Run("fault", "kill", node)
			c.Run("fault", "start", node)
			c.AwaitReady()
		}
	}
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	api, ctx, data := c.Client(), t.Context(), seeded(4, 900_000)
	_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"sh", "-c", "until [ -e go ]; do sleep 0.05; done; exec cat"}, Stdin: true})
	must(t, err)
	var write errgroup.Group
	write.Go(func() error {
		_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", Stdin: data, CloseStdin: true})
		return err
	})
	c.Eventually(func() error {
		if commands, err := api.Commands(ctx, "a"); err != nil || commands[0].StdinOffset < 1<<16 {
			return fmt.Errorf("the pipe is not full: %v, %w", commands, err)
		}
		return nil
	})
	c.Run("fault", "restart", "worker-1")
	c.Run("exec", "a", "--", "touch", "go")
	must(t, write.Wait())
	end, err := api.WaitCommand(ctx, "a", "job")
	must(t, cmp.Or(err, gives(bytes.NewReader(end.GetStdout()), data)))
}
