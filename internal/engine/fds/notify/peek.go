package notify

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

var (
	// ErrUnavailable is returned on a host that does not let a queue be read: its
	// kernel has no type information (BTF), is locked down, or keeps queues otherwise.
	ErrUnavailable = errors.New("this host cannot show an inotify queue")
	// ErrAgain is returned while the reader is being loaded, or if an event arrived meanwhile.
	ErrAgain = errors.New("the inotify queue cannot be read just now")
)

// A reader has the offsets by which to follow an instance's lists.
type reader struct {
	err error

	private, list                                    uint64 // from the open file to the list's head
	link, mask, wd, cookie, nameLen, name            uint64 // in an event
	marks, markLink, markWD, connector, object, mode uint64 // from the instance to each watched inode
}

var (
	loading sync.Once
	loaded  atomic.Pointer[reader]
)

// Load starts to prepare for [Peek], once, and does not wait.
func Load() { loading.Do(func() { go func() { loaded.Store(load()) }() }) }

// Peek returns the events that wait in instance, and leaves them there. Nothing may
// read the instance meanwhile. After limit events, an overflow stands for the rest.
// It returns [ErrAgain] until [Load] is done.
func Peek(instance, limit int) ([]Event, error) {
	r, err := ready()
	if err != nil {
		return nil, err
	}
	want, err := Unread(instance)
	if err != nil {
		return nil, err
	}
	w := walk{reader: r}
	head := w.group(instance) + w.list
	var events []Event
	size := 0
	for at := w.Pointer(head); at != head && size <= want && w.Err == nil; {
		if len(events) == limit {
			events, size = append(events, Overflow()), want
			break
		}
		var e Event
		e, at = w.event(at)
		events, size = append(events, e), size+e.size()
	}
	// Our own descriptor table may have moved, and a watched file may have changed.
	if now, _ := Unread(instance); w.group(instance)+w.list != head || now != want {
		return nil, ErrAgain
	}
	if w.Err == nil && size != want {
		w.Err = fmt.Errorf("found %d of its %d bytes", size, want)
	}
	if w.Err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, w.Err)
	}
	return events, nil
}

func ready() (*reader, error) {
	Load()
	r := loaded.Load()
	if r == nil {
		return nil, ErrAgain
	} else if r.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, r.err)
	}
	return r, nil
}

// An Inode is what a watch is on.
type Inode struct {
	// Address is the kernel's.
	Address uint64
	IsDir   bool
}

// Inodes returns the inode of each of an instance's watches that is in wds.
// Nothing may change the watches meanwhile. Its errors are those of [Peek].
func Inodes(instance int, wds map[int]bool) (map[int]Inode, error) {
	r, err := ready()
	if err != nil {
		return nil, err
	}
	w, found := walk{reader: r}, map[int]Inode{}
	group := w.group(instance)
	head := group + w.marks
	const mostWatches = 1 << 20
	for n, at := 0, w.Pointer(head); at != head && len(found) < len(wds) && n < mostWatches && w.Err == nil; n, at = n+1, w.Pointer(at) {
		mark := at - w.markLink
		if wd := int(int32(w.Number(mark+w.markWD, 4))); wds[wd] {
			at := w.Pointer(w.Pointer(mark+w.connector) + w.object)
			found[wd] = Inode{at, w.Number(at+w.mode, 2)&unix.S_IFMT == unix.S_IFDIR}
		}
	}
	if w.Err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, w.Err)
	} else if w.group(instance) != group || len(found) < len(wds) {
		return nil, ErrAgain
	}
	return found, nil
}

// NextWD returns the watch descriptor that an instance hands out next, or 0 if the kernel does not show that.
func NextWD(instance int) int {
	var r kernel.Reader
	file := r.File(instance)
	next := r.Field("fsnotify_group", r.Field("file", file, "private_data"), "inotify_data.idr.idr_next")
	if r.File(instance) != file { // Our own descriptor table may have moved.
		return 0
	}
	return int(next)
}

type walk struct {
	*reader
	kernel.Reader
}

// group returns the address of the instance behind the caller's descriptor.
func (w *walk) group(instance int) uint64 { return w.Pointer(w.File(instance) + w.private) }

// event returns the event whose link is at the address, and the address of the next link.
func (w *walk) event(link uint64) (e Event, next uint64) {
	start := link - w.link
	data := w.Bytes(start, int(w.name))
	word := func(offset uint64) uint32 { return binary.NativeEndian.Uint32(data[offset:]) }
	const shown = unix.IN_ALL_EVENTS | unix.IN_ISDIR | unix.IN_UNMOUNT | unix.IN_IGNORED | unix.IN_Q_OVERFLOW
	e = Event{WD: int32(word(w.wd)), Mask: word(w.mask) & shown, Cookie: word(w.cookie)}
	if n := min(word(w.nameLen), unix.NAME_MAX); n > 0 {
		e.Name = w.Bytes(start+w.name, int(n))
	}
	return e, binary.NativeEndian.Uint64(data[w.link:])
}

func load() *reader {
	r := &reader{}
	if r.err = kernel.Load(); r.err != nil {
		return r
	}
	r.err = kernel.Offsets(map[string]*uint64{
		"file.private_data": &r.private, "fsnotify_group.notification_list": &r.list,
		"inotify_event_info.fse.list.next": &r.link, "inotify_event_info.mask": &r.mask,
		"inotify_event_info.wd": &r.wd, "inotify_event_info.sync_cookie": &r.cookie,
		"inotify_event_info.name_len": &r.nameLen, "inotify_event_info.name": &r.name,
		"fsnotify_group.marks_list": &r.marks, "inotify_inode_mark.fsn_mark.g_list.next": &r.markLink,
		"inotify_inode_mark.wd": &r.markWD, "inotify_inode_mark.fsn_mark.connector": &r.connector,
		"fsnotify_mark_connector.obj": &r.object, "inode.i_mode": &r.mode,
	})
	return r
}
