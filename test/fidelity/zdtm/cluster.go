package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

const (
	// victim is the worker on which every test starts.
	victim       = "worker-1"
	commandLimit = 3 * time.Minute
	// restoreLimit is what Stet promises.
	restoreLimit = time.Minute
)

// A cluster is a local cluster of our own.
type cluster struct{ program, dir string }

func startCluster(ctx context.Context, program string) (*cluster, error) {
	dir, err := os.MkdirTemp("", "stet-zdtm-")
	if err != nil {
		return nil, err
	}
	c := &cluster{program, dir}
	if _, err := c.stet(ctx, "up", "--port", "0", "--deny", "0.0.0.0/0"); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, nil
}

func (c *cluster) stop() error {
	if _, err := c.stet(context.Background(), "down"); err != nil {
		return fmt.Errorf("stop the cluster in %s: %w", c.dir, err)
	}
	return os.RemoveAll(c.dir)
}

func (c *cluster) stet(ctx context.Context, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, c.program, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "STET_DIR="+filepath.Join(c.dir, "cluster")), &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("stet %s: %w: %s", args[0], err, stderr.Bytes())
	}
	return string(out), nil
}

func (c *cluster) exec(ctx context.Context, t *test, command []string) (string, error) {
	return c.stet(ctx, append([]string{"exec", t.actor, "--"}, command...)...)
}

// runBatch takes the tests through one host's death, and gives each a verdict.
func (c *cluster) runBatch(ctx context.Context, batch []*test) error {
	each := func(f func(*test)) {
		var group sync.WaitGroup
		for _, t := range batch {
			group.Go(func() { f(t) })
		}
		group.Wait()
	}
	each(func(t *test) { c.startAndCut(ctx, t) })
	if _, err := c.stet(ctx, "fault", "kill", victim); err != nil {
		return err
	}
	each(func(t *test) {
		if t.verdict == "" {
			c.judge(ctx, t)
			c.remove(ctx, t)
		}
	})
	_, err := c.stet(ctx, "fault", "start", victim)
	return err
}

func (c *cluster) remove(ctx context.Context, t *test) {
	if _, err := c.stet(ctx, "rm", t.actor); err != nil {
		fmt.Fprintf(os.Stderr, "zdtm: %s: %v\n", t.id, err)
	}
}

func (c *cluster) start(ctx context.Context, t *test) error {
	app := filepath.Join(c.dir, t.actor)
	defer os.RemoveAll(app)
	program, err := os.ReadFile(t.program)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(app, 0o755), os.WriteFile(filepath.Join(app, t.name), program, 0o755)); err != nil {
		return err
	}
	_, err = c.stet(ctx, append([]string{"run", "--name", t.actor, "--node", victim, "--copy", app, "--"}, t.launch()...)...)
	if err != nil {
		return err
	}
	// A first node is only a wish, and a test that is not on the victim is never restored.
	a, err := c.inspect(ctx, t)
	for deadline := time.Now().Add(restoreLimit); err == nil && a.Node != victim; time.Sleep(time.Second) {
		// The victim has just been started again, and may not be taking actors yet.
		if _, err = c.stet(ctx, "move", t.actor, "--to", victim); err == nil || time.Now().After(deadline) {
			break
		}
		a, err = c.inspect(ctx, t)
	}
	if err == nil {
		_, err = c.exec(ctx, t, t.awaitLaunch())
	}
	return err
}

// startAndCut leaves a test running and saved, or else removed and with a verdict.
func (c *cluster) startAndCut(ctx context.Context, t *test) {
	if err := c.start(ctx, t); err != nil {
		t.settle(unstarted, err.Error())
	}
	for i := 0; i < 2 && t.verdict == ""; i++ {
		if _, refusal := c.stet(ctx, "checkpoint", t.actor); refusal != nil {
			t.settle(refused, refusal.Error())
			if out, err := c.exec(ctx, t, t.finish()); !succeeded(out) {
				t.settle(wrong, fmt.Sprintf("harmed by a failed cut: %v %s %v", refusal, out, err))
			}
		}
	}
	if t.verdict != "" {
		c.remove(ctx, t)
	}
}

func (c *cluster) judge(ctx context.Context, t *test) {
	var out string
	err := c.awaitRestore(ctx, t)
	if err == nil {
		out, err = c.exec(ctx, t, t.finish())
	}
	switch {
	case err != nil:
		t.settle(wrong, err.Error())
	case !succeeded(out):
		t.settle(wrong, out)
	default:
		t.settle(passed, "")
	}
}

// An actor is what inspect says of one.
type actor struct {
	State, Node  string
	RestoredFrom uint64 `json:"restored_from"`
	LastError    string `json:"last_error"`
}

func (c *cluster) inspect(ctx context.Context, t *test) (a actor, err error) {
	out, err := c.stet(ctx, "inspect", t.actor, "-o", "json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &a)
	}
	return a, err
}

func (c *cluster) awaitRestore(ctx context.Context, t *test) (err error) {
	var a actor
	for deadline := time.Now().Add(restoreLimit); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if a, err = c.inspect(ctx, t); err != nil || a.State == "running" && a.Node != victim && a.RestoredFrom > 0 {
			return err
		}
	}
	return fmt.Errorf("not restored: it is %s: %s", a.State, a.LastError)
}
