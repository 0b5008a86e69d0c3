package tracee

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// The kernel lets go of a thread the moment that its tracer dies. A call that the stop has just
// interrupted then fails, and injected calls meet the program's own seccomp filter. So the tracer
// is another process, the ptrace server. It makes the requests that the worker sends it and, if the
// worker dies, leaves each thread as a release would. See journal/tracing-by-deputy.md.

const serverName = "stet-tracer"

var ptraceServer *helper.Process

func init() { ptraceServer = helper.New(serverName, serveServer) }

func serveServer(conn *os.File) {
	ptrace.MuteStops()
	priority.Preempt() // Every request is part of some actor's pause.
	// While some are idle, Go leaves a thread its processor through a short wait.
	runtime.GOMAXPROCS(runtime.NumCPU() + 4*maxTracers)
	// It only makes a failure less likely, so a refusal is no error.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0)
	var all sync.WaitGroup
	defer func() {
		defer repeat(10*time.Millisecond, reapServed)()
		defer repeat(ErrandPatience/errandLooks, endErrands())()
		all.Wait()
	}()
	for {
		conns := helper.ReceiveFDs(conn)
		if len(conns) == 0 {
			return
		}
		e := &servedGroup{stopper: stopper{Group: &Group{ctx: context.Background()}}}
		e.parked.Add(len(conns))
		e.mended.Add(len(conns))
		for _, conn := range conns {
			all.Go(func() { e.serve(conn) })
		}
	}
}

// errandLooks is in how many steps [ErrandPatience] is counted, so that a time in which the whole host stood still is only one.
const errandLooks = 10

// endErrands returns a function, for after the worker's death, whose last call ends the connections that hung errands have kept open.
func endErrands() func() {
	looks := 0
	return func() {
		if looks++; looks == errandLooks {
			for g := range serverTracers.Range {
				g.(*serverTracer).giveUp()
			}
		}
	}
}

// giveUp kills the tree if the tracer still waits for requests, as an errand may yet change it.
func (g *serverTracer) giveUp() {
	g.servedMu.Lock()
	defer g.servedMu.Unlock()
	if g.conn >= 0 {
		g.givenUp.Store(true)
		_ = unix.Shutdown(g.conn, unix.SHUT_RD) // It is a socket.
	}
}

// A servedGroup is what the ptrace server holds of one group.
type servedGroup struct {
	stopper
	described sync.Once
	staked    atomic.Bool // See [ptrace.OpStake].
	// These count the tracers that have yet to finish each step after the worker's death.
	parked, mended sync.WaitGroup
}

// A servedThread is a thread that the ptrace server has seized.
type servedThread struct {
	*Thread
	// end is where the last system call of its injected code returns to, or 0 if it is in none.
	end uint64
}

// A serverTracer is one of the ptrace server's tracers.
type serverTracer struct {
	tracer
	served   map[pidns.HostPID]*servedThread
	servedMu sync.Mutex             // Is held to change served, and by other goroutines to read it.
	clones   map[pidns.HostPID]bool // The other threads that it holds.
	root     *os.Process            // It may have ended, and its id be another's.
	pledges  int
	conn     int // It is -1 once that has ended. servedMu guards it.
	givenUp  atomic.Bool
}

func (g *serverTracer) forgetConn() {
	g.servedMu.Lock()
	defer g.servedMu.Unlock()
	g.conn = -1
}

// enforcePledges kills the tree if an errand has died. While one lives, the worker sends no request, and the connection does not end.
func (g *serverTracer) enforcePledges() {
	if g.pledges != 0 {
		g.killTree()
	}
	g.pledges = 0
}

func (g *serverTracer) killTree() {
	if g.root != nil {
		_ = g.root.Kill() // It may have ended.
	}
}

// setRoot takes 0 for none.
func (g *serverTracer) setRoot(pid pidns.HostPID) {
	if g.root != nil {
		_ = g.root.Release() // It only closes a pidfd.
	}
	if g.root = nil; pid != 0 {
		g.root, _ = os.FindProcess(int(pid)) // It cannot fail on Linux.
	}
}

// serve is one tracer. Its thread ends with it, which frees all that it holds.
func (e *servedGroup) serve(conn int) {
	runtime.LockOSThread()
	client := ptrace.Accept(conn)
	defer client.Close()
	g := &serverTracer{conn: conn, served: map[pidns.HostPID]*servedThread{}, clones: map[pidns.HostPID]bool{}}
	g.tracer = tracer{group: e.Group, port: ptrace.Direct{}, holder: pidns.HostPID(unix.Gettid())}
	g.runner.Store(int64(g.holder)) // All that it does is one job.
	serverTracers.Store(g, nil)
	defer serverTracers.Delete(g)
	defer g.setRoot(0)
	defer g.forgetConn()
	hurry(g.holder)
	for list := client.Next(); list != nil; list = client.Next() {
		if list[0].Op == ptrace.OpPledge {
			g.pledges += int(list[0].Data)
			continue
		}
		g.enforcePledges()
		switch list[0].Op {
		case ptrace.OpEnd:
			e.parked.Done()
			e.mended.Done()
			return
		case ptrace.OpBegin:
			r := &list[0]
			e.described.Do(func() { e.options = Options{ClockOffset: time.Duration(r.Addr), Filters: int(r.Data)} })
			r.Result = int(g.holder)
			g.setRoot(r.Tid)
		case ptrace.OpRest:
			if !ptrace.HoldsAny() {
				list[0].Result, e.described = 1, sync.Once{}
				e.staked.Store(false)
				g.servedMu.Lock()
				clear(g.served)
				g.servedMu.Unlock()
				clear(g.clones)
			}
		case ptrace.OpStake:
			e.staked.Store(list[0].Tid != 0)
		default:
			ptrace.RunOperations(list, g.make)
		}
		client.Reply()
	}
	g.forgetConn()
	g.enforcePledges()
	if e.staked.Load() || g.givenUp.Load() {
		g.killTree()
	}
	// No thread goes on before all are parked, or it could rewrite code that runs with no filter.
	g.park()
	e.parked.Done()
	e.parked.Wait()
	for _, w := range g.served {
		if w.state == stopped {
			e.rescue(w.Thread)
			_ = w.setOptions(baseOptions) // See tieToTracer.
		}
	}
	e.mended.Done()
	e.mended.Wait()
}

// make makes a request, and notes what it changes.
func (g *serverTracer) make(r ptrace.Request, buf []byte) (int, error) {
	op, w := r.Op, g.served[r.Tid]
	result, err := ptrace.MakeRequest(r, buf)
	g.servedMu.Lock()
	defer g.servedMu.Unlock()
	switch {
	case err != nil:
	case op == unix.PTRACE_SEIZE:
		g.served[r.Tid] = &servedThread{Thread: &Thread{Tid: r.Tid, tracer: &g.tracer}}
	case op == unix.PTRACE_GETEVENTMSG:
		g.clones[pidns.HostPID(le.Uint64(buf))] = true
	case op == unix.PTRACE_DETACH:
		delete(g.served, r.Tid)
		delete(g.clones, r.Tid)
	case op == ptrace.OpDivert && w != nil:
		copy(amd64.RegsBytes(&w.Regs), buf[amd64.RegsSize:])
		w.Mask, w.end = le.Uint64(buf[2*amd64.RegsSize:]), uint64(r.Addr)
	case op == unix.PTRACE_SETREGS && w != nil:
		w.end = 0
	}
	return result, err
}

// park brings each thread to a stop in its program, with any interrupted call set to restart.
// Injected code first runs to its end. A thread that takes too long is left to itself.
func (g *serverTracer) park() {
	for _, w := range g.served {
		_ = w.ptrace(unix.PTRACE_INTERRUPT, 0) // The poll notices one that is gone.
		var regs unix.PtraceRegs
		if w.getRegs(&regs) != nil {
			continue
		}
		// It has stopped. Nothing reports that again if the worker has collected the stop.
		if e, _ := w.poll(); e == (ptrace.Event{}) && w.end != 0 {
			g.lead(w, e)
		} else if e == (ptrace.Event{}) {
			w.Regs, w.state = regs, stopped
		}
	}
	for b, busy := ptrace.NewBackoff(), true; busy && b.Elapsed() < callLimit; b.Wait() {
		busy = false
		for tid := range g.clones { // Injected code may wait for their end.
			if e, err := ptrace.Peek(g.port, tid); err != nil || e.IsExit() {
				delete(g.clones, tid)
			} else {
				_ = unix.Kill(int(tid), unix.SIGKILL)
			}
		}
		for _, w := range g.served {
			switch {
			case w.state != running:
			case w.end != 0:
				if e, _ := w.poll(); e.IsStop() {
					g.lead(w, e)
				}
				busy = true
			case w.catch() == nil && w.state == running && b.Elapsed() < stragglerLimit:
				status, _ := hostproc.ReadStatus(w.Tid)
				busy = busy || status.State == 'R' || status.State == 't'
			}
		}
	}
}

// lead takes a thread that has stopped in injected code one step further. An error means that it was killed.
func (g *serverTracer) lead(w *servedThread, e ptrace.Event) {
	var regs unix.PtraceRegs
	var info ptrace.Siginfo
	if w.getRegs(&regs) != nil {
		return
	}
	const entering = -int64(unix.ENOSYS)
	sig := e.Signal()
	switch {
	case e.IsSyscall() && regs.Rip == w.end && int64(regs.Rax) != entering, sig != 0 && sig != inject.Doorbell && sig != unix.SIGSTOP:
		if w.putBack() == nil {
			_, _ = ptrace.WaitEvent(g.port, w.Tid, 0) // This drops a fault, which is ours.
			w.state = stopped
		}
		return
	case e.IsSyscall() && regs.Orig_rax == unix.SYS_EXIT_GROUP: // A shield's fuse. The pledges have been kept.
		regs.Orig_rax = unix.SYS_GETPID
		_ = w.setRegs(&regs)
	case e.IsClone():
		if child, err := w.eventMessage(); err == nil {
			g.clones[child] = true
		}
	case sig == inject.Doorbell && w.ptraceBuffer(unix.PTRACE_GETSIGINFO, 0, info[:]) == nil && inject.IsDoorbell(info[:]):
		sig = 0
	}
	// The doorbell must be let in, so that it does not reach the program. Any other signal stays queued.
	if !e.IsSyscall() && (e.Signal() != 0 || !w.awaitsDoorbell()) {
		_ = w.setMask(amd64.AllSignals)
	}
	_ = w.ptrace(unix.PTRACE_SYSCALL, uintptr(sig))
}

// awaitsDoorbell reports whether the thread's batch has let the doorbell in.
func (t *Thread) awaitsDoorbell() bool {
	var mask [8]byte
	return t.ptraceBuffer(unix.PTRACE_GETSIGMASK, 8, mask[:]) == nil && le.Uint64(mask[:])|inject.Unblockable == inject.OnlyDoorbell
}

// Prepare starts what a stop needs, so that the first one need not wait for it.
func Prepare() error {
	tasks()
	_, err := ptraceServer.Conn(time.Minute)
	return err
}
