package tracee

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The parent of a vfork cannot stop until its child executes or exits, which usually takes a
// moment. While that child is stopped, though, the parent is as still as any thread. It takes no
// requests, so what a cut needs of it is read from the kernel. See journal/threads-that-cannot-stop.md.

// vforkPatience is how long a stop lets a busy child run towards its exec.
const vforkPatience = 10 * time.Millisecond

// errVforking is the error of any request to such a parent.
var errVforking = fmt.Errorf("it waits for the exec of a child: %w", obstacle.Busy)

// awaitsExec reports whether parent has made child by a vfork that is not over.
func awaitsExec(parent, child pidns.HostPID) bool {
	var r kernel.Reader
	onStack := r.Task(child, 0).Number("vfork_done")-r.Task(parent, 0).Number("stack") < 16<<10
	return r.Err == nil && onStack
}

// stillVforks reports whether a thread that was counted as stopped in a vfork may be there in that state. A debugger can hold it just before the wait.
func (t *Thread) stillVforks(state byte) bool { return state == 'D' || state == 't' && t.Debug != nil }

// holdVforking counts t as stopped if it waits for that stopped child, and reports whether it does.
func (t *Thread) holdVforking(child *Thread) bool {
	var r kernel.Reader
	if !awaitsExec(t.Tid, child.Tid) {
		return false
	}
	task := r.Task(t.Tid, 0)
	frame := r.Registers(task)
	copy(amd64.RegsBytes(&t.Regs), r.Bytes(frame.Address, 21*8))
	t.Regs.Cs, t.Regs.Ss = t.Regs.Cs&0xffff, t.Regs.Ss&0xffff
	t.Regs.Fs_base, t.Regs.Gs_base = task.Number("thread.fsbase"), task.Number("thread.gsbase")
	t.Rseq = Rseq{task.Number("rseq.usrptr|rseq"), uint32(task.Number("rseq.len|rseq_len")), uint32(task.Number("rseq.sig|rseq_sig"))}
	status, err := hostproc.ReadStatus(child.Tid)
	own, ownErr := hostproc.ReadStatus(t.Tid)
	if errors.Join(r.Err, err, ownErr) != nil {
		return false
	}
	t.Regs.Rax, t.Regs.Orig_rax = uint64(status.TidAt(own.Depth)), amd64.NoSyscall
	t.state, t.Vforked = vforking, child
	return true
}

// Caller returns the thread that makes the process's calls: the first that can.
func (p *Process) Caller() *Thread {
	for _, t := range p.Threads {
		if t.Vforked == nil {
			return t
		}
	}
	return p.Threads[0]
}

// InMemory returns a process that can make calls in p's address space. That is p, unless all
// its threads wait in a vfork.
func (p *Process) InMemory() *Process {
	if child := p.Caller().Vforked; child != nil {
		return child.Process
	}
	return p
}

// AwaitVfork has a thread from [Thread.Clone] go on with its Regs and Mask only once child, which
// shares its memory, has executed or exited. At either, the kernel clears and wakes the word that a
// thread has named. So the wait is ordinary code, which later cuts save like any other.
func (t *Thread) AwaitVfork(child *Thread) error {
	word, err := t.Call(unix.SYS_MMAP, 0, page.Size, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0)
	if err != nil {
		return err
	}
	const futexWait = 0
	p := amd64.Program{Base: word, Text: amd64.Words(1)}
	entry := p.Here()
	p.Syscall(unix.SYS_FUTEX, word, futexWait, 1, 0)
	p.Load(amd64.RCX, word)
	p.Emit(0xe3, 2)                                                          // JRCXZ past the jump
	p.Emit(0xeb, byte(entry-p.Here()-2))                                     // JMP back
	if t.Debug != nil && t.Debug.Options&unix.PTRACE_O_TRACEVFORKDONE != 0 { // The vfork of a thread that exits at once makes that event.
		const thread = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD
		p.Syscall(unix.SYS_CLONE, thread|unix.CLONE_VFORK|unix.CLONE_UNTRACED, 0)
		p.ExitIfChild()
	}
	p.Epilogue(t.Regs, t.Mask)
	_, written := t.Process.WriteAt(p.Text, int64(word))
	_, err = child.Call(unix.SYS_SET_TID_ADDRESS, word)
	t.Regs.Rip, t.Mask = entry, amd64.AllSignals
	return errors.Join(written, err)
}
