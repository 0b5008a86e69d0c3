package fileref

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// When the actor changes a host file, its overlay copies it to the volume. Descriptors follow to
// the copy, but mappings stay on the host's file, and /proc shows the copy for both.

// locate is [sandbox.Sandbox.Locate], and also finds the copy of a deleted host file, if the host shows it.
func (t *Table) locate(fd int, st *unix.Stat_t, link Link, deleted bool) (sandbox.Place, uint64, error) {
	if link.onHost {
		return sandbox.OnHost, 0, nil
	}
	if deleted && st.Mode&unix.S_IFMT != unix.S_IFDIR && t.sb.Devices().IsOverlay(st.Dev) {
		var r kernel.Reader
		node := r.Container("ovl_inode", "vfs_inode", r.Field("file", r.File(fd), "f_inode"))
		upper := r.Field("ovl_inode", node, "__upperdentry")
		if r.Err == nil && upper == 0 {
			return sandbox.OnHost, 0, nil
		}
		if ino := r.Field("inode", r.Field("dentry", upper, "d_inode"), "i_ino"); r.Err == nil {
			return sandbox.OnOverlay, ino, nil
		}
	}
	if link.At.Mount != 0 {
		return t.sb.LocateAs(fd, link.At.Origin, link.Text)
	}
	return t.sb.Locate(fd)
}

// topOf returns the system directory whose overlay has dev, or "".
func (t *Table) topOf(dev uint64) string {
	for dir, overlay := range t.sb.Devices().Overlays {
		if overlay == dev {
			return dir
		}
	}
	return ""
}

// sourceOf returns the host's path of an unchanged file on the device dev, or "" if the host does not show it.
func (t *Table) sourceOf(fd int, dev uint64) Path {
	top := t.topOf(dev)
	if top == "" {
		return ""
	}
	var r kernel.Reader
	node := r.Container("ovl_inode", "vfs_inode", r.Field("file", r.File(fd), "f_inode"))
	lower := r.Field("ovl_path", r.Struct("ovl_entry", r.Field("ovl_inode", node, "oe")).At("__lowerstack"), "dentry")
	path := pathBelow(&r, r.Field("super_block", r.Field("dentry", lower, "d_sb"), "s_root"), lower, unix.PathMax)
	if r.Err != nil {
		return ""
	}
	return Path(top + path)
}

// AddMapped is like Add for a link in map_files. openFile is as in [Mapped].
func (t *Table) AddMapped(magicLink string, openFile uint64) (ID, error) {
	handle, err := unix.Open(magicLink, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", magicLink, err)
	}
	defer unix.Close(handle)
	var st unix.Stat_t
	if unix.Fstat(handle, &st) != nil || openFile == 0 || !t.sb.Devices().IsOverlay(st.Dev) {
		return t.AddFD(handle)
	}
	var r kernel.Reader
	mapped := r.Field("file", openFile, "f_inode")
	dev := r.Field("super_block", r.Field("inode", mapped, "i_sb"), "s_dev")
	if r.Err != nil {
		return 0, fmt.Errorf("find the mapped file: %w", r.Err)
	}
	const minorBits = 20
	if unix.Mkdev(uint32(dev>>minorBits), uint32(dev&(1<<minorBits-1))) == t.sb.Devices().Root {
		return t.AddFD(handle)
	}
	link, err := t.Readlink(handle)
	if err != nil {
		return 0, err
	}
	path, deleted := t.pathOf(link.Text, &st)
	if place, _, err := t.locate(handle, &st, link, deleted); err != nil {
		return 0, err
	} else if place == sandbox.OnHost {
		link.onHost = true
		return t.AddKnown(handle, &st, link)
	}
	e := t.entry(name{inode: inodeOf(&st), link: link.Text, original: true})
	e.once.Do(func() {
		e.file.Path = Path(path)
		if err := t.holdOriginal(e, st.Dev, openFile); err != nil {
			e.err = fmt.Errorf("file %q: %w", link.Text, err)
		}
	})
	return e.id, e.err
}

// holdOriginal makes e the host's file that a mapping in the overlay dev has open.
func (t *Table) holdOriginal(e *entry, dev, openFile uint64) error {
	fd, ok := openOriginal(t.topOf(dev), openFile)
	if !ok {
		return tracee.Unsupported("a mapping of a file that the actor has since changed, and that the host does not have")
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return err
	}
	return e.holdHost(fd, &st)
}

// openOriginal returns a handle on the inode of an open file that lies below the host's directory top.
func openOriginal(top string, openFile uint64) (handle int, ok bool) {
	var r kernel.Reader
	want := r.Field("file", openFile, "f_inode")
	isIt := func(fd int, err error) bool {
		if err != nil {
			return false
		}
		if r.Field("file", r.File(fd), "f_inode") == want && r.Err == nil {
			handle = fd
			return true
		}
		unix.Close(fd)
		return false
	}
	root := r.Field("vfsmount", r.Field("file", openFile, "f_path.mnt"), "mnt_root")
	if isIt(unix.Open(top+pathBelow(&r, root, r.Field("file", openFile, "f_path.dentry"), unix.PathMax), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)) {
		return handle, true
	}
	// The host has replaced it too. These are the forms of ext4's handles and of XFS's.
	mount, err := os.Open(top)
	if err != nil {
		return -1, false
	}
	defer mount.Close()
	ino, generation, order := r.Field("inode", want, "i_ino"), uint32(r.Field("inode", want, "i_generation")), binary.NativeEndian
	for _, h := range []Handle{
		{Type: 0x01, Bytes: order.AppendUint32(order.AppendUint32(nil, uint32(ino)), generation)},
		{Type: 0x81, Bytes: order.AppendUint32(order.AppendUint64(nil, ino), generation)},
	} {
		if isIt(h.Open(int(mount.Fd()))) {
			return handle, true
		}
	}
	return -1, false
}

// pathBelow returns the path from one of the kernel's directory entries to another. It gives up once that has limit bytes.
func pathBelow(r *kernel.Reader, root, dentry uint64, limit int) string {
	var names []string
	for dentry != root && r.Err == nil && limit > 0 {
		length := int(min(r.Field("dentry", dentry, "d_name.len"), unix.NAME_MAX))
		names, limit = append(names, "/"+string(r.Bytes(r.Field("dentry", dentry, "d_name.name"), length))), limit-length-1
		dentry = r.Field("dentry", dentry, "d_parent")
	}
	slices.Reverse(names)
	return strings.Join(names, "")
}
