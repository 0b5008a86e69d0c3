package fileref

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
)

// An Opener opens the files of a State in a new sandbox. Goroutines may share it.
type Opener struct {
	// Namespaces and Mounts are the restore's, if the actor has made any. Set them before any Open.
	Namespaces *nest.Restorer
	Mounts     *mounts.Restorer

	state       *State
	sb          *sandbox.Sandbox
	init        *tracee.Process
	shared      *shmem.Objects
	memfdsTaken sync.Map
	revival     volume.Revival
	// alone counts the bytes of the builds that have been copied for their locks.
	alone atomic.Int64
	// standIn is held while init has a child that stands in for a dead process.
	standIn sync.Mutex
	// unlocking is held while a directory has another mode.
	unlocking sync.Mutex
	// handles[i] leads to Files[i], or is -1 if its path does.
	handles []int
	// descriptions are the caller's descriptors from Offer, by their numbers.
	descriptions map[int]int
}

// A Request asks for one file with the flags of open.
type Request struct {
	ID    ID
	Flags int
	// Distinct asks for a description that no other such request gets. A mapping needs none.
	Distinct bool
	// Description, if not zero, asks for the one that [Opener.Offer] was given under that number.
	Description int
}

// NewOpener brings back the files that no path leads to: deleted files, entries of
// /proc for dead processes, and host files of which this host has another build.
// init must be stopped and have no children yet. locked has the files with locks, each with the user who owns it.
// uses has the ways in which descriptors and directories will be opened.
func NewOpener(ctx context.Context, s *State, sb *sandbox.Sandbox, cache *Cache, init *tracee.Process, shared *shmem.Objects, locked map[ID]uint32, uses []Request) (*Opener, error) {
	o := &Opener{state: s, sb: sb, init: init, shared: shared, handles: make([]int, len(s.Files)), descriptions: map[int]int{}}
	for i := range o.handles {
		o.handles[i] = -1
	}
	revival, err := volume.BeginRevival(sb.Root())
	if err != nil {
		return nil, err
	}
	o.revival = revival
	var g errgroup.Group
	g.SetLimit(16)
	for i, f := range s.Files {
		if f.Host != nil {
			g.Go(func() error { return o.findHostFile(ctx, cache, i, locked) })
		} else if f.Shared != 0 {
			g.Go(func() error {
				fd, err := shared.PathFD(f.Shared)
				if err == nil {
					o.handles[i], err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
				}
				return err
			})
		}
	}
	err = script.Steps(g.Wait, o.renameVanished, o.raiseGhosts, func() error { return o.replaceVanished(uses) }, o.openDead)
	if err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

func (o *Opener) findHostFile(ctx context.Context, cache *Cache, i int, locked map[ID]uint32) (err error) {
	h := *o.state.Files[i].Host
	if f, err := o.tryOpen(o.state.Files[i], unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		// A copy of the actor's is another file, even while it has the same content.
		place, _, err := o.sb.Locate(int(f.Fd()))
		same := false
		if err == nil && place == sandbox.OnHost {
			same, err = cache.matches(int(f.Fd()), h)
		}
		f.Close()
		if err == nil && same {
			return nil
		}
	}
	if owner, ok := locked[ID(i+1)]; ok {
		o.handles[i], err = cache.carryAlone(ctx, h, o.state.Files[i].Look, int(o.sb.IDMap().Outer(owner)), o.alone.Add(h.Size))
	} else {
		o.handles[i], err = cache.carry(ctx, h, o.state.Files[i].Look)
	}
	if err != nil {
		return fmt.Errorf("this host has another build of %s, or none: %w", h.Path, err)
	}
	return nil
}

// openDead opens each entry of a dead process in the directory of one that then dies.
// Such a file cannot be opened again, so its handle is the description itself.
func (o *Opener) openDead() error {
	for i, f := range o.state.Files {
		if !f.Dead {
			continue
		}
		err := o.withStandIn(f, func(dir, entry string) error {
			fd, err := o.init.Call(unix.SYS_OPEN, dir+entry, unix.O_RDONLY|unix.O_NOFOLLOW)
			if err != nil {
				// The stand-in has no such descriptor, say. Dead entries all answer alike.
				fd, err = o.init.Call(unix.SYS_OPEN, dir+"/stat", unix.O_RDONLY)
			}
			if err == nil {
				o.handles[i], err = takeAndClose(o.init, int(fd))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("open %q: %w", f.Path, err)
		}
	}
	return nil
}

// withStandIn calls use while a process stands in for the dead one of f, under its
// pid if that is free. dir is the stand-in's directory, and entry the rest of f's path.
func (o *Opener) withStandIn(f File, use func(dir, entry string) error) error {
	m := processEntry.FindStringSubmatch(string(f.Path))
	if m == nil {
		return errors.New("not an entry of a process")
	}
	o.standIn.Lock()
	defer o.standIn.Unlock()
	pid, _ := pidns.Parse[pidns.ActorPID](cmp.Or(m[2], m[1]))
	with := func(pid pidns.ActorPID) error {
		return script.WithDoomed(o.init, pid, func(pid pidns.ActorPID) error {
			dir := "/proc/" + strconv.Itoa(int(pid))
			if m[2] != "" {
				dir += "/task/" + strconv.Itoa(int(pid))
			}
			return use(dir, m[3])
		})
	}
	if err := with(pid); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return with(0)
}

// Chdir makes a directory t's working directory, on the terms of [Opener.Open].
func (o *Opener) Chdir(t *tracee.Thread, id ID) error {
	if f := o.File(id); f.Dead && t.Process.Confined {
		return enterDead(t, f, false)
	} else if f.Dead {
		return o.withStandIn(f, func(dir, entry string) error { return t.Run(inject.NewCall(unix.SYS_CHDIR, dir+entry)) })
	}
	fd, err := o.openToEnter(t.Table(), id)
	if err != nil {
		return err
	}
	return o.enter(t, id, inject.NewCall(unix.SYS_FCHDIR, fd), fd)
}

func takeAndClose(p *tracee.Process, fd int) (int, error) {
	handle, err := p.TakeFD(fd)
	if err != nil {
		return -1, err
	}
	return handle, script.Close(p, []int{fd})
}

// Sandbox returns the sandbox in which o opens files.
func (o *Opener) Sandbox() *sandbox.Sandbox { return o.sb }

// File returns the saved form of a file.
func (o *Opener) File(id ID) File { return o.state.Files[id-1] }

// Carried reports whether a host file has come back as one of the cache's builds, which no path leads to.
// Unless it has locks, other files with that content and other actors may have the same inode.
func (o *Opener) Carried(id ID) bool {
	return id != 0 && o.File(id).Host != nil && o.handles[id-1] >= 0
}

// Handle returns a descriptor of the worker's that leads to the file. The caller closes it.
func (o *Opener) Handle(id ID) (int, error) {
	handle := o.handles[id-1]
	if handle < 0 && o.Mounts != nil {
		handle = o.Mounts.Nameless(string(o.File(id).Path))
	}
	if handle < 0 {
		f, err := o.sb.Open(string(o.File(id).Path), unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			return -1, err
		}
		defer f.Close()
		handle = int(f.Fd())
	}
	return unix.FcntlInt(uintptr(handle), unix.F_DUPFD_CLOEXEC, 0)
}

// Offer has later requests for a description served by fd, which the caller keeps open.
// Nothing else may use o meanwhile.
func (o *Opener) Offer(description, fd int) { o.descriptions[description] = fd }

// Open has p open a file, and returns the descriptor there. p must still have
// the sandbox's root. Flags that create or truncate are ignored.
func (o *Opener) Open(p *tracee.Process, id ID, flags int) (fd int, err error) {
	fds, err := o.OpenAll(p, []Request{{ID: id, Flags: flags}})
	if err != nil {
		return -1, err
	}
	return fds[0], nil
}

// OpenAll is like Open for many files, in their order.
func (o *Opener) OpenAll(p *tracee.Process, requests []Request) ([]int, error) {
	if p.Confined || p.Landlocked {
		return o.openFor(p, requests)
	}
	var handles, lent []int
	byPath := make([]bool, len(requests))
	asIs := make([]bool, len(requests)) // the handle is the description to give
	for i, r := range requests {
		if r.ID < 1 || int(r.ID) > len(o.handles) {
			return nil, errors.New("no such file in the cut")
		}
		if h, offered := o.descriptions[r.Description]; offered {
			handles, asIs[i] = append(handles, h), true
		} else if h := o.createdMemfd(r); h >= 0 {
			handles, asIs[i] = append(handles, h), true
		} else if h, err := o.mountedHandle(r.ID); err != nil {
			return nil, err
		} else if h >= 0 {
			defer unix.Close(h)
			handles = append(handles, h)
		} else if h := o.handles[r.ID-1]; h >= 0 {
			handles, asIs[i] = append(handles, h), o.File(r.ID).Dead
		} else {
			byPath[i] = true
		}
	}
	if len(handles) > 0 {
		var err error
		if lent, err = p.GiveFDs(handles); err != nil {
			return nil, err
		}
	}
	var s script.Script
	next := lent
	for i, r := range requests {
		const ignored = unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC | unix.O_ASYNC
		f, flags := o.File(r.ID), r.Flags&^ignored|unix.O_NOCTTY
		if flags&unix.O_TMPFILE == unix.O_TMPFILE {
			flags &^= unix.O_TMPFILE
		}
		if f.Path == nowhere { // A directory stands in for it.
			flags &^= unix.O_ACCMODE
		}
		label := fmt.Sprintf("open %q", f.Path)
		switch {
		case asIs[i]:
			s.Add(label, unix.SYS_DUP, next[0])
		case byPath[i]:
			s.Add(label, unix.SYS_OPEN, string(f.Path), flags)
			continue
		default:
			// A carried build is a stranger's, so only the worker can set O_NOATIME.
			s.Add(label, unix.SYS_OPEN, SelfLink(next[0]), flags&^(unix.O_NOFOLLOW|unix.O_NOATIME))
		}
		next = next[1:]
	}
	for _, fd := range lent {
		s.Add("close", unix.SYS_CLOSE, fd)
	}
	fds, err := s.Run(p)
	if err != nil {
		return nil, err
	}
	return fds[:len(requests)], nil
}

// createdMemfd returns the description that memfd_create made, if it serves r, or -1.
// It is the only writable one that does not keep the file from being executed.
func (o *Opener) createdMemfd(r Request) int {
	object := o.File(r.ID).Shared
	if object == 0 || r.Flags&^(unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_APPEND|LargeFile) != unix.O_RDWR {
		return -1
	}
	// A mapping must not share it with a descriptor either, whose locks it would keep.
	if distinct, taken := o.memfdsTaken.LoadOrStore(object, r.Distinct); taken && (r.Distinct || distinct.(bool)) {
		return -1
	}
	return o.shared.CreatedFD(object)
}

// LargeFile is O_LARGEFILE as the kernel reports it. Package unix has it as zero.
const LargeFile = 0o100000

// Close lets go of the files that only the opener holds, and of the room that the restore has borrowed.
func (o *Opener) Close() error {
	for i, h := range o.handles {
		if h >= 0 {
			unix.Close(h)
			o.handles[i] = -1
		}
	}
	o.sb.Unpin()
	return o.revival.End()
}

// Shared returns the object of shared memory that a file is, or zero. The id may be zero.
func (o *Opener) Shared(id ID) shmem.ID {
	if id == 0 {
		return 0
	}
	f := &o.state.Files[id-1]
	if f.Shared == 0 {
		return o.shared.At(string(f.Path))
	}
	return f.Shared
}
