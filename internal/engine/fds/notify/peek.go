package notify

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

var (
	// ErrUnavailable is returned on a host that does not let a queue be read: its
	// kernel has no type information (BTF), is locked down, or keeps queues otherwise.
	ErrUnavailable = errors.New("this host cannot show an inotify queue")
	// ErrAgain is returned while the reader is being loaded, or if an event arrived meanwhile.
	ErrAgain = errors.New("the inotify queue cannot be read just now")
)

// A reader follows an instance's list of events, with a BPF program that copies
// memory and the offsets that the running kernel gives for its own structures.
type reader struct {
	program *ebpf.Program
	err     error

	files, table, slots, private, list               uint64 // from the calling thread to the list's head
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
// read the instance meanwhile. It returns [ErrAgain] until [Load] is done.
func Peek(instance int) ([]Event, error) {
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
	for at := w.pointer(head); at != head && size <= want && w.err == nil; {
		var e Event
		e, at = w.event(at)
		events, size = append(events, e), size+e.size()
	}
	// Our own descriptor table may have moved, and a watched file may have changed.
	if now, _ := Unread(instance); w.group(instance)+w.list != head || now != want {
		return nil, ErrAgain
	}
	if w.err == nil && size != want {
		w.err = fmt.Errorf("found %d of its %d bytes", size, want)
	}
	if w.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, w.err)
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

// IsDirectory tells, for each of an instance's watches that is in wds, whether it is on a
// directory. Nothing may change the watches meanwhile. Its errors are those of [Peek].
func IsDirectory(instance int, wds map[int]bool) (map[int]bool, error) {
	r, err := ready()
	if err != nil {
		return nil, err
	}
	w, found := walk{reader: r}, map[int]bool{}
	group := w.group(instance)
	head := group + w.marks
	const mostWatches = 1 << 20
	for n, at := 0, w.pointer(head); at != head && len(found) < len(wds) && n < mostWatches && w.err == nil; n, at = n+1, w.pointer(at) {
		mark := at - w.markLink
		number := w.read(mark+w.markWD, 4)
		if wd := int(int32(binary.NativeEndian.Uint32(number.Data[:]))); wds[wd] {
			mode := w.read(w.pointer(w.pointer(mark+w.connector)+w.object)+w.mode, 2)
			found[wd] = binary.NativeEndian.Uint16(mode.Data[:])&unix.S_IFMT == unix.S_IFDIR
		}
	}
	if w.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, w.err)
	} else if w.group(instance) != group || len(found) < len(wds) {
		return nil, ErrAgain
	}
	return found, nil
}

// A request is the program's argument and its result.
type request struct {
	Address, Size uint64
	Thread        uint64 // the caller's task_struct
	Data          [unix.NAME_MAX + 1]byte
}

// A walk keeps the first error of its reads, which give zeros after it.
type walk struct {
	*reader
	err error
}

func (w *walk) read(address, size uint64) (r request) {
	r.Address, r.Size = address, size
	if w.err != nil {
		return r
	}
	status, err := w.program.Run(&ebpf.RunOptions{Context: &r, ContextOut: &r})
	if w.err = err; err == nil && status != 0 {
		w.err = errors.New("bad address")
	}
	return r
}

func (w *walk) pointer(address uint64) uint64 {
	r := w.read(address, 8)
	return binary.NativeEndian.Uint64(r.Data[:])
}

// group returns the address of the instance behind the caller's descriptor.
func (w *walk) group(instance int) uint64 {
	runtime.LockOSThread() // so that the thread outlives the reads
	defer runtime.UnlockOSThread()
	at := w.read(0, 0).Thread
	for _, offset := range []uint64{w.files, w.table, w.slots, 8 * uint64(instance), w.private} {
		at = w.pointer(at + offset)
	}
	return at
}

// event returns the event whose link is at the address, and the address of the next link.
func (w *walk) event(link uint64) (e Event, next uint64) {
	start := link - w.link
	r := w.read(start, w.name)
	word := func(offset uint64) uint32 { return binary.NativeEndian.Uint32(r.Data[offset:]) }
	const shown = unix.IN_ALL_EVENTS | unix.IN_ISDIR | unix.IN_UNMOUNT | unix.IN_IGNORED | unix.IN_Q_OVERFLOW
	e = Event{WD: int32(word(w.wd)), Mask: word(w.mask) & shown, Cookie: word(w.cookie)}
	if n := min(word(w.nameLen), unix.NAME_MAX); n > 0 {
		name := w.read(start+w.name, uint64(n))
		e.Name = bytes.Clone(name.Data[:n])
	}
	return e, binary.NativeEndian.Uint64(r.Data[w.link:])
}

func load() *reader {
	r := &reader{}
	types, err := btf.LoadKernelSpec()
	if err != nil {
		return &reader{err: err}
	}
	for field, offset := range map[string]*uint64{
		"task_struct.files": &r.files, "files_struct.fdt": &r.table, "fdtable.fd": &r.slots,
		"file.private_data": &r.private, "fsnotify_group.notification_list": &r.list,
		"inotify_event_info.fse.list.next": &r.link, "inotify_event_info.mask": &r.mask,
		"inotify_event_info.wd": &r.wd, "inotify_event_info.sync_cookie": &r.cookie,
		"inotify_event_info.name_len": &r.nameLen, "inotify_event_info.name": &r.name,
		"fsnotify_group.marks_list": &r.marks, "inotify_inode_mark.fsn_mark.g_list.next": &r.markLink,
		"inotify_inode_mark.wd": &r.markWD, "inotify_inode_mark.fsn_mark.connector": &r.connector,
		"fsnotify_mark_connector.obj": &r.object, "inode.i_mode": &r.mode,
	} {
		*offset, err = offsetOf(types, field)
		r.err = cmp.Or(r.err, err)
	}
	if r.err == nil && r.name > unix.NAME_MAX {
		r.err = errors.New("its events are too large")
	}
	if r.err == nil {
		r.program, r.err = ebpf.NewProgram(copier())
	}
	return r
}

// offsetOf returns where a field, given as "struct.member.member", is in that struct.
func offsetOf(types *btf.Spec, field string) (offset uint64, err error) {
	names := strings.Split(field, ".")
	var outer *btf.Struct
	if err := types.TypeByName(names[0], &outer); err != nil {
		return 0, err
	}
	var t btf.Type = outer
	for _, name := range names[1:] {
		m, ok := member(t, name)
		if !ok {
			return 0, fmt.Errorf("the kernel has no %s", field)
		}
		t, offset = m.Type, offset+uint64(m.Offset.Bytes())
	}
	return offset, nil
}

// member also looks inside members that have no name.
func member(t btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Struct:
		members = t.Members
	case *btf.Union:
		members = t.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m, true
		} else if m.Name != "" {
			continue
		}
		if inner, ok := member(m.Type, name); ok {
			inner.Offset += m.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}

// copier returns the program that serves a request. It is attached to nothing,
// and runs only when this process calls it.
func copier() *ebpf.ProgramSpec {
	const address, size, thread, data, room = 0, 8, 16, 24, int16(len(request{}.Data))
	code := asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.FnGetCurrentTask.Call(),
		asm.StoreMem(asm.R6, thread, asm.R0, asm.DWord),
		asm.Mov.Imm(asm.R0, 0),
	}
	for i := int16(0); i < room; i += 8 {
		code = append(code, asm.StoreMem(asm.RFP, i-room, asm.R0, asm.DWord))
	}
	code = append(code,
		asm.Mov.Reg(asm.R1, asm.RFP),
		asm.Add.Imm(asm.R1, -int32(room)),
		asm.LoadMem(asm.R2, asm.R6, size, asm.DWord),
		asm.And.Imm(asm.R2, int32(room-1)),
		asm.JEq.Imm(asm.R2, 0, "end"),
		asm.LoadMem(asm.R3, asm.R6, address, asm.DWord),
		asm.FnProbeReadKernel.Call(),
	)
	for i := int16(0); i < room; i += 8 {
		code = append(code, asm.LoadMem(asm.R1, asm.RFP, i-room, asm.DWord), asm.StoreMem(asm.R6, data+i, asm.R1, asm.DWord))
	}
	return &ebpf.ProgramSpec{
		Name: "stet_inotify", Type: ebpf.Syscall, Flags: unix.BPF_F_SLEEPABLE,
		Instructions: append(code, asm.Return().WithSymbol("end")),
		License:      "Dual BSD/GPL", // The kernel lends these two functions only on such terms.
	}
}
