package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// runCounter starts a server that answers each request with the next number, and returns its URL.
func runCounter(c *localtest.Cluster, name string, flags ...string) string {
	c.Run(append(append([]string{"run", "--name", name, "--copy", "testdata/counter", "--port", "8000"}, flags...), "--", "python3", "server.py")...)
	return c.Inspect(name).URLs[8000]
}

func expect(t *testing.T, url string, want int) {
	t.Helper()
	if got, err := localtest.Fetch(t.Context(), url); err != nil || got != strconv.Itoa(want) {
		t.Fatalf("got %.80q, %v; want %d", got, err, want)
	}
}

func TestNoDurableReplyIsTakenBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "3")
	url := runCounter(c, "a", "--durable-replies", "--interval", "0")
	var seen sync.Map
	var answers atomic.Int64
	var clients sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stop()
	for range 6 {
		clients.Go(func() {
			for ctx.Err() == nil {
				if n, err := localtest.Fetch(ctx, url+"/add"); err == nil {
					if _, again := seen.LoadOrStore(n, true); again {
						t.Errorf("two clients were told %s", n)
					}
					answers.Add(1)
				}
			}
		})
	}
	more := func() {
		want := answers.Load() + 50
		c.Eventually(func() error {
			if n := answers.Load(); n < want {
				return fmt.Errorf("%d answers of %d", n, want)
			}
			return nil
		})
	}
	for range 2 {
		more()
		c.Run("move", "a")
		more()
		c.Run("fault", "kill", c.Inspect("a").Node)
	}
	more()
}

func TestADurableReplyWaitsForTheStoreAndArrivesWhole(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	url := runCounter(c, "a", "--durable-replies", "--interval", "0")
	var run [256]byte
	for i := range run {
		run[i] = byte(i)
	}
	if got, err := localtest.Fetch(t.Context(), url+"/bytes/200000"); err != nil || got != string(bytes.Repeat(run[:], 200000)) {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}

	c.Run("fault", "isolate", "worker-1", "--from", "store")
	answered := make(chan error, 1)
	go func() {
		_, err := localtest.Fetch(t.Context(), url+"/add")
		answered <- err
	}()
	c.Eventually(func() error {
		_, err := c.Try("exec", "a", "--", "test", "-s", "last")
		return err
	})
	select {
	case err := <-answered:
		t.Fatalf("the request ended with %v while nothing could be saved", err)
	case <-time.After(time.Second):
	}
	c.Run("fault", "heal", "worker-1")
	must(t, <-answered)
	expect(t, url+"/exit", 2)
}

// asker asks for checkpoints without end, and prints its count once each is committed.
const asker = `
n=0
while :; do
	n=$((n + 1))
	until reply=$(curl -sf -X POST --unix-socket /run/stet/socket http://stet/checkpoint); do sleep 0.05; done
	echo "$n $reply" > latest.new && mv latest.new latest
done`

func TestAnActorAsksForItsOwnCheckpoints(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sh", "-c", asker)
	type reply struct{ Generation, Epoch uint64 }
	latest := func(after reply) (r reply) {
		c.Eventually(func() error {
			out, err := c.Try("exec", "a", "--", "cat", "latest")
			_, text, _ := strings.Cut(out, " ")
			if err == nil && (json.Unmarshal([]byte(text), &r) != nil || r.Generation <= after.Generation+3 || r.Epoch < after.Epoch) {
				err = fmt.Errorf("it was last told %q", out)
			}
			return err
		})
		return r
	}
	told := latest(reply{})
	c.Run("move", "a")
	told = latest(reply{told.Generation, 2})
	c.Run("fault", "kill", "worker-2")
	latest(reply{told.Generation, 3})
	if now := c.Inspect("a"); now.RestoredFrom < told.Generation || now.LastError != "" {
		t.Errorf("it was told of generation %d, and now: %+v", told.Generation, now)
	}

	ask := func(label string) string {
		return c.Run("exec", "a", "--", "curl", "-s", "-X", "POST", "--unix-socket", "/run/stet/socket", "http://stet/checkpoint?label="+label)
	}
	if got := ask("12"); !strings.Contains(got, "put a letter in it") {
		t.Errorf("a number as a label: %q", got)
	}
	if got, history := ask("before-mail"), c.Run("history", "a"); !strings.Contains(history, "before-mail") {
		t.Errorf("it was told %q, and its history is\n%s", got, history)
	}
}
