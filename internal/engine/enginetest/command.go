package enginetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/engine"
)

// Env is the environment of the commands that Start and Run start.
var Env = []string{"PATH=/usr/local/bin:/usr/bin:/bin:/usr/sbin:/usr/local/go/bin", "HOME=/root"}

// An Output is a command in an actor and all that it has written to either stream. It
// follows the command through restores.
type Output struct {
	actor *Actor
	id    string

	// actor.mu guards the rest.
	text   []byte
	pumped *engine.Session // The session that is being copied, or was last.
	ended  bool
}

// Start starts a command in /app, with a pipe for its input.
func (a *Actor) Start(args ...string) *Output {
	a.t.Helper()
	return a.StartCommand(engine.Command{Args: args, Env: Env, Dir: "/app", Stdin: true})
}

// StartCommand starts any command.
func (a *Actor) StartCommand(c engine.Command) *Output {
	a.t.Helper()
	ctx, cancel := a.context()
	defer cancel()
	a.spawned++
	o := &Output{actor: a, id: fmt.Sprint("command", a.spawned)}
	_, err := a.Tree.Spawn(ctx, o.id, c)
	a.must(err)
	a.mu.Lock()
	a.outputs[o.id] = o
	a.mu.Unlock()
	a.pumpAll()
	return o
}

// Run runs a command, which must succeed, and returns its output.
func (a *Actor) Run(args ...string) string {
	a.t.Helper()
	return a.Start(args...).finish()
}

// Install writes an executable file in the actor.
func (a *Actor) Install(path string, content []byte) {
	a.t.Helper()
	o := a.Start("sh", "-c", `cat >"$0" && chmod 755 "$0"`, path)
	o.Send(string(content))
	a.must(o.Session().CloseInput())
	o.finish()
}

// finish waits for the command's success and the end of its output, and forgets it.
func (o *Output) finish() string {
	a := o.actor
	a.t.Helper()
	o.Succeed()
	o.await("the end of the output", func() bool { return o.ended })
	a.must(o.Session().Forget())
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.outputs, o.id)
	return string(o.text)
}

// pumpAll copies the output of every session that is not being copied yet.
func (a *Actor) pumpAll() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, o := range a.outputs {
		if s := a.Tree.Session(o.id); s != nil && s != o.pumped {
			o.pumped, o.ended = s, false
			a.pumps.Go(func() {
				err := s.Copy(context.Background(), o, o)
				a.mu.Lock()
				defer a.mu.Unlock()
				o.ended = err == nil
			})
		}
	}
}

func (a *Actor) snapshotOutputs() map[string][]byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	texts := map[string][]byte{}
	for id, o := range a.outputs {
		texts[id] = slices.Clip(o.text)
	}
	return texts
}

func (a *Actor) rewindOutputs() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, o := range a.outputs {
		o.text = a.saved[id]
	}
}

// transcript returns the end of every output, for a failure's message.
func (a *Actor) transcript() string {
	var b strings.Builder
	texts := a.snapshotOutputs()
	for _, id := range slices.Sorted(maps.Keys(texts)) {
		if text := texts[id]; len(text) > 0 {
			fmt.Fprintf(&b, "\noutput of %s:\n%s", id, text[max(len(text)-2000, 0):])
		}
	}
	return b.String()
}

// Write adds to the output.
func (o *Output) Write(p []byte) (int, error) {
	o.actor.mu.Lock()
	defer o.actor.mu.Unlock()
	o.text = append(o.text, p...)
	return len(p), nil
}

// String returns the output so far.
func (o *Output) String() string {
	o.actor.mu.Lock()
	defer o.actor.mu.Unlock()
	return string(o.text)
}

// Session returns the command's session in the present sandbox.
func (o *Output) Session() *engine.Session { return o.actor.Tree.Session(o.id) }

// Send writes to the command's input.
func (o *Output) Send(text string) {
	o.actor.t.Helper()
	ctx, cancel := o.actor.context()
	defer cancel()
	_, err := o.Session().WriteInput(ctx, []byte(text))
	o.actor.must(err)
}

// Expect waits until the output holds text.
func (o *Output) Expect(text string) { o.actor.t.Helper(); o.ExpectCount(text, 1) }

// ExpectCount waits until the output holds text at least n times.
func (o *Output) ExpectCount(text string, n int) {
	o.actor.t.Helper()
	o.await(fmt.Sprintf("%d of %q", n, text), func() bool { return bytes.Count(o.text, []byte(text)) >= n })
}

// await waits until done, which runs under the actor's lock, and fails if the output ends first.
func (o *Output) await(what string, done func() bool) {
	a := o.actor
	a.t.Helper()
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		a.mu.Lock()
		found, ended := done(), o.ended
		a.mu.Unlock()
		switch {
		case found:
			return
		case ended:
			a.must(fmt.Errorf("%s ended with code %d before %s", o.id, o.Wait(), what))
		case time.Since(began) > a.Timeout:
			a.must(fmt.Errorf("%s: timed out waiting for %s%s", o.id, what, a.whereThreadsAre()))
		}
	}
}

// Exited reports whether the command has ended.
func (o *Output) Exited() bool {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Microsecond)
	defer cancel()
	_, err := o.Session().Wait(ctx)
	return err == nil
}

// Wait returns the command's exit code.
func (o *Output) Wait() int {
	a := o.actor
	a.t.Helper()
	ctx, cancel := a.context()
	defer cancel()
	code, err := o.Session().Wait(ctx)
	a.must(err)
	return code
}

// Succeed waits for the command, which must exit with code 0.
func (o *Output) Succeed() {
	o.actor.t.Helper()
	if code := o.Wait(); code != 0 {
		time.Sleep(50 * time.Millisecond) // For its last words.
		o.actor.must(fmt.Errorf("%s ended with code %d", o.id, code))
	}
}
