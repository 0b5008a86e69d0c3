package errand

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/fxamacker/cbor/v2"
	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

const keeperName = "stet-keeper"

// MaxFDs is how many descriptors a job can take.
const MaxFDs = 253

func init() { reexec.Register(keeperName, serve) }

// ErrStarting is returned until the keeper is ready.
var ErrStarting = fmt.Errorf("the keeper is starting: %w", tracee.ErrBusy)

// keeper is this process's connection to its keeper, which starts when first
// needed and ends when the connection does.
var keeper struct {
	sync.Mutex
	conn     *os.File
	starting bool
	err      error // of the last start, until it is reported
}

var jobs = map[string]func(in cbor.RawMessage, fds []int) (any, error){}

// A Job is an errand that needs more logic than a list of calls. It runs in a
// separate process, the keeper, which does one at a time.
type Job[In, Out any] struct{ name string }

type request struct {
	Job string
	In  cbor.RawMessage
}

type reply[Out any] struct {
	Out   Out
	Error string
}

// NewJob registers f, which must not close its descriptors. Call it only to initialise
// a package's variable.
func NewJob[In, Out any](name string, f func(in In, fds []int) (Out, error)) Job[In, Out] {
	jobs[name] = func(raw cbor.RawMessage, fds []int) (any, error) {
		var in In
		if err := cbor.Unmarshal(raw, &in); err != nil {
			return nil, err
		}
		return f(in, fds)
	}
	return Job[In, Out]{name}
}

// Run does the job behind the shield, on copies of the descriptors.
func (j Job[In, Out]) Run(shield Shield, in In, fds ...int) (out Out, err error) {
	keeper.Lock()
	defer keeper.Unlock()
	if keeper.conn != nil && hungUp(keeper.conn) {
		keeper.conn.Close()
		keeper.conn = nil
	}
	if keeper.conn == nil {
		return out, awaitKeeper()
	}
	err = shield(func() (err error) {
		if err = j.ask(keeper.conn, in, fds); err == nil {
			out, err = receive[Out](keeper.conn)
		}
		return err
	})
	return out, err
}

func hungUp(conn *os.File) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(conn.Fd())}}, 0)
	return n > 0
}

func (j Job[In, Out]) ask(conn *os.File, in In, fds []int) error {
	raw, err := cbor.Marshal(in)
	if err == nil {
		err = unix.Sendmsg(int(conn.Fd()), []byte{0}, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL)
	}
	if err == nil {
		err = cbor.NewEncoder(conn).Encode(request{j.name, raw})
	}
	if err != nil {
		return fmt.Errorf("ask the keeper: %w", err)
	}
	return nil
}

// awaitKeeper has a keeper started. That takes too long for a pause, and its caller
// may be holding off forks. The keeper's lock must be held.
func awaitKeeper() error {
	if err := keeper.err; err != nil {
		keeper.err = nil
		return fmt.Errorf("start the keeper: %w", err)
	}
	if !keeper.starting {
		keeper.starting = true
		go func() {
			conn, err := startKeeper()
			keeper.Lock()
			defer keeper.Unlock()
			keeper.conn, keeper.err, keeper.starting = conn, err, false
		}()
	}
	return ErrStarting
}

func receive[Out any](conn *os.File) (Out, error) {
	var r reply[Out]
	if err := cbor.NewDecoder(conn).Decode(&r); err != nil {
		return r.Out, fmt.Errorf("hear from the keeper: %w", err)
	}
	if r.Error != "" {
		return r.Out, errors.New(r.Error)
	}
	return r.Out, nil
}

// startKeeper returns once the keeper is ready, so that it never begins a
// request long after the caller has died and the actor has run on.
func startKeeper() (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "keeper"), os.NewFile(uintptr(pair[1]), "worker")
	cmd := reexec.Command(keeperName)
	cmd.Stdin, cmd.Dir = theirs, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // and no signal at the parent's death
	err = cmd.Start()
	theirs.Close()
	if err == nil {
		go cmd.Wait() //nolint:errcheck // Its end shows on the connection.
		_, err = receive[any](ours)
	}
	if err != nil {
		ours.Close()
		return nil, err
	}
	return ours, nil
}

// serve is the keeper. It answers requests on its standard input.
func serve() {
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	out := cbor.NewEncoder(os.Stdin)
	for r := (reply[any]{}); out.Encode(r) == nil; {
		oob := make([]byte, unix.CmsgSpace(MaxFDs*4))
		n, oobn, _, _, err := unix.Recvmsg(0, make([]byte, 1), oob, 0)
		var req request
		if err != nil || n == 0 || cbor.NewDecoder(os.Stdin).Decode(&req) != nil {
			return
		}
		r = reply[any]{}
		if r.Out, err = answer(req, oob[:oobn]); err != nil {
			r.Error = err.Error()
		}
	}
}

func answer(req request, oob []byte) (any, error) {
	messages, err := unix.ParseSocketControlMessage(oob)
	if err != nil || len(messages) != 1 {
		return nil, errors.New("request without a descriptor")
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	for _, fd := range fds {
		defer unix.Close(fd)
	}
	return jobs[req.Job](req.In, fds)
}
