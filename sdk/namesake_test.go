package sdk

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

// A flakyLink leads to a controller. Its connections can lose all replies from some moment on, and then break.
type flakyLink struct {
	net.Listener
	conns sync.Map // each has an *atomic.Bool that mutes it
	// down refuses new connections.
	down atomic.Bool
}

func newFlakyLink(t *testing.T, to string) *flakyLink {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	link := &flakyLink{Listener: l}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go link.carry(in, to)
		}
	}()
	return link
}

func (l *flakyLink) carry(in net.Conn, to string) {
	defer in.Close()
	if l.down.Load() {
		return
	}
	out, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer out.Close()
	var muted atomic.Bool
	l.conns.Store(in, &muted)
	go func() { _, _ = io.Copy(out, in); out.Close() }()
	for buf := make([]byte, 32<<10); err == nil; {
		var n int
		if n, err = out.Read(buf); !muted.Load() {
			_, _ = in.Write(buf[:n]) // If the caller has left, the copy above ends it.
		}
	}
}

// mute lets nothing come back, and returns what breaks the connections and lets new ones through.
func (l *flakyLink) mute() (cut func()) {
	l.down.Store(true)
	var conns []net.Conn
	for conn, muted := range l.conns.Range {
		muted.(*atomic.Bool).Store(true)
		conns = append(conns, conn.(net.Conn))
	}
	return func() {
		l.down.Store(false)
		for _, conn := range conns {
			conn.Close()
		}
	}
}

const (
	namesakePython = `
import sys, stet
from concurrent.futures import ThreadPoolExecutor
a = stet.Sandbox.connect("a")
with ThreadPoolExecutor(3) as pool:
    calls = [pool.submit(a.commands.run, sys.argv[1]), pool.submit(a.files.write, "python", ""), pool.submit(a.files.make_dir, "python.d")]
sys.exit(", ".join(f"{n}: {c.exception()!r}" for n, c in enumerate(calls) if not isinstance(c.exception(), stet.NotFoundException)) or None)`
	namesakeNode = `
import assert from "node:assert/strict";
import { NotFoundError, Sandbox } from "stet";
const a = await Sandbox.connect("a");
await Promise.all([a.commands.run(process.argv[1]), a.files.write("node", ""), a.files.makeDir("node.d")].map((c) => assert.rejects(c, NotFoundError)));`
)

// Each client has calls under way, and hears nothing while their actor is replaced by another of its name.
func TestNoRepetitionReachesANewActorOfTheSameName(t *testing.T) {
	t.Parallel()
	for name, newLeader := range map[string]bool{"one leader": false, "a new leader": true} {
		t.Run(name, func(t *testing.T) { t.Parallel(); replaceUnderCalls(t, newLeader) })
	}
}

func replaceUnderCalls(t *testing.T, newLeader bool) {
	u := newUser(t, "--workers=1")
	env := map[string]string{}
	for _, entry := range u.env {
		name, value, _ := strings.Cut(entry, "=")
		env[name] = value
	}
	controller, _, _ := strings.Cut(strings.TrimPrefix(env["STET_API_URL"], "https://"), ",")
	link := newFlakyLink(t, controller)
	ca, err := os.ReadFile(env["STET_CA"])
	check(t, err)
	c, err := client.New(client.Config{Controllers: []string{link.Addr().String()}, Token: env["STET_API_KEY"], CA: ca})
	check(t, err)
	defer c.Close()
	create := func(greeting string) {
		u.tenant.Run("run", "--name", "a", "-e", "PATH=/app/bin:/usr/bin:/bin", "--", "sh", "-c", "echo "+greeting+"; exec sleep infinity")
	}
	sh := func(script string) string { return u.tenant.Run("exec", "a", "--", "sh", "-c", script) }

	// In the first actor every call leaves a trace and gets stuck: a command by itself, and a change in the wait for its checkpoint.
	create("first")
	sh(`mkdir bin; printf '#!/bin/sh\necho >>/app/stuck; exec sleep infinity' >bin/mkdir; chmod +x bin/mkdir; : >stuck`)
	stores := func(verb string) {
		for _, node := range []string{"store-1", "store-2"} {
			u.Run("fault", verb, node)
		}
	}
	stores("pause")
	const step = "mkdir ran-$$"
	ctx, heard := t.Context(), make(chan struct{}, 1)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	// A client rightly gives up after 30 s without an answer, and a slow machine can take that long to replace the actor.
	// That counts from a call's first attempt, and its last needs a moment too.
	var outwaited atomic.Bool
	silence := time.AfterFunc(25*time.Second, func() { outwaited.Store(true) })
	unanswered := regexp.MustCompile("no answer from|no controller answers|lost the controller")
	gaveUp := func(err error) bool {
		return outwaited.Load() && err != nil && (connect.CodeOf(err) == connect.CodeUnavailable || unanswered.MatchString(err.Error()))
	}
	refused := func(what string, call func() error) {
		calls.Go(func() {
			if err := call(); connect.CodeOf(err) != connect.CodeNotFound && !gaveUp(err) {
				t.Errorf("%s gave %v, want not_found", what, err)
			}
		})
	}
	refused("a command", func() error {
		_, err := c.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Args: []string{"sh", "-c", step}}, nil)
		return err
	})
	refused("a write", func() error { return c.Files("a").Write(ctx, "go", strings.NewReader(""), 0) })
	refused("a new directory", func() error { return c.Files("a").MakeDir(ctx, "go.d") })
	calls.Go(func() {
		defer close(heard)
		err := c.Logs(ctx, "a", true, func(r *v1.Record) error {
			if string(r.Data) != "first\n" {
				return errors.New("the line " + string(r.Data))
			}
			heard <- struct{}{}
			return nil
		})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound && !gaveUp(err) {
			t.Errorf("a follower of the log got %v", err)
		}
	})
	for _, program := range [][]string{{"python3", "-c", namesakePython}, {"node", "--input-type=module", "-e", namesakeNode}} {
		calls.Go(func() {
			if _, err := u.run(ctx, append(append([]string{"STET_API_URL=https://" + link.Addr().String()}, program...), step)...); err != nil && !gaveUp(err) {
				t.Error(err)
			}
		})
	}
	sh(`until [ $(wc -l <stuck) = 3 ] && ls -d go go.d python python.d node node.d 2>/dev/null; do sleep 0.05; done`)
	<-heard
	time.Sleep(5 * time.Second) // The calls must look older than the next actor, even if a repetition is slow to arrive.

	cut := link.mute()
	stores("resume")
	u.tenant.Run("rm", "a")
	create("second")
	u.tenant.Run("suspend", "a") // Its epoch is now later than any that the callers have seen.
	u.tenant.Run("resume", "a")
	if newLeader {
		for n := 1; n <= 3; n++ {
			u.Run("fault", "restart", fmt.Sprint("controller-", n))
		}
		u.AwaitReady()
	}
	silence.Stop()
	cut()
	calls.Wait()
	if left := sh("ls"); left != "" {
		t.Errorf("the new actor has %q", left)
	}
}

// A client remembers the ID of each name, and must not hold a new call to it.
func TestANewCallReachesTheActorThatHasTheName(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	c, ctx := u.tenant.Client(), t.Context()
	for range 2 {
		u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
		_, err := c.Exec(ctx, client.Exec{Actor: "a", Args: []string{"true"}})
		check(t, errors.Join(err, c.Remove(ctx, "a")))
		u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
		check(t, errors.Join(c.Files("a").Write(ctx, "f", strings.NewReader("x"), 1), c.Remove(ctx, "a")))
	}
	for _, program := range [][]string{{"python3", "-c", `
import stet
connection = stet.Connection()
for use in [lambda a: a.commands.run("true"), lambda a: a.files.write("f", "x"), lambda a: a.files.list()] * 2:
    with stet.Sandbox.create(name="a", connection=connection) as a:
        use(a)`}, {"node", "--input-type=module", "-e", `
import { Connection, Sandbox } from "stet";
const connection = new Connection();
for (let n = 0; n < 6; n++) {
  const a = await Sandbox.create({ name: "a", connection });
  await [() => a.commands.run("true"), () => a.files.write("f", "x"), () => a.files.list()][n % 3]();
  await a.kill();
}`}} {
		_, err := u.run(ctx, program...)
		check(t, err)
	}
}
