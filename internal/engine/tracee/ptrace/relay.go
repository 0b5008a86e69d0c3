package ptrace

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A Relay is the port to one of the ptrace server's threads. One goroutine at a time may use it.
type Relay struct {
	conn    int
	Tid     pidns.HostPID // Of that thread.
	server  *helper.Process
	link    *os.File // The connection that it was started through.
	cpu     int      // That the thread is bound to, or -1.
	message *[LargestMessage]byte
}

// Empty reports whether it is the zero relay, which leads nowhere yet.
func (r *Relay) Empty() bool { return r.message == nil }

// ErrNoServer is the error of every request once the ptrace server has died, which frees the tracees.
var ErrNoServer = fmt.Errorf("the process that traces actors has ended: %w", obstacle.Busy)

// A Tree is what the ptrace server must know in order to release a group by itself.
type Tree struct {
	Root pidns.HostPID
	// ClockOffset is the tree's monotonic clock less the caller's.
	ClockOffset time.Duration
	// Filters is the number of seccomp filters that are not the programs' own.
	Filters int
}

// Dial has the ptrace server, which may take up to limit to start, run n tracers for one group.
func Dial(server *helper.Process, n int, limit time.Duration, tree Tree) (relays []*Relay, err error) {
	conn, err := server.Conn(limit)
	if errors.Is(err, helper.ErrStarting) {
		return nil, fmt.Errorf("%w: %w", err, obstacle.Busy)
	} else if err != nil {
		return nil, err
	}
	if n == 1 {
		relays = takeSpare(conn)
	}
	var far []int
	for len(relays) < n && err == nil {
		var pair [2]int
		if pair, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0); err == nil {
			relays, far = append(relays, &Relay{conn: pair[0], server: server, link: conn, cpu: -1, message: Messages.Get().(*[LargestMessage]byte)}), append(far, pair[1])
			err = errors.Join(unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 1000}),
				unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_SNDBUF, LargestMessage), // The kernel doubles it.
				unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUF, LargestMessage))
		}
	}
	if err == nil && len(far) > 0 && helper.SendFDs(conn, far...) != nil {
		err = ErrNoServer
	}
	for _, fd := range far {
		unix.Close(fd)
	}
	for _, r := range relays {
		if err == nil {
			var tid int
			tid, err = AskOne(r, Request{Op: OpBegin, Tid: tree.Root, Addr: uintptr(tree.ClockOffset), Data: uintptr(tree.Filters)}, nil)
			r.Tid = pidns.HostPID(tid)
		}
	}
	if err != nil {
		for _, r := range relays {
			r.end()
		}
		return nil, err
	}
	return relays, nil
}

// spares are relays to tracers that hold nothing. Starting and ending a thread would cost more than a small stop.
var spares = make(chan *Relay, 8)

// takeSpare returns one relay to the ptrace server behind conn, or none.
func takeSpare(conn *os.File) []*Relay {
	for {
		select {
		case r := <-spares:
			if r.link == conn {
				return []*Relay{r}
			}
			r.end()
		default:
			return nil
		}
	}
}

// Retire ends the tracer, or keeps it as a spare if it may be idle and turns out to be.
func (r *Relay) Retire(idle bool) {
	if r.Empty() {
		return
	}
	if idle {
		if rested, _ := AskOne(r, Request{Op: OpRest}, nil); rested == 1 { // After an error it is ended.
			select {
			case spares <- r:
				return
			default:
			}
		}
	}
	r.end()
}

// Join puts the ptrace server's thread and the caller's, which must be locked, on one processor until leave.
// They take turns, and waking another processor for each would cost more than the request.
// It only saves time, so a refusal is no error.
func (r *Relay) Join() (leave func()) {
	if r.Empty() {
		return func() {}
	}
	var here, anywhere unix.CPUSet
	cpu := currentCPU()
	if here.Set(cpu); cpu != r.cpu {
		_, r.cpu = unix.SchedSetaffinity(int(r.Tid), &here), cpu
	}
	if unix.SchedGetaffinity(0, &anywhere) != nil {
		return func() {}
	}
	_ = unix.SchedSetaffinity(0, &here)
	return func() { _ = unix.SchedSetaffinity(0, &anywhere) }
}

// Send is the first half of an exchange.
func (r *Relay) Send(list []Operation) error {
	return send(r.conn, appendRequests(r.message[:0], list))
}

// FD returns the connection. The ptrace server takes its end for the caller's death.
func (r *Relay) FD() int { return r.conn }

// TellPledge makes an OpPledge request on a copy of a relay's connection.
func TellPledge(conn, change int) {
	message := appendHeader(nil, [5]int{OpPledge, 0, 0, change})
	for errors.Is(unix.Send(conn, message, unix.MSG_NOSIGNAL), unix.EINTR) { // A ptrace server that has died kills nothing.
	}
}

func (r *Relay) exchange(list []Operation) {
	var reply []byte
	if r.Send(list) == nil {
		if reply = receiveAtOnce(r.conn, r.message[:]); reply == nil {
			reply = r.await()
		}
	}
	for i := range list {
		e := &list[i]
		if len(reply) == 0 {
			e.Err = ErrNoServer
			continue
		}
		var w [5]int
		if w, reply = cutHeader(reply); w[1] != 0 {
			e.Err = unix.Errno(w[1])
		} else {
			e.Result = w[0]
			reply = reply[copy(e.Buf, reply[:e.written(len(e.Buf), e.Result)]):]
		}
	}
}

// ServerPatience is how long the ptrace server may leave an exchange unanswered. Its death frees the
// tracees, but may show in every program that is stopped just then, so this is a last resort.
var ServerPatience = 3 * time.Second

// A read times out within a few ticks. If it took longer than longestRead, this process stood still, and the ptrace server may have too.
const LongestRead = 50 * time.Millisecond

// await returns the reply, or nil at the end of the connection. It kills a ptrace server that takes too long.
func (r *Relay) await() []byte {
	for left := ServerPatience; left > 0; {
		began := time.Now()
		if reply, again := tryReceive(r.conn, r.message[:]); !again {
			return reply
		}
		if left -= min(time.Since(began), LongestRead); left < ServerPatience*2/3 {
			abortSeize(r.Tid)
		}
		r.ContinueServer(ServerPatience - left)
	}
	r.KillServer(ServerPatience)
	return receive(r.conn, r.message[:])
}

// ContinueServer lets a ptrace server go on that has been silent for long enough to have been stopped by a signal.
func (r *Relay) ContinueServer(waited time.Duration) {
	if waited < helper.ContinueAfter {
		return
	}
	if status, _ := hostproc.ReadStatus(r.Tid); status.State == 'T' { // One that has gone is not stopped.
		r.server.Continue(r.link)
	}
}

func (r *Relay) KillServer(waited time.Duration) {
	slog.Error("killing the process that traces actors, because it does not answer", "waited", waited)
	r.server.Kill(r.link)
}

// end has the ptrace server's thread end, and so let go of whatever it still holds.
func (r *Relay) end() {
	_ = send(r.conn, appendHeader(r.message[:0], [5]int{OpEnd})) // It may be gone already.
	unix.Close(r.conn)
	Messages.Put(r.message)
}

// A seize waits without a limit for an exec in that process, and no signal ends the wait. The exec in turn waits
// for its file, and for tracers to reap the threads that it has killed. See journal/bugs/a-seize-waits-for-an-exec.md.

// abortSeize makes the seize fail that the ptrace server's thread tid waits in, if any. The kernel restarts that
// call after an interrupt, so the thread is stopped and given options that no kernel takes.
func abortSeize(tid pidns.HostPID) {
	const patience = 500 * time.Millisecond
	if nr, args, ok := hostproc.SleepingCall(tid); !ok || nr != unix.SYS_PTRACE || args[0] != unix.PTRACE_SEIZE {
		return
	}
	_ = helper.OnOwnThread(func() error { // After an error the seize waits on, and the caller comes again.
		if err := unix.PtraceSeize(int(tid)); err != nil {
			return err
		}
		var regs unix.PtraceRegs
		err := unix.PtraceInterrupt(int(tid))
		for b := NewBackoff(); err == nil && unix.PtraceGetRegs(int(tid), &regs) != nil && b.Elapsed() < patience; {
			b.Wait()
		}
		if regs.Orig_rax == unix.SYS_PTRACE && regs.Rdi == unix.PTRACE_SEIZE && regs.Rax == amd64.RestartAlways {
			regs.R10 = ^uint64(0)
			_ = unix.PtraceSetRegs(int(tid), &regs) // Likewise.
		}
		return unix.PtraceDetach(int(tid))
	})
}
