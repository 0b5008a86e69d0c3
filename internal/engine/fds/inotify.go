package fds

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds/notify"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// An Inotify is the state of an inotify instance.
type Inotify struct {
	// Watches are in order of WD.
	Watches []Watch `cbor:",omitempty"`
	// Events wait to be read.
	Events []notify.Event `cbor:",omitempty"`
	// NextWD is the number that the next watch gets, if the host has shown that.
	NextWD int `cbor:",omitempty"`
}

// A Watch is on the inode that either Handle or File names.
type Watch struct {
	WD     int
	Mask   uint32
	Handle *fileref.Handle `cbor:",omitempty"` // on the volume
	File   fileref.ID      `cbor:",omitempty"`
	// Socket, if not zero, is bound to that inode, which has been deleted. It counts before those two.
	Socket uint64 `cbor:",omitempty"`
}

// patience decides how long cuts wait for an actor to read its inotify events, on
// a host that cannot show them.
type patience struct {
	since time.Time // when cuts began to wait, or zero
	stuck int       // how many bytes were waiting when a cut last went ahead
}

const inotifyPatience = 2 * time.Second

// wait reports whether a cut should be retried because so many bytes are unread.
func (p *patience) wait(unread int, now time.Time) bool {
	if p.since.IsZero() {
		p.since = now
	}
	// A queue that has not shrunk since the last wait ran out is not being read.
	if neglected := p.stuck > 0 && unread >= p.stuck; unread > 0 && !neglected && now.Sub(p.since) < inotifyPatience {
		return true
	}
	*p = patience{stuck: unread}
	return false
}

func (d *description) describeInotify(fd int) (err error) {
	notify.Load()
	d.Kind, d.Inotify = KindInotify, &Inotify{NextWD: notify.NextWD(fd)}
	d.unread, err = notify.Unread(fd)
	return err
}

// mostEvents is how many unread events a cut saves in all. Each takes a restore some dozen system calls.
const mostEvents = 1 << 16

// shareEvents divides mostEvents among queues, so that only the longest go short. take returns how much of its share a queue has used.
func shareEvents[T any](queues []T, length func(T) int, take func(queue T, share int) int) {
	left := mostEvents
	for n, q := range slices.SortedStableFunc(slices.Values(queues), func(a, b T) int { return cmp.Compare(length(a), length(b)) }) {
		share := left / (len(queues) - n)
		left -= min(take(q, share), share)
	}
}

// peekEvents saves up to limit events of d's queue. Where that cannot be read, an overflow stands in for it.
func (d *description) peekEvents(limit int) error {
	if d.unread == 0 {
		return nil
	}
	fd, err := d.slot.take()
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	switch d.Inotify.Events, err = notify.Peek(fd, limit); {
	case errors.Is(err, notify.ErrAgain):
		return fmt.Errorf("%w: %w", err, obstacle.Busy)
	case errors.Is(err, notify.ErrUnavailable):
		warnOnce.Do(func() {
			slog.Warn("a restored actor will get IN_Q_OVERFLOW for inotify events that it had not read", "err", err)
		})
		d.Inotify.Events, d.hidden = []notify.Event{notify.Overflow()}, d.unread
		return nil
	}
	return err
}

var warnOnce sync.Once

func (c *capture) captureInotifies() error {
	instances := ofKind(c.descs, KindInotify)
	var unread int
	var err error
	shareEvents(instances, func(d *description) int { return d.unread }, func(d *description, share int) int {
		if e := d.peekEvents(share); e != nil {
			err = fmt.Errorf("%v: %w", d.slot, e)
		}
		unread += d.hidden
		return len(d.Inotify.Events)
	})
	if err != nil {
		return err
	}
	if c.patience.wait(unread, time.Now()) {
		return fmt.Errorf("inotify events wait to be read: %w", obstacle.Busy)
	}
	if len(instances) == 0 {
		return nil
	}
	var root unix.Stat_t
	if err := unix.Stat(c.procs[0].Path("root"), &root); err != nil {
		return fmt.Errorf("stat the actor's root: %w", err)
	}
	watched := map[watchKey]notify.Inode{}
	c.watchLists.last, c.watchLists.next = c.watchLists.next, map[string][]shownWatch{}
	for _, d := range instances {
		if err := c.captureWatches(d, inode{root.Dev, root.Ino}, watched); err != nil {
			return fmt.Errorf("%v: %w", d.slot, err)
		}
	}
	c.watched = watched
	return nil
}

// A watchKey identifies a watch outside the volume from cut to cut.
type watchKey struct {
	tid    pidns.HostPID
	fd, wd int
	inode
}

// A shownWatch is a line of an instance's fdinfo.
type shownWatch struct {
	Watch
	on inode
}

// watchLists keeps the parsed lines of each instance, by their text, from one cut to the next.
type watchLists struct{ last, next map[string][]shownWatch }

// parse returns the watches in order of WD. The caller must not change them.
func (l watchLists) parse(text string) ([]shownWatch, error) {
	list, known := l.last[text]
	if !known {
		for line := range linesOf(text, "inotify ") {
			f := fields{text: line}
			bytes, err := hex.DecodeString(f.word("f_handle:"))
			list = append(list, shownWatch{
				Watch{WD: int(f.number("wd:", 16)), Mask: uint32(f.number("mask:", 16)), Handle: &fileref.Handle{Type: int32(f.number("fhandle-type:", 16)), Bytes: bytes}},
				inode{userDevice(f.number("sdev:", 16)), f.number("ino:", 16)},
			})
			if f.fail(err); f.err != nil {
				return nil, f.err
			}
		}
		slices.SortFunc(list, func(a, b shownWatch) int { return cmp.Compare(a.WD, b.WD) })
	}
	l.next[text] = list
	return list, nil
}

// An unnamedWatch is one whose file is yet to be named.
type unnamedWatch struct {
	*Watch
	on       inode
	onVolume bool
	shape    fileref.Watched
	address  uint64 // Of its inode in the kernel, or 0.
	// mayBeGhost is false where a ghost with the same numbers would be another inode.
	mayBeGhost bool
}

// captureWatches saves the watches of d but for their files, and notes in watched those outside the volume.
func (c *capture) captureWatches(d *description, root inode, watched map[watchKey]notify.Inode) error {
	shown, err := c.watchLists.parse(d.slot.info.rest)
	if err != nil {
		return err
	}
	keyOf := func(s shownWatch) watchKey { return watchKey{d.slot.tid, d.slot.fd, s.WD, s.on} }
	unknown := map[int]bool{}
	for _, s := range shown {
		if s.on.dev != root.dev && c.watched[keyOf(s)].Address == 0 {
			unknown[s.WD] = true
		}
	}
	inodes, err := d.watchedInodes(unknown)
	if err != nil {
		return err
	}
	d.Inotify.Watches = make([]Watch, len(shown))
	c.state.unnamed = slices.Grow(c.state.unnamed, len(shown))
	for i, s := range shown {
		d.Inotify.Watches[i] = s.Watch
		d.Inotify.Watches[i].Socket = c.orphans[s.on]
		w := unnamedWatch{Watch: &d.Inotify.Watches[i], on: s.on, onVolume: s.on.dev == root.dev, mayBeGhost: true}
		if s.on == root {
			if w.File, err = c.files.Add(c.procs[0].Path("root")); err != nil {
				return err
			}
			w.Handle = nil
			continue
		}
		if !w.onVolume {
			node := cmp.Or(inodes[s.WD], c.watched[keyOf(s)])
			if w.address = node.Address; node.IsDir {
				w.shape.Shape = fileref.Directory
			} else if node.Address != 0 {
				if w.shape.Shape = fileref.NoDirectory; c.sb.Devices().IsOverlay(s.on.dev) {
					w.shape.Address = node.Address
				}
			}
			// In a sandbox of the release before, only an overlay's directories have its device.
			watched[keyOf(s)], w.mayBeGhost = node, w.shape.Shape != fileref.NoDirectory || c.sb.Devices().IsOverlay(s.on.dev) || shmem.OnDevice(s.on.dev)
		}
		c.state.unnamed = append(c.state.unnamed, w)
	}
	return nil
}

// NameWatches completes the watches. Anything in the tree may be what holds a watched inode
// that has been deleted, so every other file must be in the table by now. The tree must still be stopped.
func (s *State) NameWatches(table *fileref.Table) {
	for _, w := range s.unnamed {
		if w.mayBeGhost {
			if w.File = table.Deleted(w.on.dev, w.on.ino); w.File != 0 {
				w.Socket = 0
			}
		}
		if w.File == 0 && !w.onVolume {
			w.File = table.AddWatched(w.on.dev, w.on.ino, *w.Handle, w.shape, w.address)
		}
		if w.File != 0 {
			w.Handle = nil
		}
	}
	s.unnamed = nil
}

// watchedInodes answers for each of wds, or for none on a host that cannot tell.
func (d *description) watchedInodes(wds map[int]bool) (map[int]notify.Inode, error) {
	if len(wds) == 0 {
		return nil, nil
	}
	fd, err := d.slot.take()
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	inodes, err := notify.Inodes(fd, wds)
	if errors.Is(err, notify.ErrAgain) {
		return nil, fmt.Errorf("%w: %w", err, obstacle.Busy)
	}
	return inodes, nil
}

// Watch follows [Restorer.Restore] and all else that touches a file, since watchers see everything from then on.
// It first has the sandboxes' deleted files lose the names that the restore has lent them.
func (r *Restorer) Watch() error {
	instances, deleted := r.ofKind(KindInotify), map[fileref.ID]int{}
	defer func() { closeAll(slices.Collect(maps.Values(deleted))) }()
	if err := r.deleteLentNames(instances, deleted); err != nil || len(instances) == 0 {
		return err
	}
	err := script.Steps(
		func() error { return helper.OnOwnThread(func() error { return r.watchHandles(instances) }) },
		func() error {
			return r.watch(instances, false, func(w Watch) (int, error) {
				if w.Socket != 0 {
					return sockets.OpenBoundFile(r.bound.FD(w.Socket))
				} else if handle, ok := deleted[w.File]; ok {
					return unix.FcntlInt(uintptr(handle), unix.F_DUPFD_CLOEXEC, 0)
				}
				return r.opener.Handle(w.File)
			})
		})
	for _, i := range instances {
		if last := r.state.Descs[i].Inotify.lastWD(); err == nil && last > 0 && last < math.MaxInt32 {
			err = notify.SetNextWD(r.copies[i], last+1)
		}
	}
	return err
}

// deleteLentNames leaves a handle in held for each watched file that loses its name.
func (r *Restorer) deleteLentNames(instances []int, held map[fileref.ID]int) (err error) {
	if r.opener.Mounts == nil {
		return nil
	}
	lent := r.opener.Mounts.DeletedNames()
	for _, i := range instances {
		for _, w := range r.state.Descs[i].Inotify.Watches {
			if _, ok := held[w.File]; !ok && w.File != 0 && lent[string(r.opener.File(w.File).Path)] {
				if held[w.File], err = r.opener.Handle(w.File); err != nil {
					return err
				}
			}
		}
	}
	return r.opener.Mounts.DeleteNames()
}

// lastWD returns the highest number that a watch has had, as far as the cut could tell.
func (in *Inotify) lastWD() int {
	wd := in.NextWD - 1
	for _, w := range in.Watches {
		wd = max(wd, w.WD)
	}
	for _, e := range in.Events {
		wd = max(wd, int(e.WD))
	}
	return wd
}

// watchHandles finds the volume by its thread's working directory, and so must have a thread of its own. An open directory
// would do, but a child that inherited it would cause an event. And forks cannot be held, as a look-up may wait for the store.
func (r *Restorer) watchHandles(instances []int) error {
	const mount = unix.AT_FDCWD
	root, err := r.sb.Open("/", unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return err
	}
	if err := unix.Fchdir(int(root.Fd())); err != nil {
		return err
	}
	defer unix.Chdir("/") //nolint:errcheck // Otherwise the thread's end lets go of the volume.
	var handles []fileref.Handle
	for _, i := range instances {
		for _, w := range r.state.Descs[i].Inotify.Watches {
			if w.Handle != nil {
				handles = append(handles, *w.Handle)
			}
		}
	}
	lookUpAhead(mount, handles)
	return r.watch(instances, true, func(w Watch) (int, error) {
		path, ok := r.rebound[string(w.Handle.Bytes)]
		if !ok {
			return w.Handle.Open(mount)
		}
		f, err := r.sb.Open(path, unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			return -1, err
		}
		defer f.Close()
		return unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	})
}

// noteSocketFiles fills r.rebound, before the sockets are bound.
func (r *Restorer) noteSocketFiles() {
	if r.state.Sockets == nil || len(r.ofKind(KindInotify)) == 0 {
		return
	}
	r.rebound = map[string]string{}
	for _, u := range r.state.Sockets.Unix {
		if u.File == nil {
			continue
		}
		if f, err := r.sb.Open(string(u.File.Path), unix.O_PATH|unix.O_NOFOLLOW); err == nil {
			// Only the volume has handles. Elsewhere a watch has the path.
			if h, _, err := unix.NameToHandleAt(int(f.Fd()), "", unix.AT_EMPTY_PATH); err == nil {
				r.rebound[string(h.Bytes())] = string(u.File.Path)
			}
			f.Close()
		}
	}
}

// deletedFile returns a handle on a file that has no name. When that is closed, a watch
// on it ends with the events that the last close of any deleted file gives.
func deletedFile(Watch) (int, error) {
	fd, err := unix.MemfdCreate("deleted", unix.MFD_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fd)
	return handleOn(fd)
}

// watch adds the watches that have a handle, or the others, on the files that open gives.
func (r *Restorer) watch(instances []int, withHandle bool, open func(Watch) (int, error)) error {
	for _, i := range instances {
		for _, w := range r.state.Descs[i].Inotify.Watches {
			if (w.Handle != nil && w.Socket == 0) != withHandle {
				continue
			}
			err := r.addWatch(i, w, open)
			// It had been deleted, and what held it has come back without it. Or this host lacks it, or the cut could not tell its name from another.
			if errors.Is(err, unix.ESTALE) || sandbox.Absent(err) || errors.Is(err, unix.EEXIST) {
				err = r.addWatch(i, w, deletedFile)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Restorer) addWatch(instance int, w Watch, open func(Watch) (int, error)) error {
	fd, err := open(w)
	if err != nil {
		return fmt.Errorf("find the file of inotify watch %d: %w", w.WD, err)
	}
	defer unix.Close(fd)
	return notify.Watch(r.copies[instance], w.WD, fileref.SelfLink(fd), w.Mask)
}

// refillInotifies queues the unread events. An earlier release may have saved too many.
func (r *Restorer) refillInotifies() error {
	instances := r.ofKind(KindInotify)
	queues := map[int][]notify.Event{}
	for _, i := range instances {
		queues[i] = r.state.Descs[i].Inotify.Events
	}
	shareEvents(instances, func(i int) int { return len(queues[i]) }, func(i, share int) int {
		if len(queues[i]) > share {
			queues[i] = append(queues[i][:share:share], notify.Overflow())
		}
		return len(queues[i])
	})
	return parallel.Each(instances, 1, func(i int) error {
		if err := notify.Fill(r.copies[i], queues[i]); err != nil {
			return fmt.Errorf("refill an inotify queue: %w", err)
		}
		return nil
	})
}
