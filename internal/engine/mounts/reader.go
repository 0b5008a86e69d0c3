package mounts

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// A view is the queries by which a cut reads mounts and directory entries.
type view struct {
	mount, entry, inode                            *kernel.Query
	mountFields, entryFields, short, attrs, xattrs kernel.Column
	mountsAt, siblingAt, xattrsAt, inodeAt, linkAt uint64
}

var loadView = sync.OnceValues(func() (*view, error) {
	v := &view{mount: kernel.NewQuery("mount"), entry: kernel.NewQuery("dentry"), inode: kernel.NewQuery("shmem_inode_info")}
	v.mountFields = v.mount.Add("mnt_parent", "mnt_mountpoint", "mnt.mnt_root", "mnt.mnt_sb", "mnt_ns", "mnt_id", "mnt_mounts.next", "mnt_child.next", "mnt.mnt_flags")
	v.entryFields = v.entry.Add("d_parent", "d_inode", "d_children.first", "d_sib.next", "d_hash.pprev", "d_name.len", "d_name.name", "d_fsdata")
	v.short = v.entry.Add("d_shortname|d_iname")
	attrs := []string{
		"i_ino", "i_mode", "i_uid", "i_gid", "i_atime_sec", "i_atime_nsec", "i_mtime_sec", "i_mtime_nsec", "i_size", "i_acl", "i_default_acl", "i_link", "i_flctx",
		"i_nlink", "i_ctime_sec", "i_ctime_nsec", "i_writecount",
	}
	for i := range attrs {
		attrs[i] = "vfs_inode." + attrs[i]
	}
	v.attrs, v.xattrs = v.inode.Add(append(attrs, "fallocend")...), v.inode.Add("xattrs")
	return v, errors.Join(kernel.Load(), v.mount.Prepare(), v.entry.Prepare(), v.inode.Prepare(),
		kernel.Offsets(map[string]*uint64{
			"mount.mnt_mounts": &v.mountsAt, "mount.mnt_child": &v.siblingAt, "dentry.d_sib": &v.linkAt,
			"shmem_inode_info.xattrs": &v.xattrsAt, "shmem_inode_info.vfs_inode": &v.inodeAt,
		}))
})

// Load does the work that is too slow for a pause. It returns why this host's mounts cannot be read, if so.
func Load() error {
	_, err := loadView()
	return err
}

// A reader reads each of the kernel's structures once in a cut.
type reader struct {
	kernel.Reader
	view    *view
	mounts  map[uint64]mount
	entries map[uint64]*entry
	magics  map[uint64]uint64
}

func newReader() reader {
	v, _ := loadView() // The caller has checked.
	return reader{view: v, mounts: map[uint64]mount{}, entries: map[uint64]*entry{}, magics: map[uint64]uint64{}}
}

// A mount is the kernel's struct of that name. All but id and flags are addresses.
type mount struct {
	address, parent, point, root, super, namespace, id, firstChild, sibling uint64
	flags                                                                   Flags
}

func (r *reader) mountAt(address uint64) mount {
	m, ok := r.mounts[address]
	if !ok {
		row := r.Row(r.view.mount, address, nil)
		word := func(n int) uint64 { return row.Word(r.view.mountFields, n) }
		m = mount{address, word(0), word(1), word(2), word(3), word(4), word(5), word(6), word(7), Flags(word(8))}
		r.mounts[address] = m
	}
	return m
}

func (r *reader) childrenOf(m mount) (children []mount) {
	for link := m.firstChild; link != m.address+r.view.mountsAt && link != 0 && len(children) <= maxMounts; link = children[len(children)-1].sibling {
		children = append(children, r.mountAt(link-r.view.siblingAt))
	}
	return children
}

// hasLostMounts reports whether the kernel keeps something of a detached mount covered, in place of the locked mounts that did.
func (r *reader) hasLostMounts(m mount) bool {
	return kernel.Has("mount", "mnt_covers") && r.Field("mount", m.address, "mnt_covers") != 0
}

// An entry is the kernel's struct dentry.
type entry struct {
	address, parent, inode, firstChild, sibling uint64
	name                                        string
	place                                       uint32 // Its position in a directory of a tmpfs, or zero.
	deleted                                     bool
	attrs                                       kernel.Row // Those of its inode, if readBelow has met it.
}

func (r *reader) entry(address uint64) *entry {
	e, ok := r.entries[address]
	if !ok {
		e = r.view.readEntry(&r.Reader, address)
		r.entries[address] = e
	}
	return e
}

func (v *view) readEntry(r *kernel.Reader, address uint64) *entry {
	row := r.Row(v.entry, address, nil)
	word := func(n int) uint64 { return row.Word(v.entryFields, n) }
	e := &entry{address: address, parent: word(0), inode: word(1), firstChild: word(2), sibling: word(3), deleted: word(4) == 0 && word(0) != address}
	if !e.deleted {
		e.place = uint32(word(7))
	}
	const dentrySize = 192
	if length, short := int(min(word(5), unix.NAME_MAX)), row.Bytes(v.short); word(6)-address < dentrySize && length <= len(short) {
		e.name = string(short[:length])
	} else {
		e.name = string(r.Bytes(word(6), length))
	}
	return e
}

func (v *view) readInode(r *kernel.Reader, inode uint64) kernel.Row {
	return r.Row(v.inode, inode-v.inodeAt, nil)
}

// readBelow reads ahead, on several processors, up to most of the entries below one of a tmpfs. It leaves errors to a later reading.
func (r *reader) readBelow(dentry uint64, most int) {
	const dirShare, inodeShare = 8, 128
	var all []*entry
	var mu sync.Mutex
	var count atomic.Int64
	for dirs := []*entry{r.entry(dentry)}; len(dirs) > 0; {
		var next []*entry
		_ = parallel.Each(dirs, dirShare, func(dir *entry) error {
			var own kernel.Reader
			for link := dir.firstChild; link != 0 && count.Add(1) <= int64(most); {
				e := r.view.readEntry(&own, link-r.view.linkAt)
				if link = e.sibling; own.Err != nil {
					break
				}
				mu.Lock()
				if all = append(all, e); e.firstChild != 0 {
					next = append(next, e)
				}
				mu.Unlock()
			}
			return nil
		})
		dirs = next
	}
	_ = parallel.Each(all, inodeShare, func(e *entry) error {
		var own kernel.Reader
		if row := r.view.readInode(&own, e.inode); own.Err == nil {
			e.attrs = row
		}
		return nil
	})
	for _, e := range all {
		r.entries[e.address] = e
	}
}

func (r *reader) typeOf(dentry uint64) uint64 {
	return r.Field("inode", r.entry(dentry).inode, "i_mode") & unix.S_IFMT
}

// above yields the entries on the way up from dentry, until root or else that of the file system, which it leaves out.
func (r *reader) above(root, dentry uint64) func(func(*entry) bool) {
	return func(yield func(*entry) bool) {
		for range unix.PathMax {
			e := r.entry(dentry)
			if dentry == root || e.parent == dentry || e.parent == 0 || !yield(e) {
				return
			}
			dentry = e.parent
		}
	}
}

// path returns the one from root, or from that of the file system, to dentry.
func (r *reader) path(root, dentry uint64) (path string) {
	for e := range r.above(root, dentry) {
		path = "/" + e.name + path
	}
	return path
}

// leadsTo reports whether dentry is root or lies below it.
func (r *reader) leadsTo(root, dentry uint64) bool {
	last := dentry
	for e := range r.above(root, dentry) {
		last = e.parent
	}
	return last == root
}

func (r *reader) magic(super uint64) uint64 {
	if r.magics[super] == 0 {
		r.magics[super] = r.Field("super_block", super, "s_magic")
	}
	return r.magics[super]
}

// device returns a superblock's number, as stat gives it.
func (r *reader) device(super uint64) uint64 {
	const minorBits = 20
	dev := r.Field("super_block", super, "s_dev")
	return unix.Mkdev(uint32(dev>>minorBits), uint32(dev&(1<<minorBits-1)))
}

// ofReaped reports whether an entry of a proc belongs to a task that is gone.
func (r *reader) ofReaped(dentry uint64) bool {
	pid := r.Field("proc_inode", r.Container("proc_inode", "vfs_inode", r.entry(dentry).inode), "pid")
	return pid != 0 && r.Field("pid", pid, "tasks") == 0
}
