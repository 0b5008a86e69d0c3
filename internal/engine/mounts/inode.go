package mounts

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// An Inode names one that something holds without a mount or a directory entry, as a rule of Landlock does.
type Inode struct {
	// Path is a source path. Without one, the others are those on the volume.
	Path               string `cbor:",omitempty"`
	Number, Generation uint32 `cbor:",omitempty"`
}

// NameInode names the one at that address in the kernel. It returns nil if no path leads there.
func (t *Table) NameInode(inode uint64) (*Inode, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	super := t.Field("inode", inode, "i_sb")
	if t.Field("inode", inode, "i_nlink") == 0 {
		return nil, t.errLocked()
	}
	// A restore makes a bound socket's file anew. The socket keeps its directory entry, and so its path, in the kernel.
	if t.Field("inode", inode, "i_mode")&unix.S_IFMT == unix.S_IFSOCK {
		if path, found := t.sourceOf(inode, super); found {
			return &Inode{Path: path}, t.errLocked()
		}
	}
	if t.device(super) == t.sb.Devices().Root {
		return new(t.onVolume(inode)), t.errLocked()
	}
	path, found := t.sourceOf(inode, super)
	if !found {
		return nil, t.errLocked()
	}
	return &Inode{Path: path}, t.errLocked()
}

// A Namer guesses the paths of inodes in an actor's own mounts, during one pause.
type Namer struct{ table *Table }

// NewNamer returns one for a sandbox whose actor is stopped.
func NewNamer(sb *sandbox.Sandbox) Namer { return Namer{&Table{sb: sb, reader: newReader()}} }

// Guess returns the path that the kernel remembers for the inode at that address. The caller must check it: the inode may have gone.
func (n Namer) Guess(inode uint64) (path string, found bool) {
	if Load() != nil || n.table.Err != nil {
		return "", false
	}
	path, found = n.table.sourceOf(inode, n.table.Field("inode", inode, "i_sb"))
	return path, found && n.table.Err == nil
}

func (t *Table) onVolume(inode uint64) Inode {
	return Inode{Number: uint32(t.Field("inode", inode, "i_ino")), Generation: uint32(t.Field("inode", inode, "i_generation"))}
}

func (t *Table) sourceOf(inode, super uint64) (path string, found bool) {
	const mostNames = 1 << 16 // Memory that has been freed can seem to have a ring of them.
	for n, link := 0, t.Field("inode", inode, "i_dentry"); link != 0 && n < mostNames; n, link = n+1, t.Pointer(link) {
		dentry := t.Container("dentry", "d_alias|d_u.d_alias", link)
		if t.entry(dentry).deleted {
			continue
		} else if origin := t.originOf(dentry); origin != nil {
			return origin.path + t.path(origin.root, dentry), true
		} else if t.survey != nil && t.madeWithin(super) {
			return t.pathIn(t.systemOf(super), dentry), true
		}
	}
	// The kernel has forgotten its entry. An overlay's inode still holds that of a layer.
	root := t.Field("super_block", super, "s_root")
	origin := t.originOf(root)
	if origin == nil || t.magic(super) != unix.OVERLAYFS_SUPER_MAGIC {
		return "", false
	}
	upperOf := func(inode uint64) uint64 {
		return t.Field("ovl_inode", t.Container("ovl_inode", "vfs_inode", inode), "__upperdentry")
	}
	if upper := upperOf(inode); upper != 0 {
		return origin.path + t.path(upperOf(t.entry(root).inode), upper), true
	}
	layers := t.Struct("ovl_entry", t.Field("ovl_inode", t.Container("ovl_inode", "vfs_inode", inode), "oe"))
	return origin.path + t.path(0, t.Field("ovl_path", layers.At("__lowerstack"), "dentry")), true
}

// Open gives init an O_PATH descriptor for it, while source paths lead anywhere.
func (i *Inode) Open(sb *sandbox.Sandbox, init *tracee.Process) (int, error) {
	if i.Path != "" {
		fd, err := init.Call(unix.SYS_OPEN, i.Path, unix.O_PATH|unix.O_NOFOLLOW)
		return int(fd), err
	}
	root, err := sb.Open("/", unix.O_DIRECTORY)
	if err != nil {
		return -1, err
	}
	defer root.Close()
	const numberAndGeneration = 1 // The form of ext4's handles.
	handle := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, i.Number), i.Generation)
	fd, err := unix.OpenByHandleAt(int(root.Fd()), unix.NewFileHandle(numberAndGeneration, handle), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("open inode %d: %w", i.Number, err)
	}
	defer unix.Close(fd)
	given, err := init.GiveFDs([]int{fd})
	if err != nil {
		return -1, err
	}
	return given[0], nil
}
