// Command streams puts real clients' connections through moves and drains, on any cluster
// that the stet command reaches. It serves a mock model over TLS, and files, itself.
//
// The directory given as --packages holds "python", an environment with the packages openai,
// anthropic and websockets, and "node_modules", with openai and @anthropic-ai/sdk.
package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

//go:embed agents
var agents embed.FS

// A trial is one run of the command.
type trial struct {
	stet, packages string
	address, netns string
	node           string
	turns, moves   int
	drainEvery     int
	sockets        int
	download       int64
	server         *server
}

func main() {
	var t trial
	flag.StringVar(&t.stet, "stet", "stet", "the command")
	flag.StringVar(&t.packages, "packages", "", "directory with the clients' packages; the agents are written there")
	flag.StringVar(&t.address, "address", "", "ip:port at which actors reach this machine")
	flag.StringVar(&t.netns, "netns", "", "network namespace that has the address (default: this one)")
	flag.StringVar(&t.node, "node", "", "the worker on which actors start, and so the first to be drained")
	flag.IntVar(&t.turns, "turns", 500, "streamed turns, shared by four agents")
	flag.IntVar(&t.moves, "moves", 100, "moves and drains during those")
	flag.IntVar(&t.drainEvery, "drain-every", 5, "every how many of them is a drain; 0 for none, on a cluster without egress nodes")
	flag.IntVar(&t.sockets, "websockets", 200, "WebSockets through a drain")
	flag.Int64Var(&t.download, "download", 1e9, "bytes to download through a drain")
	flag.Parse()
	if err := t.run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func (t *trial) run(parts []string) (err error) {
	if t.packages == "" || t.address == "" {
		return errors.New("give --packages and --address")
	}
	if t.server, err = serve(t.address, t.netns, t.packages); err != nil {
		return err
	}
	defer t.server.close()
	programs, _ := fs.Glob(agents, "agents/*") // The pattern is valid.
	for _, name := range programs {
		text, _ := agents.ReadFile(name) // It was just listed.
		if err := os.WriteFile(filepath.Join(t.packages, filepath.Base(name)), text, 0o600); err != nil {
			return err
		}
	}
	all := map[string]func() (string, error){"agents": t.agents, "transfers": t.transfers, "websockets": t.webSockets, "cost": t.cost}
	if len(parts) == 0 {
		parts = []string{"agents", "transfers", "websockets", "cost"}
	}
	for _, name := range parts {
		if all[name] == nil {
			return fmt.Errorf("no part is called %q", name)
		}
		began := time.Now()
		result, err := all[name]()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%s: %s, in %v\n", name, result, time.Since(began).Round(time.Second))
	}
	return nil
}

func (t *trial) call(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, t.stet, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("stet %.60s: %s", strings.Join(args, " "), exit.Stderr)
	}
	return string(out), err
}

// An actor is what the trial needs of 'stet inspect'.
type actor struct {
	Node     string
	URLs     map[int]string
	ExitCode *int `json:"exit_code"`
}

func (t *trial) inspect(name string) (a actor, err error) {
	out, err := t.call("inspect", name, "--output=json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &a)
	}
	return a, err
}

// start runs an actor that has the packages in /app, and trusts the mock.
func (t *trial) start(name string, command ...string) error {
	_, err := t.call(append([]string{
		"run", "--name", name, "--node", t.node, "--copy", t.packages, "--port=8000", "--env=MODEL_URL=https://" + t.address, fmt.Sprint("--env=WORDS=", words),
		"--env=SSL_CERT_FILE=/app/" + authorityFile, "--env=NODE_EXTRA_CA_CERTS=/app/" + authorityFile, "--env=GIT_SSL_CAINFO=/app/" + authorityFile, "--",
	}, command...)...)
	return err
}

func (t *trial) remove(name string) { _, _ = t.call("rm", name) } // It may never have started.

// displace drains the actor's worker, or else only moves the actor.
func (t *trial) displace(name string, drain bool) error {
	if !drain || t.drainEvery == 0 {
		_, err := t.call("move", name)
		return err
	}
	a, err := t.inspect(name)
	if err != nil {
		return err
	}
	out, err := t.call("node", "drain", a.Node, "--output=json")
	var result struct {
		Ended []string `json:"ended_connections"`
	}
	if err == nil {
		err = json.Unmarshal([]byte(out), &result)
	}
	if err == nil && len(result.Ended) > 0 {
		err = fmt.Errorf("a drain has ended connections: %q", result.Ended)
	}
	_, errUncordon := t.call("node", "uncordon", a.Node)
	return errors.Join(err, errUncordon)
}

// awaitSuccess waits for an actor's program to exit with code 0, and returns its output.
func (t *trial) awaitSuccess(name string) (string, error) {
	for giveUp := time.Now().Add(10 * time.Minute); time.Now().Before(giveUp); time.Sleep(200 * time.Millisecond) {
		a, err := t.inspect(name)
		if err != nil {
			return "", err
		} else if a.ExitCode == nil {
			continue
		}
		out, err := exec.Command(t.stet, "logs", name).CombinedOutput()
		if *a.ExitCode != 0 {
			err = fmt.Errorf("%s exited with code %d:\n%s", name, *a.ExitCode, out)
		}
		return string(out), err
	}
	return "", fmt.Errorf("%s hangs", name)
}
