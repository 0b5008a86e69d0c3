package tracee

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
)

// A thread that has called unshare has other descriptors than its process. It
// then stands in as a process, for the calls on those and for /proc.

// Apart returns such a stand-in, which lasts as long as the thread's process.
func (t *Thread) Apart() *Process {
	p := t.Process
	return &Process{Pid: t.Tid, Tgid: p.Tgid, NSPid: p.NSPid, Confined: p.Confined, Landlocked: p.Landlocked, Threads: []*Thread{t}, group: p.group, space: p.space, made: p.made}
}

// Table returns the process or stand-in that has the thread's descriptors.
func (t *Thread) Table() *Process {
	if first := t.Process.Threads[0]; t == first || t.Shares(hostproc.Descriptors, first) {
		return t.Process
	}
	return t.Apart()
}

// OwnTables returns a stand-in for each thread whose descriptors are not those of the first.
func (p *Process) OwnTables() (apart []*Process) {
	for _, t := range p.Threads[1:] {
		if !t.Shares(hostproc.Descriptors, p.Threads[0]) {
			apart = append(apart, t.Apart())
		}
	}
	return apart
}

// copyFD is pidfd_getfd. A stand-in keeps nothing open.
func (p *Process) copyFD(fd int) (int, error) {
	open := p.pidfd
	if open == nil {
		open = func() (int, error) { return unix.PidfdOpen(int(p.Pid), unix.PIDFD_THREAD) }
	}
	pidfd, err := open()
	if err != nil {
		return -1, err
	}
	if p.pidfd == nil {
		defer unix.Close(pidfd)
	}
	return unix.PidfdGetfd(pidfd, fd, 0)
}
