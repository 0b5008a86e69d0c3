package fds

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fds/notify"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// An Inotify is the state of an inotify instance.
type Inotify struct {
	// Watches are in order of WD.
	Watches []Watch `cbor:",omitempty"`
	// Events wait to be read.
	Events []notify.Event `cbor:",omitempty"`
}

// A Watch is on the inode that either Handle or File names.
type Watch struct {
	WD     int
	Mask   uint32
	Handle *fileref.Handle `cbor:",omitempty"` // on the volume
	File   fileref.ID      `cbor:",omitempty"`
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

// peekEvents saves the queue of d. Where it cannot be read, an overflow stands in for it.
func (d *description) peekEvents(fd int) error {
	notify.Load()
	d.Kind, d.Inotify = KindInotify, &Inotify{}
	unread, err := notify.Unread(fd)
	if err != nil || unread == 0 {
		return err
	}
	switch d.Inotify.Events, err = notify.Peek(fd); {
	case errors.Is(err, notify.ErrAgain):
		return fmt.Errorf("%w: %w", err, tracee.ErrBusy)
	case errors.Is(err, notify.ErrUnavailable):
		warnOnce.Do(func() {
			slog.Warn("a restored actor will get IN_Q_OVERFLOW for inotify events that it had not read", "err", err)
		})
		d.Inotify.Events, d.hidden = []notify.Event{notify.Overflow()}, unread
		return nil
	}
	return err
}

var warnOnce sync.Once

func (c *capture) captureInotifies() error {
	instances := ofKind(c.descs, KindInotify)
	unread := 0
	for _, d := range instances {
		unread += d.hidden
	}
	if c.patience.wait(unread, time.Now()) {
		return fmt.Errorf("inotify events wait to be read: %w", tracee.ErrBusy)
	}
	if len(instances) == 0 {
		return nil
	}
	var root unix.Stat_t
	if err := unix.Stat(c.procs[0].Path("root"), &root); err != nil {
		return fmt.Errorf("stat the actor's root: %w", err)
	}
	shapes := map[watchKey]fileref.Shape{}
	c.watchLists.last, c.watchLists.next = c.watchLists.next, map[string][]shownWatch{}
	for _, d := range instances {
		if err := c.captureWatches(d, inode{root.Dev, root.Ino}, shapes); err != nil {
			return fmt.Errorf("%v: %w", d.slot, err)
		}
	}
	c.shapes = shapes
	return nil
}

// A watchKey identifies a watch outside the volume from cut to cut.
type watchKey struct {
	tid, fd, wd int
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

// captureWatches saves the watches of d, and notes in shapes those outside the volume.
func (c *capture) captureWatches(d *description, root inode, shapes map[watchKey]fileref.Shape) error {
	elsewhere, unknown := map[int]watchKey{}, map[int]bool{} // by index, and by WD
	shown, err := c.watchLists.parse(d.slot.info.rest)
	if err != nil {
		return err
	}
	watches, someDeleted := make([]Watch, len(shown)), c.files.HasDeleted()
	for i, s := range shown {
		w := s.Watch
		switch key := (watchKey{d.slot.tid, d.slot.fd, w.WD, s.on}); {
		case s.on == root:
			if w.File, err = c.files.Add(c.procs[0].Path("root")); err != nil {
				return err
			}
		case s.on.dev == root.dev:
			if someDeleted {
				w.File = c.files.Deleted(s.on.dev, s.on.ino)
			}
		default:
			if elsewhere[i] = key; c.shapes[key] == fileref.AnyShape {
				unknown[w.WD] = true
			}
		}
		if w.File != 0 {
			w.Handle = nil
		}
		watches[i] = w
	}
	isDir, err := d.watchesDirectories(unknown)
	if err != nil {
		return err
	}
	for i, key := range elsewhere {
		shape := c.shapes[key]
		if dir, ok := isDir[key.wd]; dir {
			shape = fileref.Directory
		} else if ok {
			shape = fileref.NoDirectory
		}
		w := &watches[i]
		if shapes[key] = shape; shape != fileref.NoDirectory || c.sb.Devices().IsOverlay(key.dev) {
			w.File = c.files.Deleted(key.dev, key.ino) // In a sandbox of the release before, only an overlay's directories have its device.
		}
		if w.File == 0 {
			w.File = c.files.AddWatched(key.dev, key.ino, *w.Handle, shape)
		}
		w.Handle = nil
	}
	d.Inotify.Watches = watches
	return nil
}

// watchesDirectories answers for each of wds, or for none on a host that cannot tell.
func (d *description) watchesDirectories(wds map[int]bool) (map[int]bool, error) {
	if len(wds) == 0 {
		return nil, nil
	}
	fd, err := d.slot.take()
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	isDir, err := notify.IsDirectory(fd, wds)
	if errors.Is(err, notify.ErrAgain) {
		return nil, fmt.Errorf("%w: %w", err, tracee.ErrBusy)
	}
	return isDir, nil
}

// restoreWatches must come last, so that the restore causes no events.
func (r *Restorer) restoreWatches() error {
	instances := r.ofKind(KindInotify)
	if len(instances) == 0 {
		return nil
	}
	err := script.Steps(
		func() error { return r.watchHandles(instances) },
		func() error {
			return r.watch(instances, false, func(w Watch) (int, error) { return r.opener.Handle(w.File) })
		})
	for _, i := range instances {
		if watches := r.state.Descs[i].Inotify.Watches; err == nil && len(watches) > 0 {
			err = notify.SetNextWD(r.copies[i], watches[len(watches)-1].WD+1)
		}
	}
	return err
}

// watchHandles needs the root directory open. Closing it is an event, so a watch on
// the root has no handle and comes later, and no child may inherit it meanwhile.
func (r *Restorer) watchHandles(instances []int) error {
	defer HoldForks()()
	root, err := r.sb.Open("/", unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer root.Close()
	mount := int(root.Fd())
	var handles []fileref.Handle
	for _, i := range instances {
		for _, w := range r.state.Descs[i].Inotify.Watches {
			if w.Handle != nil {
				handles = append(handles, *w.Handle)
			}
		}
	}
	lookUpAhead(mount, handles)
	return r.watch(instances, true, func(w Watch) (int, error) { return w.Handle.Open(mount) })
}

// watch adds the watches that have a handle, or the others, on the files that open gives.
func (r *Restorer) watch(instances []int, withHandle bool, open func(Watch) (int, error)) error {
	for _, i := range instances {
		for _, w := range r.state.Descs[i].Inotify.Watches {
			if (w.Handle != nil) != withHandle {
				continue
			}
			fd, err := open(w)
			if err != nil {
				return fmt.Errorf("find the file of inotify watch %d: %w", w.WD, err)
			}
			err = notify.Watch(r.copies[i], w.WD, fileref.SelfLink(fd), w.Mask)
			if unix.Close(fd); err != nil {
				return err
			}
		}
	}
	return nil
}
