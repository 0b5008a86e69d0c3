package sdk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

var firstSeed = flag.Uint64("seed", 1, "chooses the bytes and the rests of the transfers")

// mirror answers with the request's body, and exits once the file finish is there. Only the end of the connection ends a reply,
// so it first writes those that it has begun: its exit would end them in good order.
const mirror = `
import http.server, os, threading, time
class Mirror(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        size = int(self.headers["Content-Length"])
        body = self.rfile.read(size)
        self.send_response(200 if len(body) == size else 400)
        self.end_headers()
        self.wfile.write(body)
server = http.server.ThreadingHTTPServer(("", 8000), Mirror)
server.daemon_threads = False
threading.Thread(target=server.serve_forever).start()
while not os.path.exists("finish"):
    time.sleep(0.2)
server.shutdown()
server.server_close()`

// text returns seeded characters of one to four bytes, since the packages give a command's output as text.
func text(seed uint64) (data []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for size := 1 + random.IntN(1<<20); len(data) < size; {
		data = utf8.AppendRune(data, []rune{0, 0x100, 0x4e00, 0x1f300}[random.IntN(4)]+random.Int32N(128))
	}
	return data
}

// A job is one transfer. An upload puts data at remote, a download or an output finds it there, and the others give it back.
type job struct {
	seed   uint64
	remote string
	data   []byte
}

// A way is a client's manner of making one kind of transfer.
type way func(job) ([]byte, error)

// A dawdler takes seeded rests between writes.
type dawdler struct {
	got    []byte
	random *rand.Rand
}

func (j job) dawdler() *dawdler { return &dawdler{random: rand.New(rand.NewPCG(j.seed, 1))} }

func (d *dawdler) Write(p []byte) (int, error) {
	if d.got = append(d.got, p...); d.random.IntN(10) == 0 {
		time.Sleep(time.Duration(d.random.IntN(30)) * time.Millisecond)
	}
	return len(p), nil
}

// byPackage has a program of testdata make the transfers.
func byPackage(ctx context.Context, t *testing.T, u *user, args ...string) way {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = home, u.env, os.Stderr
	in, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed.
	answers, dir := bufio.NewScanner(out), t.TempDir()
	answer := func() error {
		if !answers.Scan() {
			return fmt.Errorf("%w: its program has ended", errBroken)
		} else if answers.Text() != "" {
			return errors.New(answers.Text())
		}
		return nil
	}
	ready := sync.OnceValue(answer)
	return func(j job) ([]byte, error) {
		source, target := filepath.Join(dir, "source"), filepath.Join(dir, "target")
		if err := cmp.Or(ready(), os.WriteFile(source, j.data, 0o600)); err != nil {
			return nil, err
		}
		fmt.Fprintln(in, j.seed, j.remote, source, target)
		if err := answer(); err != nil {
			return nil, err
		}
		return os.ReadFile(target)
	}
}

func byCommandLine(ctx context.Context, t *testing.T, u *user, kind string, url *string) way {
	file := filepath.Join(t.TempDir(), "file")
	return func(j job) ([]byte, error) {
		before := j.data
		if kind == "download" {
			before = []byte("older")
		}
		if err := os.WriteFile(file, before, 0o600); err != nil {
			return nil, err
		}
		cmd := map[string]*exec.Cmd{
			"upload":   u.tenant.Command(ctx, "cp", file, "a:"+j.remote),
			"download": u.tenant.Command(ctx, "cp", "a:"+j.remote, file),
			"output":   u.tenant.Command(ctx, "exec", "a", "--", "cat", j.remote),
			"echo":     u.tenant.Command(ctx, "exec", "-i", "a", "--", "cat"),
			"gateway":  exec.CommandContext(ctx, "curl", "-sSf", "--data-binary", "@-", *url),
		}[kind]
		var complaint strings.Builder
		out := j.dawdler()
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(j.data), out, &complaint
		if err := cmd.Run(); err != nil {
			return nil, fmt.Errorf("%w: %s", err, &complaint)
		} else if strings.Contains(complaint.String(), "went back to an earlier state") && len(out.got) > len(j.data) { // So exec says that it repeats output. That excuses no loss.
			return nil, errors.New(complaint.String())
		} else if kind == "download" {
			return os.ReadFile(file)
		}
		return out.got, nil
	}
}

func byGo(ctx context.Context, api *client.Client, kind string, url *string) way {
	return func(j job) ([]byte, error) {
		out := j.dawdler()
		command := client.Exec{Actor: "a", Args: []string{"cat", j.remote}, Stdout: out}
		switch kind {
		case "upload":
			return nil, api.Files("a").Write(ctx, j.remote, bytes.NewReader(j.data), int64(len(j.data)))
		case "download":
			return api.Files("a").Read(ctx, j.remote)
		case "gateway":
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, *url, bytes.NewReader(j.data)) // Stet has made the URL.
			res, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
			if err != nil {
				return nil, err
			}
			defer res.Body.Close()
			if _, err = io.Copy(out, res.Body); res.StatusCode != http.StatusOK {
				err = errors.New(res.Status)
			}
			return out.got, err
		case "echo":
			command.Args, command.Stdin = []string{"cat"}, bytes.NewReader(j.data)
		}
		code, err := api.Exec(ctx, command)
		if err == nil && code != 0 {
			err = fmt.Errorf("exit code %d", code)
		}
		return out.got, err
	}
}

var errBroken = errors.New("the transfer is neither exact nor has it failed")

// A sender makes one kind of transfer in one way.
type sender struct {
	client, kind string
	way          way
	api          *client.Client
	// state is why it has not finished, or nil.
	state atomic.Pointer[error]
}

// stock is how many files the actor has from the start. Each has the text of its number.
const stock = 4

func (s *sender) transfer(ctx context.Context, seed uint64) error {
	j, do, content := job{seed: seed, remote: fmt.Sprint("upload-", seed)}, s.way, seed
	switch s.kind {
	case "download", "output":
		j.remote, content = fmt.Sprint(seed%stock), seed%stock
	case "upload":
		do = func(j job) ([]byte, error) { return s.upload(ctx, j) }
	}
	j.data = text(content)
	got, err := do(j)
	if err == nil && !bytes.Equal(got, j.data) {
		return fmt.Errorf("%w: seed %d gave %d bytes for %d", errBroken, seed, len(got), len(j.data))
	}
	return err
}

// upload returns what has arrived.
func (s *sender) upload(ctx context.Context, j job) ([]byte, error) {
	defer s.api.Files("a").Remove(ctx, j.remote) //nolint:errcheck // The actor is thrown away.
	before, err := s.api.Inspect(ctx, "a")
	if err == nil {
		_, err = s.way(j)
	}
	if err != nil {
		return nil, err
	}
	got, err := s.api.Files("a").Read(ctx, j.remote)
	if s.client == "stet" { // What it copies is not durable.
		if after, err := s.api.Inspect(ctx, "a"); err != nil || !proto.Equal(before.LastLoss, after.LastLoss) {
			return nil, cmp.Or(err, errors.New("a failover may have undone some of it"))
		}
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = fmt.Errorf("%w: %w", errBroken, err)
	}
	return got, err
}

func TestEachClientsTransfersAreExactOrFail(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=2")
	api := u.tenant.Client()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var url string
	create := func(idleAfter string) {
		u.tenant.Run("run", "--name=a", "--port=8000", "--idle-after="+idleAfter, "--", "python3", "-c", mirror)
		for n := range uint64(stock) {
			check(t, api.Files("a").Write(ctx, fmt.Sprint(n), bytes.NewReader(text(n)), int64(len(text(n)))))
		}
		url = u.tenant.Inspect("a").URLs[8000]
	}
	create("0")

	var senders []*sender
	for _, kind := range []string{"upload", "download", "output", "echo", "gateway"} {
		senders = append(senders,
			&sender{client: "stet", kind: kind, api: api, way: byCommandLine(ctx, t, u, kind, &url)},
			&sender{client: "Go", kind: kind, api: api, way: byGo(ctx, api, kind, &url)},
			&sender{client: "Python", kind: kind, api: api, way: byPackage(ctx, t, u, "python3", "transfer.py", kind)},
			&sender{client: "TypeScript", kind: kind, api: api, way: byPackage(ctx, t, u, "node", "transfer.mjs", kind)})
	}
	// through has all send during a fault. It returns once each has ended a transfer after that, and an exact one unless its kind may fail.
	seeds := rand.New(rand.NewPCG(*firstSeed, 0))
	through := func(fault func(), mayFail ...string) {
		var over atomic.Bool
		for _, s := range senders {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			s.state.Store(new(errors.New("its transfer does not end")))
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					after := over.Load()
					switch err := s.transfer(ctx, random.Uint64N(1<<30)); {
					case errors.Is(err, errBroken):
						s.state.Store(&err)
						return
					case after && (err == nil || slices.Contains(mayFail, s.kind)):
						s.state.Store(new(error))
						return
					case err != nil:
						s.state.Store(&err)
					}
				}
			})
		}
		fault()
		over.Store(true)
		for _, s := range senders {
			u.Eventually(func() error {
				err := *s.state.Load()
				if err != nil {
					err = fmt.Errorf("%s, %s: %w", s.client, s.kind, err)
				}
				if errors.Is(err, errBroken) {
					t.Fatal(err)
				}
				return err
			})
		}
	}
	await := func(state string) localtest.Actor {
		return u.Await("acme/a", func(a localtest.Actor) bool { return a.State == state })
	}
	restart := func(node string) { u.Run("fault", "restart", node); u.AwaitReady() }
	through(func() {})
	through(func() { u.AwaitReady(); u.Run("move", "acme/a") })
	through(func() { restart(await("running").Node) })
	through(func() { u.tenant.Run("suspend", "a"); u.tenant.Run("resume", "a") })
	through(func() { restart("controller-1"); restart("gateway-1") })
	through(func() {
		was := await("running")
		u.Run("fault", "kill", was.Node)
		u.Await("acme/a", func(a localtest.Actor) bool { return a.Epoch > was.Epoch })
	})
	through(func() {
		_ = api.Files("a").MakeDir(ctx, "finish") // The exit may cut it short.
		await("exited")
	}, "upload", "output", "echo", "gateway")
	u.tenant.Run("rm", "a")
	create("1s")
	await("suspended")
	through(func() {})
}
