// Package mounts saves and restores the mount namespaces that an actor's programs have made, with the
// tmpfs, proc and devpts file systems in them.
//
// Every file in one has a source path: where the actor's own namespace shows that inode. During a restore
// the new file systems have such paths too, under [Bench]. So other packages save and restore files by their
// source paths, as they do any, and only open them through the right mount in the end.
//
// A [Table] reads the mounts from the kernel's memory, because nothing else shows which of them, and which
// of their flags, are locked. See journal/nested-sandboxes.md.
package mounts

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/xattr"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Bench is where a restore mounts the file systems that it makes. The actor sees it empty.
const Bench = "/.stet"

// An ID names a mount of one cut. Zero stands for any of the actor's own namespace.
type ID int

// State is the saved form of a [Table].
type State struct {
	// Mounts[i] has the ID i+1, and comes after its parent.
	Mounts      []*Mount
	FileSystems []*FileSystem `cbor:",omitempty"`
	// Deleted has the files of the volume that are mounted under a deleted name, by the source paths that a restore lends them.
	Deleted map[string]Inode `cbor:",omitempty"`
}

// A Mount is one of a tree. Paths that begin at a mount's root are empty for the root itself.
type Mount struct {
	// Namespace is the one that has the tree, or zero if that has been detached.
	Namespace nest.ID `cbor:",omitempty"`
	// Parent is zero for the top of a tree, and At is the mount point from the parent's root.
	Parent ID     `cbor:",omitempty"`
	At     string `cbor:",omitempty"`
	// Source is the source path of its root, which is empty for the actor's.
	Source string `cbor:",omitempty"`
	Flags  Flags
	// Type is that of its root, as in a mode. It is zero from versions before 6.
	Type uint32 `cbor:",omitempty"`
	// Implied says that a recursive bind of its parent's source brings it along.
	Implied bool `cbor:",omitempty"`
	// Hidden says that a locked mount covers it, for good.
	Hidden bool `cbor:",omitempty"`
	// Covered has the paths of the held files that other mounts cover.
	Covered []string `cbor:",omitempty"`
}

// Flags are those of the kernel's struct vfsmount.
type Flags uint32

const (
	noSetuid Flags = 1 << iota
	noDevices
	noExec
	noAtime
	noDirAtime
	relativeAtime
	readOnly
	noSymlinks
)

// The kernel sets these when it copies a namespace for a less privileged user. The last forbids an unmount.
const (
	lockedAtime Flags = 0x40000 << iota
	lockedNoExec
	lockedNoSetuid
	lockedNoDevices
	lockedReadOnly
	locked

	savedFlags = (noSymlinks<<1 - 1) | (locked<<1 - lockedAtime)
)

// A FileSystem is one that a program has made.
type FileSystem struct {
	Type     string
	Options  string  `cbor:",omitempty"`
	ReadOnly bool    `cbor:",omitempty"`
	Pids     nest.ID `cbor:",omitempty"` // The pid namespace that a proc shows.
	Device   uint64  `cbor:",omitempty"` // The number that it had.
	// Nodes and Entries are what a tmpfs holds. The root comes first, and each directory before what is in it.
	Nodes   []*Node `cbor:",omitempty"`
	Entries []Entry `cbor:",omitempty"`
	// Places has each entry's position in its directory, or zero. It is empty from versions before 6.
	Places []uint32 `cbor:",omitempty"`
	// These are by the paths of entries. Names has the last name of each deleted one that has another in its path, since
	// that was taken. Linkable lists the files from O_TMPFILE that may yet get a name. Reserved has what fallocate has set aside.
	Names    map[string]string      `cbor:",omitempty"`
	Linkable []string               `cbor:",omitempty"`
	Reserved map[string]page.Ranges `cbor:",omitempty"`
}

// An Entry is a name of Nodes[Node].
type Entry struct {
	_    struct{} `cbor:",toarray"`
	Path string
	Node int
	// Deleted says that it has the name only during a restore.
	Deleted bool
}

// A Node is an inode of a tmpfs.
type Node struct {
	_              struct{} `cbor:",toarray"`
	Number         uint64
	Mode, UID, GID uint32
	Atime, Mtime   [2]int64
	Target         []byte // That of a link.
	// Offset and Size place a file's content in the archive of package shmem. A large one may be an object there instead.
	Offset, Size uint64
	Xattrs       xattr.List
}

func (n *Node) is(kind uint32) bool { return n.Mode&unix.S_IFMT == kind }

func (s *State) get(id ID) *Mount { return s.Mounts[id-1] }

// ForbidsExec reports whether no file of a mount can be mapped as code.
func (s *State) ForbidsExec(id ID) bool { return id != 0 && s.get(id).Flags&noExec != 0 }

// PidsOf returns the pid namespace of the proc that has a private source path.
func (s *State) PidsOf(path string) nest.ID { return s.FileSystemOf(path).Pids }

// FileSystemOf returns the one that has a source path, or nil if no program has made that. S may be nil.
func (s *State) FileSystemOf(path string) *FileSystem {
	if s == nil || !Private(path) {
		return nil
	}
	root, _ := Split(path)
	if i, err := strconv.ParseUint(root[len(Bench)+1:], 10, 31); err == nil && int(i) < len(s.FileSystems) {
		return s.FileSystems[i]
	}
	return nil
}

// FileIDs returns the numbers that the files with those private source paths had at the cut. It leaves out deleted names.
func (s *State) FileIDs(paths map[string]bool) map[string]shmem.FileID {
	if s == nil || len(paths) == 0 {
		return nil
	}
	ids := map[string]shmem.FileID{}
	for i, fs := range s.FileSystems {
		root := rootOf(i)
		for _, e := range fs.Entries {
			if !e.Deleted && paths[root+e.Path] {
				ids[root+e.Path] = shmem.FileID{Device: fs.Device, Inode: fs.Nodes[e.Node].Number}
			}
		}
	}
	return ids
}

// rootOf returns the source path of the root of FileSystems[i].
func rootOf(i int) string { return Bench + "/" + strconv.Itoa(i) }

// Private reports whether a source path is in a file system that a program has made.
func Private(path string) bool {
	return strings.HasPrefix(path, Bench+"/") && !sandbox.InTmpfsDirs(path)
}

// Split returns the source path of the root of a private path's file system, and the rest.
func Split(path string) (root, rest string) {
	name, _, _ := strings.Cut(path[len(Bench)+1:], "/")
	return Bench + "/" + name, path[len(Bench)+1+len(name):]
}

// below returns the rest of a path that is top or lies under it.
func below(path, top string) (rest string, ok bool) {
	rest, ok = strings.CutPrefix(path, top)
	return rest, ok && (rest == "" || rest[0] == '/')
}
