package tty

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
)

const keeperName = "stet-tty-keeper"

func init() { reexec.Register(keeperName, serve) }

// ErrUnsettled is returned while a terminal holds something that could not be put
// back as it was. It passes when the terminal's users read.
var ErrUnsettled = errors.New("terminal has unread input or status")

// ErrStarting is returned until the keeper is ready.
var ErrStarting = errors.New("the terminal keeper is starting")

// keeper is this process's connection to its keeper, which starts when first
// needed and ends when the connection does.
var keeper struct {
	sync.Mutex
	conn     *os.File
	starting bool
	err      error // of the last start, until it is reported
}

type reply struct {
	Queues Queues
	Error  string
}

// Peek returns what waits in the terminal, and leaves it there.
func (p Pair) Peek() (Queues, error) {
	modes, err := unix.IoctlGetTermios(p.Master, unix.TCGETS2)
	if err != nil {
		return Queues{}, err
	}
	input := waiting(p.Slave)
	// Input behind a full line discipline could not be put back unprocessed.
	// In canonical mode the line being typed is not counted.
	full := input > disciplineRoom-8 || canonical(modes) && input > disciplineRoom/2 ||
		input > 0 && Poll(p.Master, unix.POLLOUT)&unix.POLLOUT == 0
	switch {
	case full, Poll(p.Master, unix.POLLPRI)&unix.POLLPRI != 0, waiting(p.Master) == disciplineRoom && !p.canRefill():
		return Queues{}, ErrUnsettled
	case input == 0 && waiting(p.Master) == 0 && !p.blocked() && (p.Slave < 0 || !canonical(modes)):
		return Queues{}, nil
	}
	keeper.Lock()
	defer keeper.Unlock()
	if keeper.conn != nil && Poll(int(keeper.conn.Fd()), unix.POLLIN) != 0 {
		keeper.conn.Close() // the keeper has died
		keeper.conn = nil
	}
	if keeper.conn == nil {
		return Queues{}, awaitKeeper()
	}
	ends := []int{p.Master}
	if p.Slave >= 0 {
		ends = append(ends, p.Slave)
	}
	if err := unix.Sendmsg(int(keeper.conn.Fd()), []byte{0}, unix.UnixRights(ends...), nil, unix.MSG_NOSIGNAL); err != nil {
		return Queues{}, fmt.Errorf("ask the terminal keeper: %w", err)
	}
	return receive(keeper.conn)
}

// awaitKeeper has a keeper started. That takes too long for a pause, and its caller
// may be holding off forks. The keeper's lock must be held.
func awaitKeeper() error {
	if err := keeper.err; err != nil {
		keeper.err = nil
		return fmt.Errorf("start the terminal keeper: %w", err)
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

func receive(conn *os.File) (Queues, error) {
	var r reply
	if err := cbor.NewDecoder(conn).Decode(&r); err != nil {
		return Queues{}, fmt.Errorf("hear from the terminal keeper: %w", err)
	}
	if r.Error != "" {
		return Queues{}, errors.New(r.Error)
	}
	return r.Queues, nil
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
		_, err = receive(ours)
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
	for r := (reply{}); out.Encode(r) == nil; {
		oob := make([]byte, unix.CmsgSpace(2*4))
		n, oobn, _, _, err := unix.Recvmsg(0, make([]byte, 1), oob, 0)
		if err != nil || n == 0 {
			return
		}
		r = answer(oob[:oobn])
	}
}

func answer(oob []byte) (r reply) {
	messages, err := unix.ParseSocketControlMessage(oob)
	if err != nil || len(messages) != 1 {
		return reply{Error: "request without a terminal"}
	}
	ends, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(ends) == 0 {
		return reply{Error: "request without a terminal"}
	}
	for _, fd := range ends {
		defer unix.Close(fd)
	}
	ends = append(ends, -1)
	if r.Queues, err = (Pair{ends[0], ends[1]}).takeAndReturn(); err != nil {
		r.Error = err.Error()
	}
	return r
}
