package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A laggard is a reader whose first write returns only once it is told to go on.
type laggard struct {
	once        sync.Once
	stuck, goOn chan struct{}
	fail        error
}

func newLaggard() *laggard { return &laggard{stuck: make(chan struct{}), goOn: make(chan struct{})} }

func (l *laggard) Write(p []byte) (int, error) {
	l.once.Do(func() { close(l.stuck); <-l.goOn })
	return len(p), l.fail
}

// behind makes a call, and returns once that is stuck in l. Finish lets it go on, and gives its outcome.
func (l *laggard) behind(t *testing.T, call func(context.Context) (int, error)) (finish func() (int, error)) {
	var code int
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
		defer cancel()
		var err error
		code, err = call(ctx)
		ended <- err
	}()
	select {
	case <-l.stuck:
	case err := <-ended:
		t.Fatalf("it ended early: %v", err)
	}
	return func() (int, error) { close(l.goOn); err := <-ended; return code, err }
}

func awaitEnd(t *testing.T, c *localtest.Cluster, session string) {
	_, err := c.Client().WaitCommand(t.Context(), "a", session)
	must(t, err)
}

func TestASessionIsFreedThoughItsActorLeavesBeforeTheExitCodeIsRead(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	api, args := c.Client(), []string{"sh", "-c", "echo >>runs; wc -l <runs"}
	runs := 0
	for name, leave := range map[string]func(){
		"a move":       func() { c.Run("move", "a") },
		"two moves":    func() { c.Run("move", "a"); c.Run("move", "a") },
		"a suspension": func() { c.Run("suspend", "a"); c.Run("resume", "a") },
	} {
		reader := newLaggard()
		finish := reader.behind(t, func(ctx context.Context) (int, error) {
			return api.Exec(ctx, client.Exec{Actor: "a", Session: "s", Args: args, Stdout: reader})
		})
		awaitEnd(t, c, "s")
		leave()
		epoch := c.Inspect("a").Epoch
		if code, err := finish(); code != 0 || err != nil {
			t.Fatalf("after %s: code %d, %v", name, code, err)
		}
		runs += 2
		if out := c.Run(append([]string{"exec", "--session", "s", "a", "--"}, args...)...); out != fmt.Sprintln(runs) {
			t.Fatalf("after %s the next command of the session printed %q", name, out)
		}
		if a := c.Inspect("a"); a.Epoch != epoch {
			t.Fatalf("after %s the actor went from epoch %d to %d", name, epoch, a.Epoch)
		}
	}

	// The same for RunCommand, whose actor is still suspended when it has the exit code.
	reader := newLaggard()
	request := &v1.StartCommandRequest{Name: "a", Id: "s", Args: args}
	finish := reader.behind(t, func(ctx context.Context) (int, error) {
		r, err := api.RunCommand(ctx, request, func(e *v1.CommandEvent) {
			if _, last := e.Kind.(*v1.CommandEvent_ExitCode); last {
				_, _ = reader.Write(nil)
			}
		})
		return r.ExitCode, err
	})
	c.Run("suspend", "a")
	var resuming sync.WaitGroup
	resuming.Go(func() { _, _ = c.Try("resume", "a") }) // If it fails, so does the call.
	_, err := finish()
	resuming.Wait()
	must(t, err)
	if r, err := api.RunCommand(t.Context(), request, nil); string(r.Stdout) != fmt.Sprintln(runs+2) {
		t.Fatalf("the next command gave %q, %v", r.Stdout, err)
	}
}

func TestASignalReachesACommandThatHasJustMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	reader, signals := newLaggard(), make(chan syscall.Signal)
	finish := reader.behind(t, func(ctx context.Context) (int, error) {
		return c.Client().Exec(ctx, client.Exec{Actor: "a", Args: []string{"sh", "-c", "echo begun; exec sleep infinity"}, Stdout: reader, Signals: signals})
	})
	c.Run("move", "a")
	signals <- syscall.SIGTERM
	if code, err := finish(); code != 128+int(syscall.SIGTERM) {
		t.Fatalf("code %d, %v", code, err)
	}
}

func TestASessionGoesOnWithOutputThatWasSentAndNeverArrived(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	for _, move := range []bool{false, true} {
		reader := newLaggard()
		reader.fail = errors.New("the terminal has gone")
		finish := reader.behind(t, func(ctx context.Context) (int, error) {
			return c.Client().Exec(ctx, client.Exec{Actor: "a", Session: "s", Args: []string{"seq", "3"}, Stdout: reader})
		})
		awaitEnd(t, c, "s")
		if _, err := finish(); !errors.Is(err, reader.fail) {
			t.Fatal(err)
		}
		if move {
			c.Run("move", "a")
		}
		if out := strings.Fields(c.Run("exec", "--session", "s", "a")); strings.Join(out, " ") != "1 2 3" {
			t.Errorf("the next reader got %q", out)
		}
	}
}
