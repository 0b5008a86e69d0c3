package mounts

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// A tmpfs has nothing but the kernel's directory entries, so those are its whole tree, whatever is mounted on it.
// A cut reads all of them. An entry costs the actor and the worker about a KiB each, and one with a long path counts as several.
const maxEntries, usualPath = 1 << 20, 256

// standIns takes the place of a superblock's address for the tmpfs that gets a copy of each mount's root that no path leads to.
const standIns = 0

// A system is a [FileSystem] while it is being captured.
type system struct {
	*FileSystem
	root   string
	mounts []*sighting
	paths  map[uint64]string // By the address of a dentry, from the root.
	taken  map[string]bool
	walked map[uint64]bool
	nodes  map[uint64]int      // By the address of an inode.
	links  map[uint64][]uint64 // The further dentries of an inode.
	unread []unread
	held   map[uint64]int // Descriptors, by the address of a dentry.
}

func (t *Table) systemOf(super uint64) *system {
	if s := t.systems[super]; s != nil {
		return s
	}
	s := &system{
		FileSystem: &FileSystem{Type: "tmpfs", Names: map[string]string{}, Reserved: map[string]page.Ranges{}}, root: rootOf(len(t.state.FileSystems)),
		paths: map[uint64]string{}, taken: map[string]bool{}, walked: map[uint64]bool{}, nodes: map[uint64]int{}, links: map[uint64][]uint64{}, held: map[uint64]int{},
	}
	t.systems[super], t.state.FileSystems = s, append(t.state.FileSystems, s.FileSystem)
	if super == standIns {
		s.Nodes, s.Entries = []*Node{{Mode: unix.S_IFDIR | 0o755}}, []Entry{{}}
		return s
	}
	info := t.Field("super_block", super, "s_fs_info")
	s.ReadOnly, s.Device = t.Field("super_block", super, "s_flags")&unix.MS_RDONLY != 0, t.device(super)
	switch t.magic(super) {
	case unix.TMPFS_MAGIC:
		o := t.Struct("shmem_sb_info", info)
		s.Options = fmt.Sprintf("size=%d,nr_inodes=%d", o.Number("max_blocks")*page.Size, o.Number("max_inodes"))
		t.addEntry(s, t.Field("super_block", super, "s_root"), "")
	case unix.DEVPTS_SUPER_MAGIC:
		o := t.Struct("pts_fs_info", info)
		s.Type, s.Options = "devpts", fmt.Sprintf("mode=%o,ptmxmode=%o,max=%d", o.Number("mount_opts.mode"), o.Number("mount_opts.ptmxmode"), o.Number("mount_opts.max"))
		for _, id := range []string{"uid", "gid"} {
			if o.Number("mount_opts.set"+id) != 0 {
				s.Options += fmt.Sprintf(",%s=%d", id, t.inner(o.Number("mount_opts."+id)))
			}
		}
	case unix.PROC_SUPER_MAGIC:
		o := t.Struct("proc_fs_info", info)
		s.Type, s.Options = "proc", fmt.Sprintf("hidepid=%d", o.Number("hide_pid"))
		if gid := o.Number("pid_gid"); gid != 0 {
			s.Options += fmt.Sprintf(",gid=%d", t.inner(gid))
		}
		if o.Number("pidonly") != 0 {
			s.Options += ",subset=pid"
		}
		var err error
		s.Pids, err = t.survey.Add(nest.Pid, o.Number("pid_ns"))
		t.Err = errors.Join(t.Err, err)
	default:
		t.refuse("a file system of type %#x", t.magic(super))
	}
	return s
}

// inner returns the actor's id for one of the host's. One from outside becomes root.
func (t *Table) inner(id uint64) uint32 { return t.sb.IDMap().InnerOr(uint32(id), 0) }

// pathIn returns the source path of an entry of s. In a tmpfs it adds the entry, with all above and below it.
func (t *Table) pathIn(s *system, dentry uint64) string {
	if s.Type != "tmpfs" {
		return s.root + t.path(0, dentry)
	}
	path := t.place(s, dentry, 0)
	if !s.walked[dentry] {
		t.readBelow(dentry, maxEntries-t.named)
	}
	t.walk(s, dentry)
	return s.root + path
}

// place adds an entry and those above it. It has been called for so many below it.
func (t *Table) place(s *system, dentry uint64, depth int) string {
	path, known := s.paths[dentry]
	if depth > unix.PathMax/2 {
		t.refuse("a file in a tmpfs that lies over %d directories deep", unix.PathMax/2)
	}
	e := t.entry(dentry)
	if known || e.parent == 0 || t.refusal != nil {
		return path
	}
	if s != t.systems[standIns] {
		if path = t.place(s, e.parent, depth+1); t.refusal != nil {
			return path
		} else if e.deleted {
			t.list(s, e.parent) // Another file may have its name.
		}
	}
	name := e.name
	for n := 0; name == "" || name == "/" || s.taken[path+"/"+name]; n++ {
		name = ".stet-" + strconv.Itoa(n)
	}
	path += "/" + name
	t.addEntry(s, dentry, path)
	switch n := s.Nodes[s.nodes[e.inode]]; {
	case s == t.systems[standIns]:
	case name != e.name:
		s.Names[path] = e.name
	case e.deleted && n.is(unix.S_IFREG) && name == fmt.Sprint("#", n.Number) && t.Field("inode", e.inode, "i_nlink") == 0 && t.MayBeLinked(e.inode):
		s.Linkable = append(s.Linkable, path)
	}
	return path
}

// list adds and returns the entries of a directory, the oldest first.
func (t *Table) list(s *system, dir uint64) (children []uint64) {
	for link := t.entry(dir).firstChild; link != 0 && len(children) <= maxEntries; {
		child := link - t.view.linkAt
		e := t.entry(child)
		if link = e.sibling; e.inode != 0 && !e.deleted {
			children = append(children, child)
		}
	}
	slices.Reverse(children)
	for _, child := range children {
		if _, known := s.paths[child]; !known {
			t.addEntry(s, child, s.paths[dir]+"/"+t.entry(child).name)
		}
	}
	return children
}

func (t *Table) walk(s *system, dentry uint64) {
	if s.walked[dentry] || t.entry(dentry).firstChild == 0 || t.refusal != nil {
		return
	}
	s.walked[dentry] = true
	for _, child := range t.list(s, dentry) {
		t.walk(s, child)
	}
}

func (t *Table) addEntry(s *system, dentry uint64, path string) {
	if t.named += 1 + len(path)/usualPath; t.named > maxEntries {
		t.refuse("more than %d files in tmpfs mounts", maxEntries)
	} else if len(s.root)+len(path) >= unix.PathMax {
		t.refuse("a file in a tmpfs whose path is longer than %d bytes", unix.PathMax-len(s.root))
	}
	e := t.entry(dentry)
	if _, known := s.nodes[e.inode]; !known {
		s.nodes[e.inode], s.Nodes = len(s.Nodes), append(s.Nodes, t.readNode(s, dentry))
	} else {
		s.links[e.inode] = append(s.links[e.inode], dentry)
	}
	s.paths[dentry], s.taken[path] = path, true
	s.Entries = append(s.Entries, Entry{Path: path, Node: s.nodes[e.inode], Deleted: e.deleted})
	if s != t.systems[standIns] {
		s.Places = append(s.Places, e.place)
	}
}

func (t *Table) readNode(s *system, dentry uint64) *Node {
	const nanosecondBits = 1<<30 - 1 // A flag lies above them.
	inode := t.entry(dentry).inode
	row := t.entry(dentry).attrs
	if row == nil {
		row = t.view.readInode(&t.Reader, inode)
	}
	word := func(n int) uint64 { return row.Word(t.view.attrs, n) }
	u := unread{dentry: dentry, locks: word(12) != 0, reserves: word(17) != 0, Node: &Node{
		Number: word(0), Mode: uint32(word(1)), UID: t.inner(word(2)), GID: t.inner(word(3)),
		Atime: [2]int64{int64(word(4)), int64(word(5))}, Mtime: [2]int64{int64(word(6)), int64(word(7))},
	}}
	if u.is(unix.S_IFLNK) && word(11) != 0 { // A short target is beside the inode.
		u.Target = t.Bytes(word(11), int(min(word(8), unix.PathMax)))
	} else if u.is(unix.S_IFREG) || u.is(unix.S_IFLNK) {
		u.file = shmem.File{
			ID: shmem.FileID{Inode: inode}, Size: word(8), Links: word(13),
			Changed: unix.Timespec{Sec: int64(word(14)), Nsec: int64(word(15) & nanosecondBits)}, Writable: int32(word(16)) > 0,
		}
	}
	if s != t.systems[standIns] {
		const notCached = ^uint64(0)
		if u.file.Size > 0 {
			dir := s.Nodes[s.nodes[t.entry(t.entry(dentry).parent).inode]]
			u.file.ID, u.file.Directory = shmem.FileID{Device: s.Device, Inode: u.Number}, shmem.FileID{Device: s.Device, Inode: dir.Number}
		}
		at := inode - t.view.inodeAt + t.view.xattrsAt
		first := row.Number(t.view.xattrs) // Of a tree, or of a list, which points at itself while it is empty.
		u.xattrs = first != 0 && first != at || word(9) != 0 && word(9) != notCached || word(10) != 0 && word(10) != notCached
	} else if u.Number = 0; u.is(unix.S_IFCHR) { // A terminal that has gone. Like it, a socket cannot be opened.
		u.Mode ^= unix.S_IFCHR ^ unix.S_IFSOCK
	}
	if u.reserves = u.reserves && s != t.systems[standIns]; u.file.Size > 0 || u.xattrs || u.reserves {
		s.unread = append(s.unread, u)
	}
	return u.Node
}

func selfLink(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// PathsOf returns the source paths of an inode, if that is in a tmpfs that a program has made.
// It has the deleted names only if there are no others.
func (t *Table) PathsOf(dev, ino uint64) []string {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var live, deleted []string
	for _, s := range t.systems {
		if s.Device != dev {
			continue
		}
		for _, e := range s.Entries {
			if s.Nodes[e.Node].Number == ino && e.Deleted {
				deleted = append(deleted, s.root+e.Path)
			} else if s.Nodes[e.Node].Number == ino {
				live = append(live, s.root+e.Path)
			}
		}
	}
	if live == nil {
		return deleted
	}
	return live
}

// onMountThread runs f on a thread of its own, which begins in the mount namespace behind a descriptor.
func onMountThread(namespace int, f func() error) error {
	return helper.OnOwnThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(namespace, unix.CLONE_NEWNS)); err != nil {
			return fmt.Errorf("enter a mount namespace: %w", err)
		}
		return f()
	})
}

// openBelow returns an O_PATH descriptor for a path from dir, which may be any file if the path is empty. It follows no link.
func openBelow(dir int, path string) (int, error) {
	if path == "" {
		return unix.FcntlInt(uintptr(dir), unix.F_DUPFD_CLOEXEC, 0)
	}
	return openBelowFor(dir, path, unix.O_PATH)
}

func openBelowFor(dir int, path string, flags uint64) (int, error) {
	if len(path)+1 >= unix.PathMax { // A program got there by relative paths.
		split := strings.LastIndexByte(path[:unix.PathMax/2], '/')
		between, err := openBelow(dir, path[:split])
		if err != nil {
			return -1, err
		}
		defer unix.Close(between)
		return openBelowFor(between, path[split:], flags)
	}
	return unix.Openat2(dir, "."+path, &unix.OpenHow{Flags: flags | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
}
