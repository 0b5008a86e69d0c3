package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// patience bounds each wait for the kernel to move packets over loopback.
const patience = 20 * time.Second

// Restored holds the sockets of a restore until the actor has them.
type Restored struct {
	sb     *sandbox.Sandbox
	procs  map[pidns.ActorPID]*tracee.Process
	state  *State
	tcp    []*TCP // those of the state, as they are to be restored
	lastID uint64

	fds    map[uint64]int
	spares map[kind][]int
	made   map[kind]int
	unix   map[uint64]*Unix
	files  map[uint64]int    // the file that a Unix socket is bound to
	peers  map[uint64]uint64 // whom a Unix socket is connected to so far
}

// Restore makes the sockets again in a new sandbox, whose addresses must be up.
// The processes, by the pids that the actor sees, must be stopped and still have
// init's credentials and root. They are left with no new descriptor.
//
// The sockets block, and are complete only after Fill. Connections to the outside are reset,
// unless arrive keeps them. That may be nil.
func Restore(sb *sandbox.Sandbox, st *State, procs map[pidns.ActorPID]*tracee.Process, arrive *Arrival) (*Restored, error) {
	r := newRestored(sb, st, procs)
	if st == nil {
		r.state = &State{}
	}
	if r.tcp = dropped(r.state.TCP); arrive != nil && arrive.Failover {
		r.tcp = replaced(r.tcp, r.state.Relayed)
	} else if arrive != nil {
		r.tcp = r.carried(r.state.TCP)
	}
	err := nscall.InNamespace(sb, "net", func() error {
		// This comes before any netlink socket could hear of it.
		if slices.ContainsFunc(r.tcp, (*TCP).far) {
			if err := routeMarkedInside(); err != nil {
				return fmt.Errorf("route outside connections: %w", err)
			}
		}
		for _, n := range r.state.Netlink {
			if err := r.restoreNetlink(n); err != nil {
				return fmt.Errorf("netlink: %w", err)
			}
		}
		return errors.Join(r.restoreUnix(), r.restoreTCP(), r.restoreUDP())
	})
	if r.closeSpares(); err == nil {
		err = r.restoreNested()
	}
	if err != nil {
		if r.Close(); arrive != nil && arrive.Failover && len(r.state.Relayed) > 0 {
			err = fmt.Errorf("%w: %w", ErrRelayed, err)
		}
		return nil, fmt.Errorf("restore sockets: %w", err)
	}
	if arrive != nil {
		arrive.Take(r.takeRelayed())
	}
	return r, nil
}

// newRestored goes on from [Prepare], if that has been called.
func newRestored(sb *sandbox.Sandbox, st *State, procs map[pidns.ActorPID]*tracee.Process) *Restored {
	if st != nil && st.begun != nil {
		st.begun.procs = procs
		return st.begun
	}
	return &Restored{
		sb: sb, procs: procs, state: st, spares: map[kind][]int{}, made: map[kind]int{}, lastID: firstRestoredID,
		fds: map[uint64]int{}, unix: map[uint64]*Unix{}, files: map[uint64]int{}, peers: map[uint64]uint64{},
	}
}

func (r *Restored) closeSpares() {
	for _, fds := range r.spares {
		closeAll(fds)
	}
	clear(r.spares)
}

// FD returns the worker's descriptor for the socket that had the inode, or -1.
// It is valid until Close.
func (r *Restored) FD(inode uint64) int {
	if fd, ok := r.fds[inode]; ok {
		return fd
	}
	return -1
}

// Fill puts the queued messages back in the Unix sockets. For each reference
// that Capture was given, passed returns a descriptor that remains its own.
func (r *Restored) Fill(passed func(ref int) int) error {
	if err := r.fillUnix(passed); err != nil {
		return fmt.Errorf("restore sockets: %w", err)
	}
	return nil
}

// Close lets go of the worker's descriptors.
func (r *Restored) Close() {
	for _, fds := range []map[uint64]int{r.fds, r.files} {
		for _, fd := range fds {
			unix.Close(fd)
		}
		clear(fds)
	}
}

func (r *Restored) init() *tracee.Process { return r.procs[1] }

// take moves descriptors from a process to the worker. It returns the ones that it got also with an error.
func take(p *tracee.Process, inner ...int) (fds []int, err error) {
	var closes []inject.Call
	for _, number := range inner {
		fd, err := p.TakeFD(number)
		if err != nil {
			return fds, err
		}
		fds, closes = append(fds, fd), append(closes, inject.NewCall(unix.SYS_CLOSE, number))
	}
	return fds, p.Run(closes...)
}

// actorSocket returns a new socket with the actor's credentials.
func (r *Restored) actorSocket(k kind) (int, error) {
	if len(r.spares[k]) == 0 {
		if err := r.makeSpares(k); err != nil {
			return -1, fmt.Errorf("create socket: %w", err)
		}
	}
	fd := r.spares[k][0]
	r.spares[k] = r.spares[k][1:]
	return fd, nil
}

// makeSpares has init make many sockets in one stop. That is quicker, and their
// inode numbers rise, from which the next cut tells the order of an accept queue.
func (r *Restored) makeSpares(k kind) (err error) {
	many := min(max(8, r.made[k]), atOnce)
	r.made[k] += many
	r.spares[k], err = collect(r.init(), slices.Repeat([]inject.Call{inject.NewCall(unix.SYS_SOCKET, k.family, k.typ, k.protocol)}, many))
	return err
}

// collect has a process make calls that each return a descriptor, and moves those to the worker.
// It returns the ones that it got also with an error.
func collect(p *tracee.Process, calls []inject.Call) ([]int, error) {
	results, err := p.Batch(calls)
	var inner []int
	for _, result := range results {
		if err = cmp.Or(err, result.Err); result.Err == nil {
			inner = append(inner, int(result.Value))
		}
	}
	fds, errTake := take(p, inner...)
	return fds, cmp.Or(err, errTake)
}

// create makes c's socket, ready for bind.
func (r *Restored) create(c *Common) (int, error) {
	fd, err := r.socketIn(c.Net, c.kind())
	if err != nil {
		return -1, err
	}
	r.fds[c.ID] = fd
	return fd, c.setOptions(fd, true)
}

// accept takes n connections that wait at a listener, with the actor's credentials.
// It returns the ones that it got also with an error.
func (r *Restored) accept(listener, n int) (fds []int, err error) {
	err = lend(r.init(), []int{listener}, func(given []int) (err error) {
		fds, err = collect(r.init(), slices.Repeat([]inject.Call{inject.NewCall(unix.SYS_ACCEPT, given[0], nil, nil)}, n))
		return err
	})
	if err != nil {
		err = fmt.Errorf("accept: %w", err)
	}
	return fds, err
}

// lend gives a process copies of descriptors for the length of f.
func lend(p *tracee.Process, fds []int, f func(given []int) error) error {
	given, err := p.GiveFDs(fds)
	if err != nil {
		return err
	}
	err = f(given)
	var closes []inject.Call
	for _, fd := range given {
		closes = append(closes, inject.NewCall(unix.SYS_CLOSE, fd))
	}
	return errors.Join(err, p.Run(closes...))
}

// complete gives a socket whose queues are full everything else that it had.
func (r *Restored) complete(c *Common) error {
	fd := r.fds[c.ID]
	if err := unix.Fchown(fd, int(r.sb.IDMap().Outer(uint32(c.UID))), int(r.sb.IDMap().Outer(uint32(c.GID)))); err != nil {
		return fmt.Errorf("set owner: %w", err)
	}
	for how, shut := range map[int]bool{unix.SHUT_RD: c.ShutRead, unix.SHUT_WR: c.ShutWrite} {
		// A socket that is not connected complains, but obeys.
		if shut {
			if err := unix.Shutdown(fd, how); err != nil && !errors.Is(err, unix.ENOTCONN) {
				return fmt.Errorf("shut down: %w", err)
			}
		}
	}
	return c.finish(fd)
}

// await waits for one of the events, or an error, at fd.
func await(fd int, events int16) error {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, int(patience.Milliseconds()))
		switch {
		case errors.Is(err, unix.EINTR):
		case err == nil && n == 0:
			return unix.ETIMEDOUT
		default:
			return err
		}
	}
}

// until calls f until it returns something other than again, or patience runs out.
func until(again error, f func() error) error {
	deadline := time.Now().Add(patience)
	for rest := 50 * time.Microsecond; ; rest = min(2*rest, 10*time.Millisecond) {
		if err := f(); !errors.Is(err, again) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(rest)
	}
}

// send writes a datagram, or all of a stream's bytes, without waiting.
func send(fd int, to, data, control []byte) error {
	for {
		n, err := newHeader(to, data, control).call(unix.SYS_SENDMSG, fd, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if err != nil {
			return fmt.Errorf("refill queue: %w", err)
		}
		if data, control = data[n:], nil; len(data) == 0 {
			return nil
		}
	}
}

// Reset cuts a TCP connection off at once, whoever else holds its socket, and tells its peer.
func Reset(fd int) error { return disconnect(fd) }

// disconnect dissolves a socket's connection. For TCP that sends a reset.
func disconnect(fd int) error {
	return putAddress(unix.SYS_CONNECT, fd, make([]byte, unix.SizeofSockaddrInet6))
}
