package sysv

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

const queueDir = "/dev/mqueue"

// A POSIXQueue is a POSIX message queue.
type POSIXQueue struct {
	Name              []byte
	Mode              uint32
	UID, GID          int
	MaxCount, MaxSize int64
	Messages          []Message `cbor:",omitempty"`
	// Times are those of its last access and change.
	Times []unix.Timespec `cbor:",omitempty"`
}

// QueueName returns the name by which the mq_open system call finds the queue behind fd
// after a restore. One that was unlinked has it only during [WithUnlinked].
func QueueName(fd int) (name string, unlinked bool, err error) {
	var st unix.Stat_t
	link, err := os.Readlink(ownPath(fd))
	if err = errors.Join(err, unix.Fstat(fd, &st)); err != nil {
		return "", false, fmt.Errorf("name a message queue: %w", err)
	}
	if st.Nlink == 0 {
		return fmt.Sprint(".stet-unlinked-", st.Ino), true, nil
	}
	return path.Base(link), false, nil
}

func ownPath(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// CaptureUnlinked saves the queue behind fd, which [Capture] does not find. The actor must be stopped.
func CaptureUnlinked(sb *sandbox.Sandbox, init *tracee.Process, name string, fd int) (*POSIXQueue, error) {
	both, err := unix.Open(ownPath(fd), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open an unlinked message queue: %w", err)
	}
	defer unix.Close(both)
	ns, q := &namespace{sb: sb, procs: map[pidns.ActorPID]*tracee.Process{1: init}}, &POSIXQueue{Name: []byte(name)}
	return q, ns.savePOSIXQueue(q, both)
}

// WithUnlinked restores queues from [CaptureUnlinked], lets open find them, and unlinks them.
func WithUnlinked(sb *sandbox.Sandbox, init *tracee.Process, queues []*POSIXQueue, open func() error) error {
	ns := &namespace{sb: sb, procs: map[pidns.ActorPID]*tracee.Process{1: init}}
	if len(queues) == 0 {
		return open()
	}
	return ns.lifting(queuesLimit, func() error { return ns.withUnlinked(queues, open) })
}

func (ns *namespace) withUnlinked(queues []*POSIXQueue, open func() error) error {
	var unlinks []inject.Call
	for _, q := range queues {
		// The limits may have been higher when it was made.
		if err := errors.Join(ns.raiseLimit(countLimit, q.MaxCount), ns.raiseLimit(posixSizeLimit, q.MaxSize)); err != nil {
			return err
		}
		if err := ns.restorePOSIXQueue(q); err != nil {
			return err
		}
		unlinks = append(unlinks, inject.NewCall(unix.SYS_MQ_UNLINK, string(q.Name)))
	}
	if err := open(); err != nil {
		return err
	}
	return ns.procs[1].Run(unlinks...)
}

func (ns *namespace) savePOSIXQueues(st *State) error {
	dir, err := ns.sb.Open(queueDir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		q := &POSIXQueue{Name: []byte(name)}
		st.POSIXQueues = append(st.POSIXQueues, q)
		if err := ns.withQueue(q, ns.savePOSIXQueue); err != nil {
			return err
		}
	}
	return nil
}

// withQueue calls f with a descriptor for q that does not block.
func (ns *namespace) withQueue(q *POSIXQueue, f func(q *POSIXQueue, fd int) error) error {
	file, err := ns.sb.Open(path.Join(queueDir, string(q.Name)), unix.O_RDWR|unix.O_NONBLOCK)
	if err == nil {
		defer file.Close()
		fd := int(file.Fd())
		if err = unix.SetNonblock(fd, true); err == nil {
			err = f(q, fd)
		}
	}
	if err != nil {
		return fmt.Errorf("message queue %q: %w", q.Name, err)
	}
	return nil
}

func (ns *namespace) savePOSIXQueue(q *POSIXQueue, fd int) (err error) {
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return err
	}
	q.Times = []unix.Timespec{st.Atim, st.Mtim}
	defer func() { err = errors.Join(err, q.setTimes(fd)) }() // Reading it changes them.
	status := make([]byte, 128)
	_, errRead := unix.Pread(fd, status, 0)
	attrs, err := mqAttributes(fd)
	if err := errors.Join(err, errRead); err != nil {
		return err
	}
	var size, how, signal, pid int
	if _, err := fmt.Sscanf(string(status), "QSIZE:%d NOTIFY:%d SIGNO:%d NOTIFY_PID:%d", &size, &how, &signal, &pid); err != nil {
		return err
	}
	if pid != 0 {
		return tracee.Unsupported("request from mq_notify")
	}
	if err := ns.charge(attrs.count * attrs.maxSize); err != nil {
		return err
	}
	q.Mode, q.UID, q.GID = st.Mode&^unix.S_IFMT, ns.inner(st.Uid), ns.inner(st.Gid)
	q.MaxCount, q.MaxSize = attrs.maxCount, attrs.maxSize
	if attrs.count == 0 {
		return nil
	}
	return q.saveMessages(fd, int(attrs.count), ns.procs[1].Shield)
}

// saveMessages takes all messages out and puts them back, for there is no way to peek.
func (q *POSIXQueue) saveMessages(fd, n int, shield nscall.Shield) error {
	var e nscall.Batch
	buffers, priorities := make([][]byte, n), make([]nscall.Output, n)
	receives, sends := make([]*nscall.Call, n), make([]*nscall.Call, n)
	for i := range n {
		buffers[i] = make([]byte, q.MaxSize)
		receives[i] = e.Add(unix.SYS_MQ_TIMEDRECEIVE, fd, buffers[i], len(buffers[i]), &priorities[i], 0)
	}
	for i := range n { // after a failed receive, the length is too great to send
		sends[i] = e.Add(unix.SYS_MQ_TIMEDSEND, fd, buffers[i], receives[i], priorities[i].Value(), 0)
	}
	if err := e.Run(shield); err != nil {
		return err
	}
	for i := range n {
		size, errReceive := receives[i].Result()
		_, errSend := sends[i].Result()
		if err := errors.Join(errReceive, errSend); err != nil {
			return err
		}
		q.Messages = append(q.Messages, Message{int64(priorities[i].Get()), buffers[i][:size]})
	}
	return nil
}

func (ns *namespace) restorePOSIXQueue(q *POSIXQueue) error {
	attrs := amd64.Words(0, uint64(q.MaxCount), uint64(q.MaxSize), 0, 0, 0, 0, 0)
	err := ns.procs[1].Run(
		inject.NewCall(unix.SYS_MQ_OPEN, string(q.Name), unix.O_CREAT|unix.O_EXCL, 0o600, attrs),
		inject.NewCall(unix.SYS_FCHOWN, inject.ResultOf(0), q.UID, q.GID),
		inject.NewCall(unix.SYS_FCHMOD, inject.ResultOf(0), q.Mode),
		inject.NewCall(unix.SYS_CLOSE, inject.ResultOf(0)))
	if err != nil {
		return fmt.Errorf("message queue %q: %w", q.Name, err)
	}
	return ns.withQueue(q, func(q *POSIXQueue, fd int) (err error) {
		for _, m := range q.Messages {
			err = errors.Join(err, mqSend(fd, m))
		}
		return errors.Join(err, q.setTimes(fd))
	})
}

func (q *POSIXQueue) setTimes(fd int) error {
	if len(q.Times) == 0 {
		return nil
	}
	return unix.UtimesNano(ownPath(fd), q.Times)
}
