package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A screen collects output. Goroutines may share it.
type screen struct {
	mu   sync.Mutex
	text strings.Builder
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

func (s *screen) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.String()
}

func (s *screen) await(c *localtest.Cluster, want string) {
	c.Eventually(func() error {
		if text := s.String(); !strings.Contains(text, want) {
			return fmt.Errorf("no %.40q in %q", want, text[max(0, len(text)-200):])
		}
		return nil
	})
}

// failOver kills an actor's host, and returns once the actor runs elsewhere and the host is back.
func failOver(c *localtest.Cluster, name string) {
	was := c.Inspect(name)
	c.Run("fault", "kill", was.Node)
	c.Await(name, func(now localtest.Actor) bool { return now.Epoch > was.Epoch && now.State == "running" })
	c.Run("fault", "start", was.Node)
}

func TestCommandsOutliveAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	api, ctx := c.Client(), t.Context()
	c.Run("run", "--name", "a", "--interval", "0", "--", "sh", "-c", "until [ -e say ]; do sleep 0.05; done; echo said; sleep infinity")
	var wg sync.WaitGroup
	defer wg.Wait()
	attach := func(e client.Exec) (*io.PipeWriter, *screen) {
		r, w := io.Pipe()
		t.Cleanup(func() { w.Close() })
		out := &screen{}
		e.Actor, e.Stdin, e.Stdout = "a", r, out
		wg.Go(func() {
			defer r.Close()
			if code, err := api.Exec(ctx, e); code != 5 || err != nil {
				t.Errorf("%s ended with %d, %v", e.Args, code, err)
			}
		})
		return w, out
	}
	typed, terminal := attach(client.Exec{Args: []string{"sh"}, Terminal: &v1.TerminalSize{Rows: 24, Cols: 80}})
	piped, copied := attach(client.Exec{Args: []string{"sh", "-c", "cat; exit 5"}, Interrupted: func(why string) { t.Error(why) }})
	var logs screen
	go api.Logs(ctx, "a", true, func(r *v1.Record) error { _, err := logs.Write(r.Data); return err }) //nolint:errcheck // It ends with the test.

	fmt.Fprintln(typed, "x=saved; echo is-$x")
	fmt.Fprint(piped, "one ")
	terminal.await(c, "is-saved")
	copied.await(c, "one ")
	c.Checkpoint("a")
	fmt.Fprintln(typed, "x=undone; touch say; echo is-$x")
	fmt.Fprint(piped, "two ")
	terminal.await(c, "is-undone")
	copied.await(c, "two ")
	logs.await(c, "said\n")
	failOver(c, "a")

	fmt.Fprintln(typed, "touch say; echo still-$x; exit 5")
	fmt.Fprint(piped, "three")
	piped.Close()
	wg.Wait()
	if got := copied.String(); got != "one two three" || !strings.Contains(terminal.String(), "still-saved") {
		t.Errorf("cat gave %q, and the shell %q", got, terminal.String())
	}
	logs.await(c, "said\nrolled back: ")
	logs.await(c, "epoch 2\nsaid\n")
	c.Run("move", "a")
	logs.await(c, "epoch 3\n")
	if got := logs.String(); strings.Count(got, "rolled back") != 1 || strings.Count(got, "said") != 2 {
		t.Errorf("a move changed the logs:\n%s", got)
	}
	c.Run("rollback", "a", "1")
	logs.await(c, "epoch 3\nrolled back: ")
}

func TestBackgroundCommandsOutliveSuspensions(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	api, ctx := c.Client(), t.Context()
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "-d", "--session", "sleeper", "a", "--", "sh", "-c", "sleep 1001 & sleep 1001")
	c.Run("exec", "-d", "--session", "brief", "-u", "nobody", "a", "--", "sh", "-c", "id -un > /dev/stdout; exit 4")
	_, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "echo", Args: []string{"cat"}, Stdin: true})
	must(t, err)

	var sent, got []byte
	var cursor string
	for range 20 {
		reply := []byte(strings.Repeat(rand.Text(), 320))
		_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "echo", Stdin: reply, Offset: new(uint64(len(sent)))})
		must(t, err)
		sent = append(sent, reply...)
		attached, drop := context.WithCancel(ctx)
		_, _ = api.AttachCommand(attached, "a", "echo", cursor, func(e *v1.CommandEvent) error { // The suspension or the drop ends it.
			if e.Cursor == "" {
				return nil
			}
			got, cursor = append(got, e.GetStdout()...), e.Cursor
			return io.EOF
		})
		c.Run("suspend", "a")
		drop()
		c.Run("resume", "a")
	}
	_, err = api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: "echo", CloseStdin: true})
	must(t, err)
	_, err = api.AttachCommand(ctx, "a", "echo", cursor, func(e *v1.CommandEvent) error { got = append(got, e.GetStdout()...); return nil })
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, %v", len(got), len(sent), err)
	}

	if list := c.Run("command", "ls", "a"); strings.Count(list, "running") != 1 || !strings.Contains(list, "sleep 1001 &") || !strings.Contains(list, "exited 4") {
		t.Errorf("the list is:\n%s", list)
	}
	if out, err := c.Try("command", "logs", "a", "brief"); out != "nobody\n" || !strings.Contains(fmt.Sprint(err), "exit status 4") {
		t.Errorf("got %q, %v", out, err)
	}
	c.Run("command", "kill", "a", "sleeper")
	if code := c.Run("command", "wait", "a", "sleeper"); code != "137\n" {
		t.Errorf("the exit code is %q", code)
	}
	c.Run("exec", "a", "--", "sh", "-c", "while grep -qs 'sleep.100[1]' /proc/*/cmdline; do sleep 0.01; done")
	c.Run("command", "rm", "a", "sleeper")
	fails(t, c, "no session sleeper", "command", "wait", "a", "sleeper")
}

func TestLargeOutputArrivesWholeThroughMoves(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--interval", "100ms", "--", "sleep", "infinity")
	const lines = 8_000_000
	want, got := sha256.New(), sha256.New()
	for i := range lines {
		fmt.Fprintln(want, i+1)
	}
	r, w := io.Pipe()
	go func() {
		_, err := c.Client().Exec(t.Context(), client.Exec{Actor: "a", Args: []string{"seq", fmt.Sprint(lines)}, Stdout: w, Interrupted: func(why string) { t.Error(why) }})
		w.CloseWithError(err)
	}()
	for _, err := io.CopyN(got, r, 20<<20); !errors.Is(err, io.EOF); _, err = io.CopyN(got, r, 20<<20) {
		must(t, err)
		c.Run("move", "a")
	}
	if !bytes.Equal(got.Sum(nil), want.Sum(nil)) {
		t.Error("the output differs")
	}
}

func TestAKilledWorkerLosesNoOutput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	// Each line is a write of its own, so that the worker is nearly always copying.
	const count = `i=0; until [ -e stop ] || [ $i = 400000 ]; do echo $((i += 1)); done`
	c.Run("run", "--name", "a", "--", "sh", "-c", count+"; exec sleep infinity")
	c.Run("exec", "-d", "--session", "count", "a", "--", "sh", "-c", count)
	for range 8 {
		c.Run("fault", "restart", "worker-1")
		c.Run("command", "ls", "a")
	}
	c.Run("exec", "a", "--", "touch", "stop")
	for _, args := range [][]string{{"command", "logs", "a", "count"}, {"logs", "a"}} {
		countsFromOne(t, c.Run(args...))
	}
	if epoch := c.Inspect("a").Epoch; epoch != 1 {
		t.Errorf("it is in epoch %d", epoch)
	}
}
