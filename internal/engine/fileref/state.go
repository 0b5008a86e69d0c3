// Package fileref names the files that a process tree holds, through descriptors,
// mappings, executables and directories, and opens them again in another sandbox.
//
// A [Table] collects the files of one cut and gives a [State]. An [Opener] turns that
// State back into open files. A [Cache] serves both with the content of host files.
//
// A "handle" here is a descriptor of the worker's, usually O_PATH, on an actor's file.
// The worker only inspects and fills files through handles. Whatever the actor ends
// up holding is opened by one of its own processes.
package fileref

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/xattr"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// An ID names one file of a cut: one inode under one name. Zero names none.
type ID int

// A Path is a file name. It may hold any bytes, so it is encoded as binary.
type Path string

// MarshalBinary returns the bytes of p.
func (p Path) MarshalBinary() ([]byte, error) { return []byte(p), nil }

// UnmarshalBinary sets p to b.
func (p *Path) UnmarshalBinary(b []byte) error { *p = Path(b); return nil }

// State is the saved form of a Table.
type State struct {
	// Files[i] has the ID i+1.
	Files  []File
	Ghosts []Ghost `cbor:",omitempty"`
	// Orphans are deleted inodes that a restore only frees: the files of sockets, and the directories above those and above ghosts.
	Orphans []uint64 `cbor:",omitempty"`
}

// A File is found again by its path, unless another field is set.
type File struct {
	Path Path
	// Mount, if not zero, is one that a program has made. Path is then the source path.
	Mount mounts.ID `cbor:",omitempty"`
	// Host is the content that the file had, if it came from the host.
	Host *HostFile `cbor:",omitempty"`
	// Inode is the number that such a file had on the host, or zero.
	Inode uint32 `cbor:",omitempty"`
	// Source is the host's path of such a file that the actor has deleted, if the host showed it. Its directory may have been renamed first.
	Source Path `cbor:",omitempty"`
	// Look is set for such a file that the actor has deleted, unless it is a process's executable.
	Look *Look `cbor:",omitempty"`
	// Number is the inode number of a host file that the actor has changed, if it is not yet that of the copy.
	Number uint64 `cbor:",omitempty"`
	// Ghost, if not zero, says that the name was deleted. The inode is Ghosts[Ghost-1].
	Ghost int `cbor:",omitempty"`
	// Within has, from the nearest up, the number of each removed directory above a ghost, or zero for one that is no ghost.
	Within []int `cbor:",omitempty"`
	// Shared names a memfd or other shared memory.
	Shared shmem.ID `cbor:",omitempty"`
	// System marks what another host may lack, other than content: a directory, say.
	System bool `cbor:",omitempty"`
	// Dead marks an entry of /proc whose process or thread has gone.
	Dead bool `cbor:",omitempty"`

	upper uint64
}

// Upper returns, during a cut, the volume's number for a file that the actor has made or changed in a system directory, or zero.
func (f File) Upper() uint64 { return f.upper }

// NeedsHandle reports whether a restore on any host holds a descriptor for f itself, beside those for its descriptions.
func (f File) NeedsHandle() bool {
	return f.Look != nil || f.Number != 0 || f.Ghost != 0 || f.Shared != 0 || f.Gone()
}

// A Look is the permissions and the time of a host file.
type Look struct {
	Mode  uint32
	Mtime unix.Timespec
}

func lookOf(st *unix.Stat_t) *Look { return &Look{st.Mode & 0o777, st.Mtim} }

// Process returns the pid and the rest of the path if f is an entry in /proc of a process that had not been reaped.
func (f File) Process() (pid pidns.ActorPID, entry string) {
	m := processEntry.FindStringSubmatch(string(f.Path))
	if m == nil || f.Dead {
		return 0, ""
	}
	pid, _ = pidns.Parse[pidns.ActorPID](m[1])
	return pid, strings.TrimPrefix(m[0], "/proc/"+m[1])
}

// Describes returns the number of the open descriptor whose entry in /proc f is, or -1.
func (f File) Describes() int {
	m := descriptorEntry.FindStringSubmatch(string(f.Path))
	if m == nil || f.Dead {
		return -1
	}
	fd, _ := strconv.Atoi(m[1])
	return fd
}

// A Mapped is one mapping of a file, during a cut.
type Mapped struct {
	// Space tells the address spaces of a cut apart.
	Space    int
	File     ID
	Dev, Ino uint64
	// OpenFile is the kernel's address of the description from which the mapping was made, and Locks that
	// of the file's locks if it ever had any. Both are zero on a host that does not show them.
	OpenFile, Locks uint64
	// ReadOnly marks a Shared mapping that can never be made writable.
	Shared, ReadOnly bool
	// Description is where to put the number for [Request.Description].
	Description *int
}

// A Ghost is an inode that is held under a deleted name.
type Ghost struct {
	Mode         uint32
	UID, GID     uint32 // as the actor sees them
	Atime, Mtime unix.Timespec
	Size         int64
	// Handle finds the inode on the volume. Linked is its number there if it has
	// another name in a system directory. With neither, the restore makes a new inode.
	Handle *Handle `cbor:",omitempty"`
	Linked uint64  `cbor:",omitempty"`
	// Content is that of a regular file that has neither of these, nor Revive.
	Content []byte `cbor:",omitempty"`
	// Revive is the inode's number on the volume if it has no name left. The volume
	// keeps its content, so a cut copies none.
	Revive uint64 `cbor:",omitempty"`
	// Linkable marks a file from O_TMPFILE, which may still be given a name, as far as the host shows.
	Linkable bool `cbor:",omitempty"`
	// Xattrs are those of a directory or a linkable file, which get a new inode.
	Xattrs xattr.List `cbor:",omitempty"`
	// Target is the content of a symbolic link.
	Target Path `cbor:",omitempty"`
}

// A Handle is the kernel's name for an inode, as from name_to_handle_at.
// For the volume it stays valid on every host.
type Handle struct {
	Type  int32
	Bytes []byte
}

// Open returns an O_PATH descriptor for h on the mount that holds the open file mount.
func (h Handle) Open(mount int) (int, error) {
	return unix.OpenByHandleAt(mount, unix.NewFileHandle(h.Type, h.Bytes), unix.O_PATH|unix.O_CLOEXEC)
}

// Revive lists the inodes that the volume must link back in before a restore.
func (s *State) Revive() (inodes []uint64) {
	for _, g := range s.Ghosts {
		if g.Revive != 0 {
			inodes = append(inodes, g.Revive)
		}
	}
	return append(inodes, s.Orphans...)
}

// HostFiles lists each build of a host file that s needs, once and in order of path.
func (s *State) HostFiles() (files []HostFile) {
	for _, f := range s.Files {
		if f.Host != nil {
			files = append(files, *f.Host)
		}
	}
	slices.SortFunc(files, func(a, b HostFile) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Hash, b.Hash))
	})
	return slices.Compact(files)
}

// HostInodes returns the known inode numbers of host files, by path.
func (s *State) HostInodes() map[string]uint32 {
	inodes := map[string]uint32{}
	for _, f := range s.Files {
		if f.Inode != 0 && f.Source != "" {
			inodes[sandbox.OnHostAt(string(f.Source))] = f.Inode
		} else if f.Inode != 0 {
			inodes[string(f.Path)] = f.Inode
		}
	}
	return inodes
}

// An inode identifies a file on this host for as long as something holds it.
type inode struct{ dev, ino uint64 }

func inodeOf(st *unix.Stat_t) inode { return inode{st.Dev, st.Ino} }

// SelfLink returns the magic link through which any process reaches its own descriptor fd.
func SelfLink(fd int) string { return "/proc/thread-self/fd/" + strconv.Itoa(fd) }

// reopen opens the file behind a handle. It never waits, not even for a lease.
func reopen(handle, flags int) (*os.File, error) {
	return os.OpenFile(SelfLink(handle), flags|unix.O_NONBLOCK, 0)
}
