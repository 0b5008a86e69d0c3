package fds

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Restorer brings a State back in a new sandbox.
type Restorer struct {
	// Arrive is passed to [sockets.Restore].
	Arrive *sockets.Arrival

	state  *State
	sb     *sandbox.Sandbox
	init   *tracee.Process
	opener *fileref.Opener
	procs  map[pidns.ActorPID]*tracee.Process

	// copies[i] is this process's descriptor for Descs[i], or -1.
	copies []int
	// masters and slaves hold each terminal open until its descriptions exist.
	masters, slaves []int
	// rebound has the path of each socket's file, which is made anew, by the handle that it had.
	rebound map[string]string
	// bound has the sockets that have been made so far, or is nil.
	bound *sockets.Restored
}

// Prepare makes what must exist before the tree does: terminals, the pidfds of dead
// processes, and the descriptions from which mappings are made.
// init must be stopped and have no children. The caller closes the Restorer.
func Prepare(s *State, init *tracee.Process, opener *fileref.Opener) (*Restorer, error) {
	r := &Restorer{
		state: s, sb: opener.Sandbox(), init: init, opener: opener, copies: none(len(s.Descs)),
		masters: none(len(s.Terminals)), slaves: none(len(s.Terminals)),
	}
	if err := script.Steps(r.createTerminals, r.bindFiles, r.createDeadPidfds, r.offerMapped); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// bindFiles must come before any file is opened in a sandbox.
func (r *Restorer) bindFiles() (err error) {
	if o := r.opener; o.Namespaces != nil && r.state.Sockets != nil {
		if r.bound, err = sockets.Prepare(r.sb, r.state.Sockets, r.init, o.Namespaces); err == nil && o.Mounts != nil {
			err = o.Mounts.Reorder()
		}
	}
	return err
}

// idFor returns what a process knows a task or group by, or 0.
func (r *Restorer) idFor(viewer *tracee.Process, id pidns.ActorPID) int32 {
	if r.opener.Namespaces == nil {
		return int32(id)
	}
	return r.opener.Namespaces.IDFor(viewer, id)
}

func none(n int) []int { return slices.Repeat([]int{-1}, n) }

// Restore replaces the descriptor table of each process, by the actor's pid. The
// processes must have their threads, which share tables as saved, their mappings and groups,
// and still be root with all capabilities and the sandbox's root. It changes their user for a moment, which
// resets the dumpable flag and the parent death signal.
//
// Afterwards, closing a file in one of them can drop a lock.
func (r *Restorer) Restore(procs map[pidns.ActorPID]*tracee.Process) error {
	r.procs = procs
	layouts, err := r.layOut()
	if err != nil {
		return err
	}
	r.noteSocketFiles()
	socks, err := sockets.Restore(r.sb, r.state.Sockets, procs, r.Arrive)
	if err != nil {
		return err
	}
	r.bound = socks
	each := func(f func(*layout) error) func() error {
		return func() error {
			return parallel.Each(layouts, 1, func(l *layout) error {
				if err := f(l); err != nil {
					return fmt.Errorf("descriptors of pid %d: %w", l.proc.NSPid, err)
				}
				return nil
			})
		}
	}
	return script.Steps(
		r.createDescribing, func() error { return r.createFiles(func(*Desc) bool { return true }) },
		r.createPipes, r.openTerminals,
		func() error { return sysv.WithUnlinked(r.sb, r.init, r.state.Queues, r.createOthers) },
		func() error { return r.copySockets(socks) }, r.createHandles, r.createRulesets,
		func() error { return socks.Fill(func(ref int) int { return r.copies[ref] }) },
		r.configure, r.refillInotifies, r.finishTerminals,
		each(r.install), each(r.addGuests), each(r.takeOwnLocks), func() error { return r.lendLeases(layouts) },
		r.breakLeases, each(r.finish), func() error { return r.setOwners(layouts) },
		r.seekDescribing, r.restoreNodes,
	)
}

// Close lets go of everything. Call it, and then wait by [WatchForks], before the actor runs.
func (r *Restorer) Close() error {
	for _, fds := range [][]int{r.copies, r.masters, r.slaves} {
		closeAll(fds)
	}
	if r.bound != nil {
		r.bound.Close()
	}
	r.copies, r.masters, r.slaves = nil, nil, nil
	return nil
}

func (r *Restorer) ofKind(kind Kind) (descs []int) {
	for i := range r.state.Descs {
		if r.state.Descs[i].Kind == kind {
			descs = append(descs, i)
		}
	}
	return descs
}

// gone reports whether d comes back on a stand-in.
func (r *Restorer) gone(d *Desc) bool { return d.Kind == KindFile && r.opener.File(d.File).Gone() }

// withCopy calls f with a copy of one of init's descriptors.
func (r *Restorer) withCopy(number int, f func(fd int) error) error {
	// A child that inherited the copy would keep it open until it executes.
	defer HoldForks()()
	fd, err := r.init.TakeFD(number)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return f(fd)
}

// withHelper calls f with a fork of init that has a description at fd.
func (r *Restorer) withHelper(desc int, f func(h *tracee.Process, fd int) error) error {
	return nest.WithHelper(r.init, 0, func(h *tracee.Process) error {
		given, err := h.GiveFDs([]int{r.copies[desc]})
		if err != nil {
			return err
		}
		return f(h, given[0])
	})
}

// collect moves descriptors of p, one for each of descs, into r.copies.
func (r *Restorer) collect(p *tracee.Process, descs, numbers []int) (err error) {
	for i, desc := range descs {
		fd, err := p.TakeFD(numbers[i])
		if err != nil {
			return err
		}
		r.copies[desc] = fd
	}
	return script.Close(p, numbers)
}

// create has init run s, which has one call that returns a descriptor for each of descs.
func (r *Restorer) create(descs []int, s *script.Script) error {
	numbers, err := s.Run(r.init)
	if err != nil {
		return err
	}
	return r.collect(r.init, descs, numbers)
}

// OpenEnding opens the entries in /proc of processes that are about to become zombies, whose own many cannot be opened.
func (r *Restorer) OpenEnding(pids map[pidns.ActorPID]bool) error {
	return r.createFiles(func(d *Desc) bool {
		path := string(r.opener.File(d.File).Path)
		if coveredStat.MatchString(path) { // Its cover is yet to come.
			return false
		} else if innerProcess.MatchString(path) { // It is no harm to those of the others.
			return !mountList.MatchString(path) || r.ofAny(path, pids)
		}
		pid, _ := r.opener.File(d.File).Process()
		return pids[pid]
	})
}

// createFiles makes the descriptions of files that are wanted and do not exist yet.
// It works in parts, since the whole tree may hold more than init's limit.
func (r *Restorer) createFiles(wanted func(*Desc) bool) error {
	descs := slices.DeleteFunc(r.ofKind(KindFile), func(i int) bool { return r.copies[i] >= 0 || !wanted(&r.state.Descs[i]) })
	for part := range slices.Chunk(descs, 500) {
		if err := r.openFiles(part, 0); err != nil {
			return err
		}
	}
	return nil
}

// openFiles has init open the File of each of descs, with its flags and these.
func (r *Restorer) openFiles(descs []int, flags int) error {
	requests := make([]fileref.Request, len(descs))
	for i, desc := range descs {
		d := &r.state.Descs[desc]
		requests[i] = fileref.Request{ID: d.File, Flags: d.Flags | flags, Distinct: true}
		if coveredStat.MatchString(string(r.opener.File(d.File).Path)) {
			requests[i].Flags &^= unix.O_ACCMODE // It takes no writes, and its cover is read-only.
		}
		if d.Kind == KindPipe {
			requests[i].Flags &^= unix.O_DIRECT // only fcntl can ask a FIFO for packets
		}
	}
	numbers, err := r.opener.OpenAll(r.init, requests)
	if err == nil {
		err = r.collect(r.init, descs, numbers)
	}
	if err != nil {
		return err
	}
	return r.denyRights(descs)
}

// pidfdThread is PIDFD_THREAD, which stays among a pidfd's flags.
const pidfdThread = unix.O_EXCL

// createOthers makes the descriptions that take one call each.
func (r *Restorer) createOthers() error {
	var s script.Script
	var descs []int
	for i, d := range r.state.Descs {
		switch {
		case d.Kind == KindEpoll:
			s.Add("epoll_create", unix.SYS_EPOLL_CREATE1, 0)
		case d.Kind == KindEventfd:
			d.Eventfd.create(&s)
		case d.Kind == KindTimerfd:
			s.Add("timerfd_create", unix.SYS_TIMERFD_CREATE, d.Timerfd.Clock, 0)
		case d.Kind == KindSignalfd:
			s.Add("signalfd", unix.SYS_SIGNALFD4, -1, amd64.Words(d.Signals), 8, 0)
		case d.Kind == KindPidfd && d.Pid != 0:
			s.Add("pidfd_open", unix.SYS_PIDFD_OPEN, d.Pid, d.Flags&pidfdThread)
		case d.Kind == KindInotify:
			s.Add("inotify_init", unix.SYS_INOTIFY_INIT1, 0)
		case d.Kind == KindQueue:
			s.Add("mq_open", unix.SYS_MQ_OPEN, string(d.Queue), d.Flags&unix.O_ACCMODE, 0, nil)
		case d.Kind < KindFile || d.Kind > KindRuleset:
			return fmt.Errorf("descriptor of unknown kind %d", d.Kind)
		default:
			continue
		}
		descs = append(descs, i)
	}
	return r.create(descs, &s)
}

// createDeadPidfds gives the pidfds of each reaped process one stand-in, so that they
// still have an inode in common.
func (r *Restorer) createDeadPidfds() error {
	byProcess := map[uint64][]int{}
	for _, i := range r.ofKind(KindPidfd) {
		if d := &r.state.Descs[i]; d.Pid == 0 {
			byProcess[d.Reaped] = append(byProcess[d.Reaped], i)
		}
	}
	for _, descs := range byProcess {
		err := script.WithDoomed(r.init, 0, func(pid pidns.ActorPID) error {
			var s script.Script
			for _, i := range descs {
				s.Add("pidfd_open", unix.SYS_PIDFD_OPEN, pid, r.state.Descs[i].Flags&pidfdThread)
			}
			return r.create(descs, &s)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Restorer) copySockets(socks *sockets.Restored) error {
	for _, i := range r.ofKind(KindSocket) {
		fd, err := unix.FcntlInt(uintptr(socks.FD(r.state.Descs[i].Socket)), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("copy a socket: %w", err)
		}
		r.copies[i] = fd
	}
	return nil
}

// configure gives each description the state that any holder may set.
func (r *Restorer) configure() error {
	for i, d := range r.state.Descs {
		if d.Flags&unix.O_PATH != 0 {
			continue
		}
		fd := r.copies[i]
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, d.Flags&^unix.O_ASYNC)
		switch {
		case err != nil:
		case d.Kind == KindEventfd:
			err = d.Eventfd.fill(fd)
		case d.Kind == KindTimerfd:
			err = d.Timerfd.start(fd, r.sb)
		case d.Cursor != nil:
			err = d.Cursor.seek(fd)
		case d.MapsLine != nil:
			err = seek(fd, d.MapsLine.offset(fd), r.opener.File(d.File))
		case d.Kind == KindFile && d.Pos != 0 && !r.describes(&d):
			err = seek(fd, d.Pos, r.opener.File(d.File))
		}
		if err != nil {
			return fmt.Errorf("set up a description of kind %d: %w", d.Kind, err)
		}
	}
	return nil
}

// seek sets the position of a new description of f. A file with content and a directory on the volume must take it, unless that
// has been removed. An overlay's directory finds its place by name, and in /proc the text is made anew, or its process has gone.
func seek(fd int, pos int64, f fileref.File) error {
	_, err := unix.Seek(fd, pos, unix.SEEK_SET)
	if err == nil || errors.Is(err, unix.ESPIPE) || strings.HasPrefix(string(f.Path), "/proc/") {
		return nil
	}
	var st unix.Stat_t
	if unix.Fstat(fd, &st) == nil && st.Mode&unix.S_IFMT != unix.S_IFREG && !isVolumeDirectory(fd, &st) {
		return nil
	}
	return err
}

func isVolumeDirectory(fd int, st *unix.Stat_t) bool {
	var fs unix.Statfs_t
	return st.Mode&unix.S_IFMT == unix.S_IFDIR && st.Nlink > 0 && unix.Fstatfs(fd, &fs) == nil && fs.Type == unix.EXT4_SUPER_MAGIC
}
