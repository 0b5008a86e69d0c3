package notify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

// Fill queues events in a new instance, in their order. Cookies get new values that
// pair the same events, and an event of several kinds becomes one of each. An overflow
// comes first, and is added if this host's queues are too short.
//
// Each event needs a watch with its descriptor on a scratch file, and removing that
// watch would queue IN_IGNORED. But a full queue drops it. So Fill first floods the
// queue, then reads just enough of the flood to make room for each event, and at the
// end reads the rest.
func Fill(instance int, events []Event) error {
	if len(events) == 0 {
		return nil
	}
	// A child that inherited a scratch file would put off its close event.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	scratch, err := mountScratch()
	if err != nil {
		return fmt.Errorf("mount a scratch file system: %w", err)
	}
	defer unix.Close(scratch)
	f := forge{instance: instance, root: "/proc/thread-self/fd/" + strconv.Itoa(scratch)}
	if err := cmp.Or(os.Mkdir(f.root+"/a", 0o700), os.Mkdir(f.root+"/b", 0o700), f.flood()); err != nil {
		return err
	}
	events, lost := simplify(events)
	if len(events) > f.junk {
		events, lost = events[:f.junk], true
	}
	want := 0
	for i := 0; i < len(events); i++ {
		group := events[i : i+1]
		if i+1 < len(events) && paired(events[i], events[i+1]) {
			group, i = events[i:i+2], i+1
		}
		if err := f.replay(group); err != nil {
			return fmt.Errorf("repeat inotify event %#x: %w", group[0].Mask, err)
		}
		for _, e := range group {
			want += e.size()
		}
	}
	if lost {
		want += Overflow().size()
	} else {
		f.junk++ // the flood's own overflow
	}
	if err := f.skip(f.junk); err != nil {
		return err
	}
	if got, err := Unread(instance); err != nil || got != want {
		return errors.Join(fmt.Errorf("queued %d bytes of inotify events for %d", got, want), err)
	}
	return SetNextWD(instance, 1)
}

func paired(from, to Event) bool {
	return from.Mask&unix.IN_MOVED_FROM != 0 && to.Mask&unix.IN_MOVED_TO != 0 && from.Cookie == to.Cookie
}

// simplify returns events of one kind each, with the halves of each rename together
// and no two alike in a row, which the kernel would merge. It leaves out an overflow.
func simplify(events []Event) (simple []Event, overflow bool) {
	arrivals, placed := map[uint32]int{}, map[int]bool{}
	for i, e := range events {
		if e.Mask&unix.IN_MOVED_TO != 0 {
			arrivals[e.Cookie] = i
		}
	}
	add := func(e Event) {
		if n := len(simple); n > 0 && e.Mask != unix.IN_IGNORED {
			if last := simple[n-1]; last.WD == e.WD && last.Mask == e.Mask && bytes.Equal(last.Name, e.Name) {
				return
			}
		}
		simple = append(simple, e)
	}
	for i, e := range events {
		if e.Mask&(unix.IN_Q_OVERFLOW|unix.IN_UNMOUNT) != 0 {
			overflow = true
			continue
		}
		for kinds := e.Mask &^ unix.IN_ISDIR; kinds != 0 && !placed[i]; kinds &= kinds - 1 {
			add(Event{e.WD, e.Mask&unix.IN_ISDIR | 1<<bits.TrailingZeros32(kinds), e.Cookie, e.Name})
		}
		if j := arrivals[e.Cookie]; j > i && paired(e, events[j]) {
			add(events[j])
			placed[j] = true
		}
	}
	return simple, overflow
}

// mountScratch returns the root of a tmpfs that is mounted nowhere.
func mountScratch() (int, error) {
	fs, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fs)
	if err := devnum.Guard(func() error { return unix.FsconfigCreate(fs) }); err != nil {
		return -1, err
	}
	return unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
}

type forge struct {
	instance int
	root     string
	junk     int // how many events of the flood are still queued, not counting its overflow
}

// flood leaves the queue exactly full, with an overflow at the end.
func (f *forge) flood() error {
	if err := Watch(f.instance, 1, f.root, unix.IN_ATTRIB|unix.IN_MODIFY); err != nil {
		return err
	}
	onlyModified := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}}
	size := 0
	for before := -1; size > before; {
		// Asking for the size walks the whole queue, so ask seldom.
		for range 512 {
			if err := cmp.Or(unix.Chmod(f.root, 0o700), unix.UtimesNano(f.root, onlyModified)); err != nil {
				return err
			}
		}
		now, err := Unread(f.instance)
		if err != nil {
			return err
		}
		before, size = size, now
	}
	f.junk = size/unix.SizeofInotifyEvent - 1
	if _, err := unix.InotifyRmWatch(f.instance, 1); err != nil {
		return err
	}
	return f.skip(1)
}

// skip reads n events of the flood.
func (f *forge) skip(n int) error {
	f.junk -= n
	for buf := make([]byte, n*unix.SizeofInotifyEvent); len(buf) > 0; {
		n, err := unix.Read(f.instance, buf)
		if err != nil {
			return fmt.Errorf("read back an inotify queue: %w", err)
		}
		buf = buf[n:]
	}
	return nil
}

// replay queues one event, or the two of a rename.
func (f *forge) replay(group []Event) error {
	e, last := group[0], group[len(group)-1]
	kind, isDir := e.Mask&^unix.IN_ISDIR, e.Mask&unix.IN_ISDIR != 0
	for _, e := range group {
		if name := string(e.Name); name == "." || name == ".." || slices.Contains(e.Name, '/') {
			return errors.New("malformed name")
		}
	}
	in, out := f.root+"/a/", f.root+"/b/"
	subject := in + cmp.Or(string(e.Name), "file")
	target, watched := out+"file", in
	if len(e.Name) == 0 {
		watched = subject
	}
	mask := kind & unix.IN_ALL_EVENTS
	switch {
	case kind == unix.IN_MOVED_TO:
		subject, target = target, subject
	case len(group) == 2 && last.WD == e.WD:
		target, mask = in+string(last.Name), unix.IN_MOVE
	case len(group) == 2:
		target = out + string(last.Name)
		if err := Watch(f.instance, int(last.WD), out, unix.IN_MOVED_TO); err != nil {
			return err
		}
	}
	create := func() error {
		if isDir {
			return unix.Mkdir(subject, 0o700)
		}
		return os.WriteFile(subject, []byte{0}, 0o600)
	}
	if kind != unix.IN_CREATE {
		if err := create(); err != nil {
			return err
		}
	}
	err := cmp.Or(Watch(f.instance, int(e.WD), watched, mask), f.skip(len(group)))
	switch {
	case err != nil:
	case kind == unix.IN_CREATE:
		err = create()
	case kind&(unix.IN_MOVE|unix.IN_MOVE_SELF) != 0:
		err = unix.Rename(subject, target)
	default:
		err = cause(kind, subject)
	}
	for _, e := range group {
		_, _ = unix.InotifyRmWatch(f.instance, uint32(e.WD)) // It may have gone with its file.
	}
	return cmp.Or(err, os.RemoveAll(subject), os.RemoveAll(target))
}

// cause does something to the file at path of which one effect is an event of that kind.
func cause(kind uint32, path string) error {
	omit, now := unix.Timespec{Nsec: unix.UTIME_OMIT}, unix.Timespec{Nsec: unix.UTIME_NOW}
	mode := unix.O_RDONLY
	switch kind {
	case unix.IN_IGNORED:
		return nil // The watch is about to be removed.
	case unix.IN_ACCESS:
		return unix.UtimesNano(path, []unix.Timespec{now, omit})
	case unix.IN_MODIFY:
		return unix.UtimesNano(path, []unix.Timespec{omit, now})
	case unix.IN_ATTRIB:
		return unix.Chmod(path, 0o700)
	case unix.IN_DELETE, unix.IN_DELETE_SELF:
		return os.Remove(path)
	case unix.IN_CLOSE_WRITE:
		mode = unix.O_WRONLY
	}
	fd, err := unix.Open(path, mode|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}
