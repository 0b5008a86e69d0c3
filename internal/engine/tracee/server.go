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
)

// The kernel lets go of a thread the moment that its tracer dies. A call that the stop has just
// interrupted then fails, and injected calls meet the program's own seccomp filter. So the tracer
// is another process, the ptrace server. It makes the requests that the worker sends it and, if the
// worker dies, leaves each thread as a release would. See journal/tracing-by-deputy.md.

const serverName = "stet-tracer"

var ptraceServer *helper.Process

func init() { ptraceServer = helper.New(serverName, serveServer) }

func serveServer(conn *os.File) {
	muteStops()
	priority.Preempt() // Every request is part of some actor's pause.
	// While some are idle, Go leaves a thread its processor through a short wait.
	runtime.GOMAXPROCS(runtime.NumCPU() + 4*maxTracers)
	// It only makes a failure less likely, so a refusal is no error.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0)
	var all sync.WaitGroup
	defer func() {
		defer repeat(10*time.Millisecond, reapServed)()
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

// A servedGroup is what the ptrace server holds of one group.
type servedGroup struct {
	stopper
	described sync.Once
	staked    atomic.Int64 // See opStake.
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
	root     pidns.HostPID
	pledges  int
}

// enforcePledges kills the tree if an errand has died. While one lives, the worker sends no request, and the connection does not end.
func (g *serverTracer) enforcePledges() {
	if g.pledges != 0 && g.root != 0 {
		_ = unix.Kill(int(g.root), unix.SIGKILL) // It may have ended.
	}
	g.pledges = 0
}

// serve is one tracer. Its thread ends with it, which frees all that it holds.
func (e *servedGroup) serve(conn int) {
	runtime.LockOSThread()
	client := Accept(conn)
	defer client.Close()
	g := &serverTracer{served: map[pidns.HostPID]*servedThread{}, clones: map[pidns.HostPID]bool{}}
	g.tracer = tracer{group: e.Group, port: direct{}, holder: pidns.HostPID(unix.Gettid())}
	g.runner.Store(int64(g.holder)) // All that it does is one job.
	serverTracers.Store(g, nil)
	defer serverTracers.Delete(g)
	hurry(g.holder)
	for list := client.Next(); list != nil; list = client.Next() {
		if list[0].op == opPledge {
			g.pledges += int(list[0].data)
			continue
		}
		g.enforcePledges()
		switch list[0].op {
		case opEnd:
			e.parked.Done()
			e.mended.Done()
			return
		case opBegin:
			r := &list[0]
			e.described.Do(func() { e.options = Options{ClockOffset: time.Duration(r.addr), Filters: int(r.data)} })
			r.result, g.root = int(g.holder), r.tid
		case opRest:
			if !holdsAny() {
				list[0].result, e.described = 1, sync.Once{}
				e.staked.Store(0)
				g.servedMu.Lock()
				clear(g.served)
				g.servedMu.Unlock()
				clear(g.clones)
			}
		case opStake:
			e.staked.Store(int64(list[0].tid))
		default:
			runOperations(list, g.make)
		}
		client.Reply()
	}
	g.enforcePledges()
	if root := e.staked.Load(); root != 0 {
		_ = unix.Kill(int(root), unix.SIGKILL) // It may have ended.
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
func (g *serverTracer) make(r request, buf []byte) (int, error) {
	op, w := r.op, g.served[r.tid]
	result, err := makeRequest(r, buf)
	g.servedMu.Lock()
	defer g.servedMu.Unlock()
	switch {
	case err != nil:
	case op == unix.PTRACE_SEIZE:
		g.served[r.tid] = &servedThread{Thread: &Thread{Tid: r.tid, tracer: &g.tracer}}
	case op == unix.PTRACE_GETEVENTMSG:
		g.clones[pidns.HostPID(le.Uint64(buf))] = true
	case op == unix.PTRACE_DETACH:
		delete(g.served, r.tid)
		delete(g.clones, r.tid)
	case op == opDivert && w != nil:
		copy(regsBytes(&w.Regs), buf[regsSize:])
		w.Mask, w.end = le.Uint64(buf[2*regsSize:]), uint64(r.addr)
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
		if e, _ := w.poll(); e == (event{}) && w.end != 0 {
			g.lead(w, e)
		} else if e == (event{}) {
			w.Regs, w.state = regs, stopped
		}
	}
	for b, busy := newBackoff(), true; busy && b.elapsed() < callLimit; b.wait() {
		busy = false
		for tid := range g.clones { // Injected code may wait for their end.
			if e, err := peek(g.port, tid); err != nil || e.isExit() {
				delete(g.clones, tid)
			} else {
				_ = unix.Kill(int(tid), unix.SIGKILL)
			}
		}
		for _, w := range g.served {
			switch {
			case w.state != running:
			case w.end != 0:
				if e, _ := w.poll(); e.isStop() {
					g.lead(w, e)
				}
				busy = true
			case w.catch() == nil && w.state == running && b.elapsed() < stragglerLimit:
				status, _ := ReadStatus(w.Tid)
				busy = busy || status.State == 'R' || status.State == 't'
			}
		}
	}
}

// lead takes a thread that has stopped in injected code one step further. An error means that it was killed.
func (g *serverTracer) lead(w *servedThread, e event) {
	var regs unix.PtraceRegs
	var info Siginfo
	if w.getRegs(&regs) != nil {
		return
	}
	const entering = -int64(unix.ENOSYS)
	sig := e.signal()
	switch {
	case e.isSyscall() && regs.Rip == w.end && int64(regs.Rax) != entering, sig != 0 && sig != doorbell && sig != unix.SIGSTOP:
		if w.putBack() == nil {
			_, _ = waitEvent(g.port, w.Tid, 0) // This drops a fault, which is ours.
			w.state = stopped
		}
		return
	case e.isSyscall() && regs.Orig_rax == unix.SYS_EXIT_GROUP: // A shield's fuse. The pledges have been kept.
		regs.Orig_rax = unix.SYS_GETPID
		_ = w.setRegs(&regs)
	case e.isClone():
		if child, err := w.eventMessage(); err == nil {
			g.clones[child] = true
		}
	case sig == doorbell && w.ptraceBuffer(unix.PTRACE_GETSIGINFO, 0, info[:]) == nil && isDoorbell(info[:]):
		sig = 0
	}
	// The doorbell must be let in, so that it does not reach the program. Any other signal stays queued.
	if !e.isSyscall() && (e.signal() != 0 || !w.awaitsDoorbell()) {
		_ = w.setMask(allSignals)
	}
	_ = w.ptrace(unix.PTRACE_SYSCALL, uintptr(sig))
}

// awaitsDoorbell reports whether the thread's batch has let the doorbell in.
func (t *Thread) awaitsDoorbell() bool {
	var mask [8]byte
	return t.ptraceBuffer(unix.PTRACE_GETSIGMASK, 8, mask[:]) == nil && le.Uint64(mask[:])|unblockable == onlyDoorbell
}

// Prepare starts what a stop needs, so that the first one need not wait for it.
func Prepare() error {
	tasks()
	_, err := ptraceServer.Conn(time.Minute)
	return err
}
