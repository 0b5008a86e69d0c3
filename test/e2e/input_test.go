package e2e

import (
	"bytes"
	"cmp"
	"fmt"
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
