package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// large is more than all the buffers between an actor and a reader hold.
const large = 48 << 20

func seeded(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// content makes one attempt at a tenant's file, as curl would.
func content(ctx context.Context, tenant *localtest.Cluster, method, query string, body io.Reader) (io.ReadCloser, error) {
	return request(ctx, tenant, method, rpc.ContentPath+"?"+query, body)
}

// request makes one attempt at a tenant's call. Headers are names and values.
func request(ctx context.Context, tenant *localtest.Cluster, method, path string, body io.Reader, headers ...string) (io.ReadCloser, error) {
	env := map[string]string{}
	for _, entry := range tenant.Env() {
		name, value, _ := strings.Cut(entry, "=")
		env[name] = value
	}
	authority, err := os.ReadFile(env["STET_CA"])
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	base, _, _ := strings.Cut(env["STET_API_URL"], ",")
	req, invalid := http.NewRequestWithContext(ctx, method, base+path, body)
	if err := cmp.Or(err, invalid); err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	req.Header.Set("Authorization", "Bearer "+env["STET_API_KEY"])
	res, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if res.StatusCode != http.StatusOK {
		defer res.Body.Close()
		refusal, _ := io.ReadAll(res.Body)
		return nil, fmt.Errorf("%s: %s", res.Status, refusal)
	}
	return res.Body, nil
}

// output runs a command, and returns its output to be read at any pace. That ends in good order only with exit code 0, and no warning.
func output(ctx context.Context, api *client.Client, e client.Exec) io.ReadCloser {
	r, w := io.Pipe()
	e.Stdout, e.Interrupted = w, func(why string) { w.CloseWithError(errors.New(why)) }
	go func() {
		code, err := api.Exec(ctx, e)
		if err == nil && code != 0 {
			err = fmt.Errorf("exit code %d", code)
		}
		w.CloseWithError(err)
	}()
	return r
}

// begun returns r once it has given its first byte.
func begun(t *testing.T, r io.ReadCloser) io.Reader {
	t.Helper()
	t.Cleanup(func() { r.Close() })
	first := make([]byte, 1)
	_, err := io.ReadFull(r, first)
	must(t, err)
	return io.MultiReader(bytes.NewReader(first), r)
}

var errWrongBytes = errors.New("it succeeded with other bytes")

func gives(r io.Reader, want []byte) error {
	got, err := io.ReadAll(r)
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%w: %d for %d", errWrongBytes, len(got), len(want))
	}
	return err
}

func TestADownloadAcrossAnExitIsWholeOrFails(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	api, ctx, data := tenant.Client(), t.Context(), seeded(1, large)
	tenant.Run("run", "--name", "job", "--", "sh", "-c", "until [ -e finish ]; do sleep 0.05; done; echo other | dd of=changed conv=notrunc")
	must(t, api.Files("job").Write(ctx, "same", bytes.NewReader(data), large))
	tenant.Run("exec", "job", "--", "cp", "same", "changed")
	download := func(path string) io.Reader {
		body, err := content(ctx, tenant, http.MethodGet, "name=job&path="+path, nil)
		must(t, err)
		return begun(t, body)
	}
	same, changed := download("same"), download("changed")
	copied := begun(t, output(ctx, api, client.Exec{Actor: "job", Args: []string{"cat", "same"}, SavedFiles: true}))
	_, _ = tenant.Try("exec", "job", "--", "touch", "finish") // The exit may cut it short.
	tenant.Await("job", func(a localtest.Actor) bool { return a.State == "exited" })
	if err := gives(same, data); err != nil {
		t.Errorf("a file that has stayed the same: %v", err)
	}
	if err := gives(changed, data); errors.Is(err, errWrongBytes) {
		t.Errorf("a file that was changed: %v", err)
	}
	if err := gives(copied, data); err != nil && !strings.Contains(err.Error(), "has exited") {
		t.Errorf("a command that was reading: %v", err)
	}
}

func TestReadersAtRestLoseNothingToAMoveOrASuspension(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	tenant := c.Tenant("acme")
	api, ctx, data := tenant.Client(), t.Context(), seeded(2, large)
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	must(t, api.Files("a").Write(ctx, "data", bytes.NewReader(data), large))
	body, err := content(ctx, tenant, http.MethodGet, "name=a&path=data", nil)
	must(t, err)
	waiting := []string{"sh", "-c", "head -c1 data; until [ -e go ]; do sleep 0.05; done; tail -c+2 data"}
	readers := map[string]io.Reader{
		"download": begun(t, body),
		"exec":     begun(t, output(ctx, api, client.Exec{Actor: "a", Args: []string{"cat", "data"}})),
		"session":  begun(t, output(ctx, api, client.Exec{Actor: "a", Args: []string{"cat", "data"}, Session: "s"})),
		"waiting":  begun(t, output(ctx, api, client.Exec{Actor: "a", Args: waiting})),
		"copy":     begun(t, output(ctx, api, client.Exec{Actor: "a", Args: waiting, SavedFiles: true})),
	}
	c.Run("move", "acme/a")
	tenant.Run("suspend", "a")
	time.Sleep(time.Second) // For the reader that waits to ask again.
	tenant.Run("resume", "a")
	// Onlookers take a command further after ten seconds, unless someone holds it for its owner.
	commands, err := api.Commands(ctx, "a")
	must(t, err)
	watch, stop := context.WithTimeout(ctx, 13*time.Second)
	defer stop()
	var onlookers sync.WaitGroup
	for _, command := range commands {
		onlookers.Go(func() { _, _ = api.WaitCommand(watch, "a", command.Id) })
	}
	onlookers.Wait()
	tenant.Run("exec", "a", "--", "touch", "go")
	for name, r := range readers {
		if err := gives(r, data); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASilentCommandsCallerOutlastsControllersDuringASuspension(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	api, attached, ended := c.Client(), make(chan struct{}, 100), make(chan error, 1)
	go func() {
		start := &v1.StartCommandRequest{Name: "a", Args: []string{"sh", "-c", "until [ -e go ]; do sleep 0.05; done"}}
		_, err := api.RunCommand(t.Context(), start, func(*v1.CommandEvent) { attached <- struct{}{} })
		close(attached)
		ended <- err
	}()
	<-attached
	c.Run("suspend", "a")
	for _, node := range []string{"controller-1", "controller-2", "controller-3"} {
		c.Run("fault", "restart", node)
		c.AwaitReady()
	}
	c.Run("resume", "a")
	c.Run("exec", "a", "--", "touch", "go")
	must(t, <-ended)
}

func TestARepeatedWaitGoesOnThroughASuspension(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	tenant.Run("exec", "-d", "--session", "job", "a", "--", "sh", "-c", "until [ -e go ]; do sleep 0.05; done; exit 7")
	tenant.Run("suspend", "a")
	const wait = `{"name": "a", "id": "job"}`
	var repetitions errgroup.Group
	for _, headers := range [][]string{{"Stet-Waited", "5000"}, {"Stet-Waited", "20", "Stet-Attempt", "2"}} {
		repetitions.Go(func() error {
			if answer, err := post(t, tenant, "WaitCommand", wait, headers...); !strings.Contains(answer, "7") {
				return fmt.Errorf("with %v it gave %s, %w", headers, answer, err)
			}
			return nil
		})
	}
	for _, headers := range [][]string{nil, {"Stet-Waited", "5000", "Stet-Attempt", "1"}} {
		if _, err := post(t, tenant, "WaitCommand", wait, headers...); !strings.Contains(fmt.Sprint(err), "is suspended") {
			t.Errorf("a first attempt with %v gave %v", headers, err)
		}
	}
	tenant.Run("resume", "a")
	tenant.Run("exec", "a", "--", "touch", "go")
	must(t, repetitions.Wait())
}

func TestExecOnABackgroundCommand(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "-d", "--session", "s", "a", "--", "head", "-c", fmt.Sprint(large), "/dev/zero")
	c.Eventually(func() error {
		if list := c.Run("command", "ls", "a"); !strings.Contains(list, "exited 0") {
			return errors.New(list)
		}
		return nil
	})
	if code, err := c.Client().Exec(t.Context(), client.Exec{Actor: "a", Session: "s", Stdout: io.Discard}); !strings.Contains(fmt.Sprint(err), "no longer kept") {
		t.Errorf("with output missing it gave %d, %v", code, err)
	}
	if code := c.Run("command", "wait", "a", "s"); code != "0\n" {
		t.Errorf("the exit code is %q", code)
	}
}

func TestAWriteThatFallsShortLeavesNothing(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	api, ctx := tenant.Client(), t.Context()
	tenant.Run("run", "--name", "a", "--", "sh", "-c", "echo old >f; exec sleep infinity")
	awaitFiles := func(want string) {
		tenant.Eventually(func() error {
			if got, err := tenant.Try("exec", "a", "--", "sh", "-c", "ls -A | cut -c-11; cat f"); got != want {
				return fmt.Errorf("it has %q, %w", got, err)
			}
			return nil
		})
	}
	awaitFiles("f\nold\n")
	// The worker hangs up a write that its controller has left, as this test does sooner.
	r, w := io.Pipe()
	defer w.Close()
	go content(ctx, tenant, http.MethodPut, "name=a&path=f", r) //nolint:errcheck // It never ends its body.
	awaitFiles(".stet-write\nf\nold\n")
	commands, err := api.Commands(ctx, "a")
	must(t, err)
	for _, command := range commands {
		if strings.HasPrefix(command.Id, "file-") {
			tenant.Run("command", "kill", "-s", "HUP", "a", command.Id)
		}
	}
	awaitFiles("f\nold\n")
	if err := api.Files("a").Write(ctx, "f", strings.NewReader("part"), 5); !strings.Contains(fmt.Sprint(err), "before its size") {
		t.Errorf("data that ends early gave %v", err)
	}
	awaitFiles("f\nold\n")
}

// A dawdler reads with seeded rests.
type dawdler struct {
	io.Reader
	random *rand.Rand
}

func (d dawdler) Read(p []byte) (int, error) {
	if d.random.IntN(40) == 0 {
		time.Sleep(time.Duration(d.random.IntN(30)) * time.Millisecond)
	}
	return d.Reader.Read(p[:min(len(p), 1+d.random.IntN(64<<10))])
}

// transfers returns ways to send data into the actor a and back. Each takes pace for the readers of its own.
func transfers(ctx context.Context, tenant *localtest.Cluster) map[string]func(data []byte, pace func(io.Reader) io.Reader) error {
	api, url := tenant.Client(), tenant.Inspect("a").URLs[8000]
	return map[string]func([]byte, func(io.Reader) io.Reader) error{
		"exec": func(data []byte, pace func(io.Reader) io.Reader) error {
			r := output(ctx, api, client.Exec{Actor: "a", Args: []string{"cat"}, Stdin: pace(bytes.NewReader(data))})
			defer r.Close()
			return gives(pace(r), data)
		},
		"files": func(data []byte, pace func(io.Reader) io.Reader) error {
			if err := api.Files("a").Write(ctx, "data", bytes.NewReader(data), int64(len(data))); err != nil {
				return err
			}
			body, err := content(ctx, tenant, http.MethodGet, "name=a&path=data", nil)
			if err != nil {
				return err
			}
			defer body.Close()
			return gives(pace(body), data)
		},
		"gateway": func(data []byte, pace func(io.Reader) io.Reader) error {
			req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, pace(bytes.NewReader(data)))
			if err != nil {
				return err
			}
			req.ContentLength = int64(len(data))
			res, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
			if err != nil {
				return err
			}
			defer res.Body.Close()
			if res.StatusCode != http.StatusOK {
				return errors.New(res.Status)
			}
			return gives(pace(res.Body), data)
		},
		"writers side by side": func(data []byte, _ func(io.Reader) io.Reader) error {
			cat, err := api.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Args: []string{"cat"}, Stdin: true, Durable: true})
			if err != nil {
				return err
			}
			defer api.RemoveCommand(ctx, "a", cat.Id) //nolint:errcheck // The actor is thrown away.
			var writers errgroup.Group
			for range 8 {
				writers.Go(func() error {
					_, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: cat.Id, Stdin: data[:1000], Durable: true})
					return err
				})
			}
			if err := writers.Wait(); err != nil {
				return err
			}
			if _, err := api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: "a", Id: cat.Id, CloseStdin: true, Durable: true}); err != nil {
				return err
			}
			end, err := api.WaitCommand(ctx, "a", cat.Id)
			return cmp.Or(err, gives(bytes.NewReader(end.GetStdout()), bytes.Repeat(data[:1000], 8)))
		},
	}
}

// mirror answers with the request's body. Only the end of the connection says where the reply ends.
const mirror = `
import http.server
class Mirror(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        size = int(self.headers["Content-Length"])
        body = self.rfile.read(size)
        self.send_response(200 if len(body) == size else 400)
        self.end_headers()
        self.wfile.write(body)
http.server.ThreadingHTTPServer(("", 8000), Mirror).serve_forever()`

func TestEachTransferIsExactOrFails(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	tenant := c.Tenant("acme")
	tenant.Run("run", "--name", "a", "--port", "8000", "--", "python3", "-c", mirror)
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	exact := map[string]*atomic.Int64{}
	for name, transfer := range transfers(ctx, tenant) {
		count, random := new(atomic.Int64), rand.New(rand.NewPCG(uint64(len(name)), 0))
		exact[name] = count
		pace := func(r io.Reader) io.Reader { return dawdler{r, rand.New(rand.NewPCG(random.Uint64(), 0))} }
		wg.Go(func() {
			for ctx.Err() == nil {
				if err := transfer(seeded(byte(random.Uint()), 1000+random.IntN(3<<20)), pace); errors.Is(err, errWrongBytes) {
					t.Errorf("%s: %v", name, err)
				} else if err == nil {
					count.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	progress := func() {
		for name, count := range exact {
			before := count.Load()
			c.Eventually(func() error {
				if count.Load() == before {
					return fmt.Errorf("%s: no transfer succeeds", name)
				}
				return nil
			})
		}
	}
	restart := func() { c.Run("fault", "restart", c.Inspect("acme/a").Node); c.AwaitReady() }
	move := func() { c.AwaitReady(); c.Run("move", "acme/a") }
	for _, fault := range []func(){
		move, restart, func() { c.Run("suspend", "acme/a"); c.Run("resume", "acme/a") }, restart, move,
		func() { failOver(c, "acme/a") }, func() { c.Run("fault", "restart", "controller-1") }, restart,
	} {
		progress()
		fault()
	}
	progress()
}

func TestTransfersAreExactAroundIdleSleep(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	tenant := c.Tenant("acme")
	tenant.Run("run", "--name", "a", "--idle-after", "1s", "--port", "8000", "--", "python3", "-c", mirror)
	random := rand.New(rand.NewPCG(1, 0))
	// The first byte comes late, so the actor would have time to fall asleep during the transfer.
	pace := func(r io.Reader) io.Reader {
		return io.MultiReader(rest(1500*time.Millisecond), dawdler{r, rand.New(rand.NewPCG(random.Uint64(), 0))})
	}
	all := transfers(t.Context(), tenant)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		tenant.Await("a", suspended)
		// The second begins about when the actor falls asleep again.
		for range 2 {
			if err := all[name](seeded(byte(random.Uint()), 1000+random.IntN(3<<20)), pace); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			time.Sleep(time.Second + time.Duration(random.IntN(500))*time.Millisecond)
		}
	}
}

// A rest is a reader that ends after that time.
type rest time.Duration

func (d rest) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

// curl takes an answer that comes before the end of its upload for a failure.
func TestARepeatedUploadOfUnknownLengthIsReadToItsEnd(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	for attempt, data := range slices.Repeat([][]byte{seeded(1, large)}, 3) {
		r, w := io.Pipe()
		var upload errgroup.Group
		upload.Go(func() error {
			_, err := w.Write(data)
			return errors.Join(err, w.Close())
		})
		answer, err := content(t.Context(), tenant, http.MethodPut, "name=a&path=file&request_id=r", r)
		must(t, err)
		must(t, errors.Join(answer.Close(), r.Close()))
		if err := upload.Wait(); err != nil {
			t.Fatalf("attempt %d was answered before its end: %v", attempt+1, err)
		}
	}
}
