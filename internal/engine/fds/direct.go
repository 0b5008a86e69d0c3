package fds

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// Where the host shows them, a cut reads the tables and the plainest descriptions straight from the kernel's
// memory, a hundred in one call, where /proc takes a dozen calls for each. Nothing is kept from cut to cut,
// so nothing can be stale. See journal/descriptor-pause.md.

// A kernelView is the fields that such a cut reads.
type kernelView struct {
	file, inode, dentry, eventfd, pipe, item *kernel.Kind
	table                                    *kernel.Query
	tableFields                              kernel.Column

	private, node, flags, owner, mount, entry, pos          kernel.Member // of a file
	mode, uid, gid, super, ino, locks                       kernel.Member // of an inode
	atime, atimeNanos, mtime, mtimeNanos                    kernel.Member
	hashed, parent, nameAt, nameLength, shortName           kernel.Member // of a dentry
	count, eventFlags                                       kernel.Member // of an eventfd
	head, tail, slots                                       kernel.Member // of a pipe
	left, right, target, targetFD, targetEvents, targetData kernel.Member // of an epoll entry
}

type members = map[string]*kernel.Member

var directView = sync.OnceValues(func() (*kernelView, error) { return loadView(kernel.NewKind) })

func loadView(newKind func(string, members) (*kernel.Kind, error)) (*kernelView, error) {
	v, err := new(kernelView), kernel.Load()
	kind := func(name string, m members) (k *kernel.Kind) {
		if err == nil {
			k, err = newKind(name, m)
		}
		return k
	}
	if kernel.Has("file", "f_owner.pid") {
		return nil, errors.New("the kernel is older than 6.12")
	}
	v.file = kind("file", members{
		"private_data": &v.private, "f_inode": &v.node, "f_flags": &v.flags, "f_owner": &v.owner,
		"f_path.mnt": &v.mount, "f_path.dentry": &v.entry, "f_pos": &v.pos,
	})
	v.inode = kind("inode", members{
		"i_mode": &v.mode, "i_uid": &v.uid, "i_gid": &v.gid, "i_sb": &v.super, "i_ino": &v.ino, "i_flctx": &v.locks,
		"i_atime_sec": &v.atime, "i_atime_nsec": &v.atimeNanos, "i_mtime_sec": &v.mtime, "i_mtime_nsec": &v.mtimeNanos,
	})
	v.dentry = kind("dentry", members{
		"d_hash.pprev": &v.hashed, "d_parent": &v.parent, "d_name.name": &v.nameAt, "d_name.len": &v.nameLength, "d_shortname|d_iname": &v.shortName,
	})
	v.eventfd = kind("eventfd_ctx", members{"count": &v.count, "flags": &v.eventFlags})
	v.pipe = kind("pipe_inode_info", members{"head": &v.head, "tail": &v.tail, "max_usage": &v.slots})
	v.item = kind("epitem", members{
		"rbn.rb_left": &v.left, "rbn.rb_right": &v.right, "ffd.file": &v.target, "ffd.fd": &v.targetFD,
		"event.events": &v.targetEvents, "event.data": &v.targetData,
	})
	v.table = kernel.NewQuery("task_struct")
	v.tableFields = v.table.Add("files.fdt.max_fds", "files.fdt.open_fds", "files.fdt.close_on_exec", "files.fdt.fd")
	if err = cmp.Or(err, v.table.Prepare()); err != nil {
		slog.Warn("descriptors are read through /proc, which lengthens pauses", "reason", err)
		return nil, err
	}
	return v, nil
}

// A sighting is what the kernel's memory showed of a description.
type sighting struct {
	private, node, mount, entry, parent, super uint64
	// owned says that it has had an owner, and locked that its file has had a lock.
	owned, locked bool
	// name is the last part of its path, unless that was deleted. nameless marks a pipe, socket or anonymous inode.
	name     string
	nameless bool
	inode
	mode, uid, gid uint32
	atime, mtime   unix.Timespec
}

// A directReader reads one cut.
type directReader struct {
	*capture
	*kernelView
	kernel.Reader
	sightings []sighting // by the description's index
	devices   map[uint64]uint64
}

// readDirectly fills the tables, numbers their descriptions and describes the plain ones.
// It returns the others.
func (c *capture) readDirectly(view *kernelView, tables []*table) (rest []*description, err error) {
	r := &directReader{capture: c, kernelView: view, devices: map[uint64]uint64{}}
	c.descs = make([]*description, 0, c.lastCount)
	c.byAddress = make(map[uint64]*description, c.lastCount)
	r.Err = parallel.Each(tables, 64, view.copyTable)
	for _, t := range tables {
		r.numberTable(t, t == tables[0])
	}
	c.lastCount = len(c.descs)
	r.sight()
	if r.Err != nil {
		return nil, fmt.Errorf("read the descriptor tables: %w", r.Err)
	}
	var eventfds, pipes, sockets []*description
	dirs := map[[2]uint64]string{}
	volume := c.sb.Devices().Root
	for i, d := range c.descs {
		s := &r.sightings[i]
		d.Flags, d.Pos, d.inode = d.slot.info.flags&^unix.O_CLOEXEC, d.slot.info.pos, s.inode
		switch kind := s.mode & unix.S_IFMT; {
		case s.owned || s.locked && s.nameless || d.Flags&unix.O_PATH != 0:
			rest = append(rest, d)
		case s.nameless && kind == unix.S_IFSOCK:
			sockets = append(sockets, d)
		case s.nameless && kind == unix.S_IFIFO:
			pipes = append(pipes, d)
		case s.nameless && s.name == "[eventfd]":
			eventfds = append(eventfds, d)
		case s.nameless && s.name == "[eventpoll]":
			d.Kind = KindEpoll
		case kind != unix.S_IFREG && kind != unix.S_IFDIR || s.dev != volume || !r.describePlain(d, s, dirs):
			rest = append(rest, d)
		}
	}
	r.Gather(r.eventfd, r.privates(eventfds), func(i int, e kernel.Copy) {
		eventfds[i].Kind, eventfds[i].Eventfd = KindEventfd, &Eventfd{e.Number(r.count), e.Number(r.eventFlags)&unix.EFD_SEMAPHORE != 0}
	})
	r.Gather(r.pipe, r.privates(pipes), func(i int, p kernel.Copy) {
		if d := pipes[i]; p.Number(r.head) != p.Number(r.tail) {
			rest = append(rest, d)
		} else {
			r.addEmptyPipe(d, int(p.Number(r.slots))*unix.Getpagesize())
		}
	})
	for _, d := range sockets {
		fd, err := d.slot.take()
		if err != nil {
			return nil, fmt.Errorf("%v: %w", d.slot, err)
		}
		c.addSocket(d, fd)
	}
	c.epollRoots = map[*description]uint64{}
	for i, d := range c.descs {
		if s := &r.sightings[i]; s.nameless && s.name == "[eventpoll]" && d.Flags&unix.O_PATH == 0 {
			c.epollRoots[d] = s.private
		}
	}
	if err := cmp.Or(r.Err, r.readInfos(tables, rest)); err != nil {
		return nil, err
	}
	for i, d := range c.descs {
		if d.Kind != KindFile || !r.sightings[i].locked {
			continue
		}
		if d.Locks, err = parseLocks(d.slot.info.rest, false); err != nil {
			return nil, fmt.Errorf("%v: %w", d.slot, err)
		}
		if slices.ContainsFunc(d.Locks, func(l Lock) bool { return l.Class == classLease }) {
			rest = append(rest, d) // for its file's owner
		}
	}
	return rest, nil
}

func (r *directReader) privates(descs []*description) (addresses []uint64) {
	for _, d := range descs {
		addresses = append(addresses, r.sightings[d.index].private)
	}
	return addresses
}

// copyTable lists a table's open descriptors, and the addresses of their descriptions.
func (v *kernelView) copyTable(t *table) error {
	var r kernel.Reader
	task := t.proc.Threads[0].Address()
	if task == 0 {
		task = r.FindTask(t.tid)
	}
	row := r.Row(v.table, task, nil)
	size := int(row.Word(v.tableFields, 0)) / 8
	open, closing := r.Block(row.Word(v.tableFields, 1), size), r.Block(row.Word(v.tableFields, 2), size)
	count := 0
	for _, b := range open {
		count += bits.OnesCount8(b)
	}
	slots := make([]slot, 0, count)
	t.slots, t.addresses = make([]*slot, 0, count), make([]uint64, 0, count)
	const chunk = 504 // descriptors, which one request holds
	for first := 0; first < 8*size && r.Err == nil; first += chunk {
		these := bytes.TrimRight(open[first/8:min((first+chunk)/8, size)], "\x00")
		files := r.Block(row.Word(v.tableFields, 3)+8*uint64(first), 64*len(these))
		for fd := first; fd < first+8*len(these); fd++ {
			address := binary.NativeEndian.Uint64(files[8*(fd-first):])
			if address == 0 || open[fd/8]>>(fd%8)&1 == 0 {
				continue
			}
			slots = append(slots, slot{table: t, tid: t.tid, fd: fd, open: true})
			s := &slots[len(slots)-1]
			if closing[fd/8]>>(fd%8)&1 != 0 {
				s.info.flags = unix.O_CLOEXEC
			}
			t.slots, t.addresses = append(t.slots, s), append(t.addresses, address)
		}
	}
	return r.Err
}

// numberTable finds or numbers the descriptions of a copied table.
func (r *directReader) numberTable(t *table, ofInit bool) {
	for i, s := range t.slots {
		if ofInit && slices.Contains(r.LeaveOut, s.fd) {
			continue
		}
		if s.desc = r.byAddress[t.addresses[i]]; s.desc == nil {
			s.desc = &description{slot: s, address: t.addresses[i]}
			r.byAddress[s.desc.address] = s.desc
			r.number(s.desc)
		}
	}
	t.slots = slices.DeleteFunc(t.slots, func(s *slot) bool { return s.desc == nil })
}

// sight reads each description's file, inode and dentry.
func (r *directReader) sight() {
	r.sightings = make([]sighting, len(r.descs))
	addresses := make([]uint64, len(r.descs))
	each := func(kind *kernel.Kind, address func(i int) uint64, use func(i int, s *sighting, c kernel.Copy)) {
		for i := range addresses {
			addresses[i] = address(i)
		}
		const share = 512
		var firsts []int
		for first := 0; first < len(addresses) && r.Err == nil; first += share {
			firsts = append(firsts, first)
		}
		r.Err = cmp.Or(r.Err, parallel.Each(firsts, 1, func(first int) error {
			var own kernel.Reader
			own.Gather(kind, addresses[first:min(first+share, len(addresses))], func(i int, c kernel.Copy) { use(first+i, &r.sightings[first+i], c) })
			return own.Err
		}))
	}
	each(r.file, func(i int) uint64 { return r.descs[i].address }, func(i int, s *sighting, c kernel.Copy) {
		info := &r.descs[i].slot.info
		info.flags, info.pos = info.flags|int(c.Number(r.flags))&^unix.O_CLOEXEC, int64(c.Number(r.pos))
		s.private, s.node, s.mount, s.entry, s.owned = c.Number(r.private), c.Number(r.node), c.Number(r.mount), c.Number(r.entry), c.Number(r.owner) != 0
	})
	each(r.inode, func(i int) uint64 { return r.sightings[i].node }, func(_ int, s *sighting, c kernel.Copy) {
		s.super, s.locked = c.Number(r.super), c.Number(r.locks) != 0
		s.ino, s.mode, s.uid, s.gid = c.Number(r.ino), uint32(c.Number(r.mode)), uint32(c.Number(r.uid)), uint32(c.Number(r.gid))
		s.atime = unix.Timespec{Sec: int64(c.Number(r.atime)), Nsec: int64(c.Number(r.atimeNanos))}
		s.mtime = unix.Timespec{Sec: int64(c.Number(r.mtime)), Nsec: int64(c.Number(r.mtimeNanos))}
	})
	each(r.dentry, func(i int) uint64 { return r.sightings[i].entry }, func(_ int, s *sighting, c kernel.Copy) {
		s.parent = c.Number(r.parent)
		if s.nameless = s.parent == s.entry; !s.nameless && c.Number(r.hashed) == 0 {
			return
		}
		at, length := c.Number(r.nameAt), c.Number(r.nameLength)
		if within := at - s.entry; within < uint64(len(c)) && within+length <= uint64(len(c)) {
			s.name = string(c[within:][:length])
		} else {
			var own kernel.Reader
			if name := own.Bytes(at, int(min(length, unix.NAME_MAX))); own.Err == nil { // Without one it is asked through /proc.
				s.name = string(name)
			}
		}
	})
	for i := range r.sightings {
		s := &r.sightings[i]
		if _, known := r.devices[s.super]; !known {
			r.devices[s.super] = userDevice(r.Field("super_block", s.super, "s_dev"))
		}
		s.dev = r.devices[s.super]
	}
}

// describePlain names a regular file or directory on the volume after the first one of its directory. It may decline.
func (r *directReader) describePlain(d *description, s *sighting, dirs map[[2]uint64]string) bool {
	if s.name == "" || s.nameless || strings.HasSuffix(s.name, " (deleted)") || r.files.Mounts.Has(s.mount) {
		return false
	}
	if s.mode&unix.S_IFMT == unix.S_IFDIR && r.Field("vfsmount", s.mount, "mnt_root") == s.entry {
		return false
	}
	key := [2]uint64{s.mount, s.parent}
	dir, known := dirs[key]
	if !known {
		link, err := os.Readlink(d.slot.table.proc.Path("fd/" + strconv.Itoa(d.slot.fd)))
		if err != nil || path.Base(link) != s.name {
			return false
		}
		dir = strings.TrimSuffix(link, s.name)
		dirs[key] = dir
	}
	if len(dir)+len(s.name) >= unix.PathMax-1 {
		return false
	}
	d.Kind, d.File = KindFile, r.files.AddPlain(s.dev, s.ino, dir+s.name)
	return true
}

func (r *directReader) addEmptyPipe(d *description, capacity int) {
	s := &r.sightings[d.index]
	st := &unix.Stat_t{Mode: s.mode, Uid: s.uid, Gid: s.gid, Atim: s.atime, Mtim: s.mtime}
	d.Kind, d.Pipe, d.Node = KindPipe, &PipeEnd{}, timesOf(st)
	if p, known := r.joinPipe(d, st); !known {
		p.Capacity = capacity
	}
}

// readInfos reads what /proc adds about the descriptions of rest, and about every descriptor of a file with locks.
func (r *directReader) readInfos(tables []*table, rest []*description) error {
	var slots []*slot
	for _, d := range rest {
		if s := &r.sightings[d.index]; s.nameless && !s.locked {
			slots = append(slots, d.slot)
		}
	}
	for _, t := range tables {
		for _, s := range t.slots {
			if r.sightings[s.desc.index].locked {
				slots = append(slots, s)
			}
		}
	}
	err := parallel.Each(slots, 32, func(s *slot) (err error) {
		if s.info, err = r.long.read(s); err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
		return nil
	})
	r.long.update(slots)
	return err
}

// readEpolls fills the instances that readDirectly found, once the descriptions in flight are known.
func (c *capture) readEpolls(view *kernelView) error {
	var r kernel.Reader
	for d, instance := range c.epollRoots {
		var level []uint64
		grow := func(item uint64) {
			if item != 0 {
				level = append(level, item)
			}
		}
		var missing error
		for grow(r.Field("eventpoll", instance, "rbr.rb_root.rb_node")); len(level) > 0 && r.Err == nil; {
			items := level
			level = nil
			r.Gather(view.item, items, func(i int, item kernel.Copy) {
				grow(item.Number(view.left))
				grow(item.Number(view.right))
				in := Interest{FD: int(item.Number(view.targetFD)), Events: uint32(item.Number(view.targetEvents)), Data: item.Number(view.targetData)}
				if target := c.byAddress[item.Number(view.target)]; target != nil {
					if in.Target = target.index; target.Kind == KindSignalfd {
						c.noteAdder(d, in, items[i])
					}
				} else {
					missing = fmt.Errorf("epoll entry %d is for a file that no process has open: %w", in.FD, obstacle.Busy)
				}
				d.Epoll = append(d.Epoll, in)
			})
		}
		if err := cmp.Or(r.Err, missing); err != nil {
			return fmt.Errorf("%v: %w", d.slot, err)
		}
		slices.SortFunc(d.Epoll, compareInterests)
	}
	return nil
}

func compareInterests(a, b Interest) int {
	return cmp.Or(cmp.Compare(a.FD, b.FD), cmp.Compare(a.Target, b.Target))
}
