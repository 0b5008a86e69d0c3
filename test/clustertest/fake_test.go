package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// The ports of a fake actor. Nothing listens on any other.
const (
	httpPort = 80
	echoPort = 7
)

// A fakeHost runs fake actors, which commit for real.
type fakeHost struct {
	// deadlines are by lease, and for a reprieve by actor.
	deadlines sync.Map
	dir       string
	repo      *snapshot.Repo
	// broken makes every start fail, and unsavable every checkpoint.
	broken, unsavable atomic.Bool
	// storeless cuts its worker off from the store alone, and leaderless from the controllers.
	storeless, leaderless atomic.Bool
	// stalledRounds holds up the checkpoints that begin a move, as the want of the store does.
	stalledRounds atomic.Bool
	// fetching makes its instances say that they wait for pages.
	fetching atomic.Bool
	// cursed has the IDs of the actors whose starts alone fail.
	cursed sync.Map
	// delivered counts the requests that reached an actor and got no reply.
	delivered atomic.Int32
	// slow, while it is locked, holds up all that reads a generation, and reading counts those.
	slow    sync.RWMutex
	reading atomic.Int32
	// large does the same as slow, for the actors whose command is "large".
	large sync.RWMutex
	// beforeCheckpoint, if set, is called before the next checkpoint that is asked for.
	beforeCheckpoint atomic.Pointer[func()]
	// beforeResize is the same for a change of limits, and surplus is what its instances hold beyond theirs.
	beforeResize atomic.Pointer[func()]
	surplus      atomic.Int64
	// While they are locked, a worker that stops waits for its actors' memory, and to let go of them.
	loading, detaching sync.Mutex
	// underLock, if set, is called once while its worker holds its own lock.
	underLock atomic.Pointer[func()]
	// recoveryTime is how long its next worker takes to find the instances.
	recoveryTime time.Duration

	mu        sync.Mutex
	instances map[string]*fakeInstance
	// note and leases are what a fence would keep.
	note   atomic.Value
	leases sync.Map
}

func (h *fakeHost) Disk() (size, spare int64) { return 0, 0 }

func (h *fakeHost) DiskForRestores() int64 { return 1 << 40 }

func (h *fakeHost) CPU() (f engine.Features) { return f }

func (h *fakeHost) Extend(lease string, deadline time.Duration) error {
	h.deadlines.Store(lease, deadline)
	return nil
}

func (h *fakeHost) Reprieve(id string, deadline time.Duration) error { return h.Extend(id, deadline) }

func (h *fakeHost) Deadline(id string) (latest time.Duration) {
	if lease, admitted := h.leases.Load(id); admitted {
		for _, key := range []any{lease, id} {
			if deadline, ok := h.deadlines.Load(key); ok {
				latest = max(latest, deadline.(time.Duration))
			}
		}
	}
	return latest
}

func (h *fakeHost) Note() string {
	note, _ := h.note.Load().(string)
	return note
}

func (h *fakeHost) SetNote(note string) error {
	h.note.Store(note)
	return nil
}

func (h *fakeHost) Admitted(id, lease string) bool {
	admitted, _ := h.leases.Load(id)
	return admitted == lease
}

func (h *fakeHost) Detach() error {
	h.detaching.Lock()
	defer h.detaching.Unlock()
	return nil
}

func (in *fakeInstance) Settle(context.Context) {
	in.host.loading.Lock()
	defer in.host.loading.Unlock()
}

func (h *fakeHost) Recover(context.Context) (found []worker.Instance, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, in := range h.instances {
		if in.Err() == nil { // One that has ended is taken out a moment later.
			found = append(found, in)
		}
	}
	return found, nil
}

func (h *fakeHost) all() []worker.Instance {
	found, _ := h.Recover(context.Background())
	return found
}

// fakeState is all that a fake actor remembers.
type fakeState struct {
	Count    int
	SeedSize int
	Sessions map[string]*fakeSession
}

type fakeInstance struct {
	host *fakeHost
	plan life.Plan
	// writer is set once opened is closed, and last during a handover.
	writer       *snapshot.Writer
	opened       chan struct{}
	last         *fakeCut
	exited       chan int
	logs, events *outlog.Log
	commands     *command.Set
	server       *portServer
	ctx          context.Context
	end          context.CancelCauseFunc
	// rounds counts the Rounds that have begun.
	rounds atomic.Int32
	// departing is set from a Depart until a Thaw.
	departing atomic.Bool
	// started is the time of its first Thaw, by which a new leader dates the loss before it.
	started atomic.Value

	mu    sync.Mutex // Held for all of the last cut.
	state fakeState
}

func (h *fakeHost) Rebuild(ctx context.Context, plan life.Plan) (worker.Instance, error) {
	head := plan.Head
	if err := head.Locked(); err != nil {
		return nil, err
	}
	head.Epoch, head.Generation = plan.Epoch, plan.From.Generation
	if err := h.read(ctx); err != nil {
		return nil, err
	}
	if head.Spec.Args[0] == "missing" {
		return nil, &actor.StartError{Err: errors.New("missing: no such command")}
	}
	if head.Spec.Args[0] == "large" {
		if err := h.pass(ctx, &h.large); err != nil {
			return nil, err
		}
	}
	if _, cursed := h.cursed.Load(head.ID); cursed || h.broken.Load() {
		return nil, errors.New("the disk is on fire")
	}
	saved, err := h.repo.Heads.Open(ctx, head, plan.From)
	if err != nil {
		return nil, err
	}
	in := &fakeInstance{host: h, plan: plan, opened: make(chan struct{}), exited: make(chan int, 1), state: fakeState{Sessions: map[string]*fakeSession{}}}
	in.ctx, in.end = context.WithCancelCause(context.Background())
	for space, t := range map[string]**outlog.Log{outlog.LogSpace: &in.logs, outlog.EventSpace: &in.events} {
		if *t, err = outlog.Open(filepath.Join(h.dir, format.NewID()), 1<<20); err != nil {
			return nil, err
		}
		if err := (*t).Load(ctx, saved.Space(space)); err != nil {
			return nil, err
		}
	}
	if head.Generation > 0 {
		err = json.Unmarshal(saved.State, &in.state)
	} else if head.Spec.Seeded {
		var seed bytes.Buffer
		err = h.repo.Packs.WithRing(head.Ring).GetSeed(ctx, head.ID, &seed)
		in.state.SeedSize = seed.Len()
	}
	if err = errors.Join(err, in.events.AppendEvent(outlog.Event{Kind: "start", Message: fmt.Sprint("epoch ", head.Epoch)})); err != nil {
		return nil, err
	}
	var processes []command.Process
	for _, s := range in.state.Sessions {
		s.in, processes = in, append(processes, s)
	}
	dir, err := os.MkdirTemp(h.dir, "")
	in.commands = command.NewSet(in.ctx, command.Config{Dir: dir, Epoch: head.Epoch, Spawn: in.spawn, Fail: in.end})
	if err := errors.Join(err, in.commands.Load(ctx, saved), in.commands.Adopt(processes)); err != nil {
		return nil, err
	}
	in.server = newServer(in.ctx, in)
	context.AfterFunc(in.ctx, func() {
		in.logs.Close()
		in.events.Close()
		in.commands.Close()
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.instances[head.ID] == in {
			delete(h.instances, head.ID)
		}
	})
	return in, nil
}

func (in *fakeInstance) ID() string { return in.plan.Head.ID }

func (in *fakeInstance) Ring() *keyring.Ring { return in.plan.Head.Ring }

func (in *fakeInstance) Spec() spec.Actor { return in.plan.Head.Spec }

func (in *fakeInstance) Logs() *outlog.Log { return in.logs }

func (in *fakeInstance) Events() *outlog.Log { return in.events }

func (in *fakeInstance) Done() <-chan struct{} { return in.ctx.Done() }

func (in *fakeInstance) Err() error { return context.Cause(in.ctx) }

func (in *fakeInstance) Exited() <-chan int { return in.exited }

func (in *fakeInstance) Status() actor.Status {
	now := in.plan.From
	select {
	case <-in.opened:
		now = in.writer.Head().Latest()
	default:
	}
	started, _ := in.started.Load().(time.Time)
	return actor.Status{
		Waiting: in.host.fetching.Load(), Epoch: in.plan.Epoch, Generation: now.Generation, CutAt: now.CutAt,
		RestoredFrom: in.plan.From.Generation, Memory: 1 << 20, Started: started, Surplus: in.host.surplus.Load(),
	}
}

// A fakeCut is uploaded, and keeps its actor stopped until it is closed.
type fakeCut struct {
	*snapshot.Upload
	close func(committed bool)
}

func (in *fakeInstance) cut(ctx context.Context, last bool) (*fakeCut, error) {
	if in.host.unsavable.Load() {
		return nil, errors.New("cannot save an io_uring")
	}
	select {
	case <-in.opened:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	in.mu.Lock()
	logs, events := in.logs.Mark(), in.events.Mark()
	in.commands.Mark(0, last)
	c := &fakeCut{close: func(committed bool) {
		if committed {
			logs.Committed()
			events.Committed()
		}
		in.commands.Settle(committed)
		in.mu.Unlock()
	}}
	state, err := json.Marshal(in.state)
	if err = errors.Join(err, in.Err()); err == nil {
		c.Upload, err = in.writer.Upload(ctx, snapshot.Cut{State: state, At: time.Now(), Changes: append(in.commands.Changes(), logs.Change(outlog.LogSpace), events.Change(outlog.EventSpace))})
	}
	if err != nil {
		c.close(false)
		return nil, err
	}
	return c, nil
}

func (in *fakeInstance) save(ctx context.Context, opts snapshot.CommitOptions) (uint64, error) {
	c, err := in.cut(ctx, opts.ExitCode != nil)
	if err != nil {
		return 0, err
	}
	if _, err = in.writer.Commit(in.ctx, c.Upload, opts); err != nil {
		in.end(err)
	}
	c.close(err == nil)
	return c.Generation, err
}

func (in *fakeInstance) Checkpoint(ctx context.Context, name string) (uint64, error) {
	if wait := in.host.beforeCheckpoint.Swap(nil); wait != nil {
		(*wait)()
	}
	return in.save(ctx, snapshot.CommitOptions{Name: name})
}

func (in *fakeInstance) Arrived() []sockets.End { return nil }

func (in *fakeInstance) NetNS() (*os.File, error) { return nil, errors.ErrUnsupported }

func (in *fakeInstance) Rehearsal() bool { return false }

func (in *fakeInstance) Round(ctx context.Context, _ bool, _ ship.Beside) (uint64, error) {
	in.departing.Store(false)
	in.rounds.Add(1)
	for in.host.stalledRounds.Load() {
		if err := timers.Sleep(ctx, 10*time.Millisecond); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (in *fakeInstance) Depart(context.Context) (uint64, error) {
	in.departing.Store(true)
	return 0, nil
}

// Carry holds its caller to the real one's rule.
func (in *fakeInstance) Carry(*sockets.Carry) {
	if !in.departing.Load() {
		in.end(errors.New("told what to carry while a routine cut may be under way"))
	}
}

func (in *fakeInstance) Fence(context.Context) error {
	in.host.leases.Delete(in.ID())
	return nil
}

func (in *fakeInstance) Cut(ctx context.Context, quiet func(), _ ship.Beside) (kept heads.Kept, err error) {
	quiet()
	if in.last, err = in.cut(ctx, true); err != nil {
		return kept, err
	}
	return in.last.Kept(), nil
}

func (in *fakeInstance) Commit(ctx context.Context, to heads.Owner, accepts bool) (heads.Head, error) {
	head, err := in.writer.Commit(ctx, in.last.Upload, snapshot.CommitOptions{Handover: &to, Accepts: accepts})
	if errors.Is(context.Cause(ctx), actor.ErrCommitted) {
		head, err = heads.Head{}, nil
	}
	if err == nil {
		in.commands.Settle(true)
	}
	return head, err
}

func (in *fakeInstance) Exit(ctx context.Context, code int) error {
	_, err := in.save(ctx, snapshot.CommitOptions{ExitCode: &code})
	return err
}

func (in *fakeInstance) Thaw(_ context.Context, head heads.Head) error {
	in.departing.Store(false)
	in.started.CompareAndSwap(nil, time.Now())
	in.host.leases.Store(in.ID(), head.Owner.Lease)
	in.abandon()
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	if in.Err() == nil {
		in.host.instances[in.ID()] = in
	}
	return in.Err()
}

func (in *fakeInstance) ThawUnheard(context.Context, heads.Head, heads.Kept, func()) error {
	return in.Err()
}

func (in *fakeInstance) Hear(head heads.Head, connect func()) error {
	connect()
	return in.Thaw(context.Background(), head)
}

func (in *fakeInstance) End(cause error) {
	in.end(cause)
	in.abandon()
}

func (in *fakeInstance) abandon() {
	if in.last != nil {
		in.last.close(false)
		in.last = nil
	}
}

func (in *fakeInstance) Open(ctx context.Context, head heads.Head) (err error) {
	if err := in.host.read(ctx); err != nil || in.writer != nil { // It may have outlived a worker.
		return err
	}
	head.Ring = in.Ring()
	if in.writer, _, err = in.host.repo.NewWriter(ctx, head); err == nil {
		close(in.opened)
	}
	return err
}

func (h *fakeHost) AddPack(string, string, []byte) error { return nil }

func (h *fakeHost) Warm(context.Context, string) error { return nil }

func (h *fakeHost) Follow([]string) {}

func (h *fakeHost) read(ctx context.Context) error { return h.pass(ctx, &h.slow) }

func (h *fakeHost) pass(ctx context.Context, gate *sync.RWMutex) error {
	h.reading.Add(1)
	defer h.reading.Add(-1)
	for !gate.TryRLock() {
		if err := timers.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	gate.RUnlock()
	return nil
}

// A portServer serves an actor's ports on loopback until ctx ends.
type portServer struct{ addresses map[int]string }

func newServer(ctx context.Context, h http.Handler) *portServer {
	s := &portServer{map[int]string{}}
	listen := func(port int) net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		context.AfterFunc(ctx, func() { l.Close() })
		s.addresses[port] = l.Addr().String()
		return l
	}
	server := &http.Server{Handler: h}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listen(httpPort)) //nolint:errcheck // It ends with the actor.
	echo := listen(echoPort)
	go func() {
		for c, err := echo.Accept(); err == nil; c, err = echo.Accept() {
			go func() {
				defer c.Close()
				io.WriteString(c, "hello ") //nolint:errcheck // The test sees what is missing.
				io.Copy(c, c)               //nolint:errcheck // Likewise.
			}()
		}
	}()
	return s
}

func (in *fakeInstance) Now() actor.Moment { return 0 }

func (in *fakeInstance) Resize(context.Context) error {
	if wait := in.host.beforeResize.Swap(nil); wait != nil {
		(*wait)()
	}
	return nil
}

// TryProgram finds no fault, so that a restart with the command "missing" has to be undone.
func (in *fakeInstance) TryProgram(context.Context, []string) error { return nil }

func (in *fakeInstance) Terminate(context.Context) error { return errors.ErrUnsupported }

func (in *fakeInstance) Activity() (a actor.Activity, _ error) {
	if slices.Contains(in.Spec().Args, "ticks") {
		a.Timers = []time.Duration{0}
	}
	return a, nil
}

func (in *fakeInstance) Save(ctx context.Context, _ actor.Moment) error {
	_, err := in.Checkpoint(ctx, "")
	return err
}

func (in *fakeInstance) Dial(_ context.Context, port int) (net.Conn, error) {
	if address := in.server.addresses[port]; address != "" {
		return net.Dial("tcp", address)
	}
	return nil, syscall.ECONNREFUSED
}

func (in *fakeInstance) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/add", "/count":
		in.mu.Lock()
		defer in.mu.Unlock()
		if r.URL.Path == "/add" {
			in.state.Count++
			_ = in.logs.Append(outlog.Stdout, []byte(strconv.Itoa(in.state.Count)+" "))
		}
		fmt.Fprint(w, in.state.Count)
	case "/seed":
		fmt.Fprint(w, in.state.SeedSize)
	case "/exit":
		in.exited <- 3
		<-in.ctx.Done()
	case "/drop":
		in.host.delivered.Add(1)
		panic(http.ErrAbortHandler)
	case "/hang":
		in.host.delivered.Add(1)
		<-in.ctx.Done()
		panic(http.ErrAbortHandler)
	case "/duplex":
		c := http.NewResponseController(w)
		_ = c.EnableFullDuplex()
		for buf := make([]byte, 64); c.Flush() == nil; {
			n, err := r.Body.Read(buf)
			if _, _ = w.Write(buf[:n]); err != nil {
				return
			}
		}
	case "/websocket":
		c, rw, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		fmt.Fprint(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nhello ")
		_, _ = io.Copy(c, rw)
	default:
		fmt.Fprint(w, r.RequestURI)
	}
}

// A fakeSession is cat, with a pipe of 4 KiB, which exits with 7.
type fakeSession struct {
	in     *fakeInstance
	Name   string
	Pipe   []byte
	Closed bool
	Note   string
	Code   int

	changes atomic.Int32
}

func (in *fakeInstance) Commands() *command.Set { return in.commands }

func (in *fakeInstance) spawn(_ context.Context, cmd command.Spec) (command.Process, error) {
	if cmd.Args[0] != "cat" {
		return nil, errors.New(cmd.Args[0] + ": no such command")
	}
	s := &fakeSession{in: in, Name: cmd.ID, Closed: !cmd.Stdin, Code: 7}
	return s, s.when(in.ctx, func() bool { in.state.Sessions[cmd.ID] = s; return true })
}

// when calls try, between cuts, until it succeeds.
func (s *fakeSession) when(ctx context.Context, try func() bool) error {
	for ; ; time.Sleep(200 * time.Microsecond) {
		s.in.mu.Lock()
		err := errors.Join(ctx.Err(), s.in.ctx.Err())
		done := err != nil || try()
		s.in.mu.Unlock()
		if done {
			return err
		}
	}
}

// change fails twice if the session's name begins with "frozen".
func (s *fakeSession) change(f func()) error {
	if strings.HasPrefix(s.Name, "frozen") && s.changes.Add(1) <= 2 {
		return engine.ErrFrozen
	}
	return s.when(s.in.ctx, func() bool { f(); return true })
}

func (s *fakeSession) ID() string { return s.Name }

func (s *fakeSession) Pid() pidns.ActorPID { return 2 }

func (s *fakeSession) TTY() bool { return false }

func (s *fakeSession) CloseInput() error { return s.change(func() { s.Closed = true }) }

func (s *fakeSession) Retire() error { return s.Forget() }

func (s *fakeSession) Forget() error { return s.change(func() { delete(s.in.state.Sessions, s.Name) }) }

func (s *fakeSession) Resize(rows, cols uint16) error {
	return s.change(func() { s.Note += fmt.Sprintf("%dx%d ", rows, cols) })
}

func (s *fakeSession) SignalGroup(sig syscall.Signal, _ func(bool) error) error {
	return s.change(func() { s.Closed, s.Code = true, 128+int(sig) })
}

func (s *fakeSession) Wait(ctx context.Context) (code int, err error) {
	err = s.when(ctx, func() bool { code = s.Code; return s.Closed })
	return code, err
}

func (s *fakeSession) WriteInputNoting(ctx context.Context, p []byte, wrote func(int)) (n int, err error) {
	err = s.when(ctx, func() bool {
		if step := min(len(p)-n, 4096-len(s.Pipe)); step > 0 {
			s.Pipe, n = append(s.Pipe, p[n:n+step]...), n+step
			wrote(step)
		}
		return n == len(p)
	})
	return n, err
}

func (s *fakeSession) Through(engine.Conduit) {}

func (s *fakeSession) ReadOutput(ctx context.Context, p []byte, deliver func(int, bool) error) error {
	result := io.EOF
	err := s.when(ctx, func() bool {
		n, stderr := 0, s.Note != ""
		if stderr {
			n, s.Note = copy(p, s.Note), ""
		} else {
			n = copy(p, s.Pipe)
			s.Pipe = s.Pipe[n:]
		}
		if n > 0 {
			result = deliver(n, stderr)
		}
		return n > 0 || s.Closed
	})
	return cmp.Or(err, result)
}

func (s *fakeSession) KillFirst() error { return s.SignalGroup(syscall.SIGKILL, nil) }

func (s *fakeSession) ReadAllOutput(ctx context.Context, p []byte, deliver func(int, bool) error) error {
	return s.ReadOutput(ctx, p, deliver)
}

func (in *fakeInstance) Hurry(bool) {
	if stall := in.host.underLock.Swap(nil); stall != nil {
		(*stall)()
	}
}
