package fds

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// An Inotify is the state of an inotify instance.
type Inotify struct {
	// Watches are in order of WD.
	Watches []Watch `cbor:",omitempty"`
	// Overflow says that events were waiting, which cannot be read without taking
	// them from the actor. The restored queue holds IN_Q_OVERFLOW in their place.
	Overflow bool `cbor:",omitempty"`
}

// A Watch is on the inode that either Handle or File names.
type Watch struct {
	WD     int
	Mask   uint32
	Handle *fileref.Handle `cbor:",omitempty"` // on the volume
	File   fileref.ID      `cbor:",omitempty"`
}

// patience decides how long cuts wait for an actor to read its inotify events.
type patience struct {
	since time.Time // when cuts began to wait, or zero
	stuck int       // how many bytes were waiting when a cut last went ahead
}

const inotifyPatience = 500 * time.Millisecond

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

func (c *capture) captureInotifies() error {
	instances := c.ofKind(KindInotify)
	unread := 0
	for _, d := range instances {
		unread += d.unread
	}
	if c.patience.wait(unread, time.Now()) {
		return fmt.Errorf("inotify events wait to be read: %w", tracee.ErrBusy)
	}
	if len(instances) == 0 {
		return nil
	}
	var root unix.Stat_t
	if err := unix.Stat(fmt.Sprintf("/proc/%d/root", c.sb.Pid()), &root); err != nil {
		return fmt.Errorf("stat the actor's root: %w", err)
	}
	for _, d := range instances {
		d.Inotify = &Inotify{Overflow: d.unread > 0}
		for line := range linesOf(d.slot.info.rest, "inotify ") {
			w, err := c.parseWatch(line, root.Dev)
			if err != nil {
				return fmt.Errorf("%v: %w", d.slot, err)
			}
			d.Inotify.Watches = append(d.Inotify.Watches, w)
		}
		slices.SortFunc(d.Inotify.Watches, func(a, b Watch) int { return cmp.Compare(a.WD, b.WD) })
	}
	return nil
}

func (c *capture) parseWatch(line string, volume uint64) (Watch, error) {
	f := fields{text: line}
	w := Watch{WD: int(f.number("wd:", 16)), Mask: uint32(f.number("mask:", 16))}
	dev, ino := userDevice(f.number("sdev:", 16)), f.number("ino:", 16)
	h := fileref.Handle{Type: int32(f.number("fhandle-type:", 16))}
	var err error
	h.Bytes, err = hex.DecodeString(f.word("f_handle:"))
	if f.fail(err); f.err != nil {
		return w, f.err
	}
	switch w.File = c.files.Deleted(dev, ino); {
	case w.File != 0:
	case dev == volume:
		w.Handle = &h
	default:
		w.File = c.files.AddWanted(dev, h)
	}
	return w, nil
}

// restoreWatches must come last, so that the restore causes no events.
func (r *Restorer) restoreWatches() error {
	if !slices.ContainsFunc(r.state.Descs, func(d Desc) bool { return d.Kind == KindInotify }) {
		return nil
	}
	root, err := r.sb.Open("/", unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	// Its close is an event too, so a watch on the root waits until after it.
	type pending struct {
		instance, handle int
		Watch
	}
	var onRoot []pending
	var rootStat, st unix.Stat_t
	err = unix.Fstat(int(root.Fd()), &rootStat)
	for i, d := range r.state.Descs {
		if d.Kind != KindInotify || err != nil {
			continue
		}
		if d.Inotify.Overflow {
			err = overflow(r.copies[i])
		}
		for _, w := range d.Inotify.Watches {
			handle := -1
			if err != nil {
				break
			} else if w.Handle != nil {
				handle, err = w.Handle.Open(int(root.Fd()))
			} else {
				handle, err = r.opener.Handle(w.File)
			}
			if err != nil {
				err = fmt.Errorf("find the file of inotify watch %d: %w", w.WD, err)
			} else if unix.Fstat(handle, &st) == nil && st.Dev == rootStat.Dev && st.Ino == rootStat.Ino {
				onRoot = append(onRoot, pending{r.copies[i], handle, w})
			} else {
				err = w.add(r.copies[i], handle)
			}
		}
	}
	root.Close()
	for _, p := range onRoot {
		err = errors.Join(err, p.add(p.instance, p.handle))
	}
	for i, d := range r.state.Descs {
		if err == nil && d.Kind == KindInotify && len(d.Inotify.Watches) > 0 {
			err = unix.IoctlSetInt(r.copies[i], setNextWD, d.Inotify.Watches[len(d.Inotify.Watches)-1].WD+1)
		}
	}
	return err
}

const setNextWD = 0x40044900 // INOTIFY_IOC_SETNEXTWD

// add watches the file behind handle, which it closes.
func (w Watch) add(instance, handle int) error {
	defer unix.Close(handle)
	if err := unix.IoctlSetInt(instance, setNextWD, w.WD); err != nil {
		return fmt.Errorf("choose inotify watch %d: %w", w.WD, err)
	}
	// Every watch has IN_UNMOUNT, and asking for it makes an empty mask valid.
	wd, err := unix.InotifyAddWatch(instance, fileref.SelfLink(handle), w.Mask|unix.IN_UNMOUNT)
	if err != nil {
		return fmt.Errorf("add inotify watch %d: %w", w.WD, err)
	} else if wd != w.WD {
		return fmt.Errorf("inotify watch %d came back as %d", w.WD, wd)
	}
	return nil
}

// overflow leaves IN_Q_OVERFLOW as the only event of a new instance. It floods the
// queue with events of a file of its own, and reads all but the last.
func overflow(instance int) error {
	file, err := unix.MemfdCreate("overflow", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	link := fileref.SelfLink(file)
	wd, err := unix.InotifyAddWatch(instance, link, unix.IN_OPEN|unix.IN_CLOSE)
	if err != nil {
		return fmt.Errorf("flood an inotify queue: %w", err)
	}
	size := 0
	for before := -1; size > before; {
		before = size
		fd, err := unix.Open(link, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		unix.Close(fd)
		if size, err = unix.IoctlGetInt(instance, unix.TIOCINQ); err != nil {
			return err
		}
	}
	if size <= unix.SizeofInotifyEvent {
		return errors.New("flood an inotify queue: no events came")
	}
	// The queue is full, so this adds no IN_IGNORED.
	if _, err := unix.InotifyRmWatch(instance, uint32(wd)); err != nil {
		return err
	}
	for flood := make([]byte, size-unix.SizeofInotifyEvent); len(flood) > 0; {
		n, err := unix.Read(instance, flood)
		if err != nil {
			return err
		}
		flood = flood[n:]
	}
	return unix.IoctlSetInt(instance, setNextWD, 1)
}
