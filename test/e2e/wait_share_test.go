package e2e

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestWaitsHoldOnlyTheirActorsShareOfOutput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "-d", "--session", "job", "a", "--", "sh", "-c", "head -c 1500000 /dev/zero; echo last; head -c 1M /dev/zero >&2; until [ -e end ]; do sleep 0.1; done")
	api := c.Client()
	ctx, leave := context.WithTimeout(t.Context(), localtest.Patience)
	defer leave()
	const waits = 60 // They would hold 120 MiB.
	ended := make(chan error, waits)
	for range waits {
		go func() {
			_, err := api.WaitCommand(ctx, "a", "job")
			ended <- err
		}()
	}
	if err := <-ended; connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("the first wait ended with %v", err)
	}
	c.Run("exec", "a", "--", "touch", "end")
	for range waits - 1 {
		if err := <-ended; err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Error(err)
		}
	}
	for range waits { // Each gives its share back.
		if end, err := api.WaitCommand(t.Context(), "a", "job"); len(end.GetStdout()) != 1<<20 || !bytes.HasSuffix(end.Stdout, []byte("last\n")) || !end.Truncated {
			t.Fatalf("got %d bytes and %v", len(end.GetStdout()), err)
		}
	}
}

func TestBlockedWritesHoldOnlyTheirActorsShareOfInput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	api := c.Client()
	ctx, leave := context.WithTimeout(t.Context(), localtest.Patience)
	defer leave()
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"sh", "-c", "until [ -e go ]; do sleep 0.1; done; wc -c"}, Stdin: true})
	must(t, err)
	const writes = 150
	ended, data := make(chan error, writes), make([]byte, 1<<20)
	for range writes {
		go func() {
			_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", Stdin: data})
			ended <- err
		}()
	}
	if err := <-ended; connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("the first write ended with %v", err)
	}
	c.Run("exec", "a", "--", "touch", "go")
	taken := 0
	for range writes - 1 {
		if err := <-ended; err == nil {
			taken += len(data)
		} else if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Error(err)
		}
	}
	_, err = api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "job", Stdin: data, CloseStdin: true})
	must(t, err)
	if end, err := api.WaitCommand(ctx, "a", "job"); string(end.GetStdout()) != fmt.Sprintln(taken+len(data)) {
		t.Errorf("the command counted %q, want %d: %v", end.GetStdout(), taken+len(data), err)
	}
}
