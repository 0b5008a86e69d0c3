package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Place says where a file of the actor lives.
type Place int

// The places.
const (
	Elsewhere Place = iota // proc, dev, devpts, /run/stet, a memfd...
	OnVolume               // directly on the volume
	OnOverlay              // in a system directory: a directory, or a file that the actor made or changed
	OnHost                 // in a system directory, unchanged
)

// A mount is one of the actor's mounts that keeps what is written to it in Root.
type mount struct {
	Path string
	ID   uint64
	// Upper is the host's path of an overlay's upper layer, and "" for other mounts.
	Upper string
	// Device is an overlay's.
	Device uint64
	// HostDevice is set only by the release before, whose sandboxes outlive an upgrade. It is the
	// device of the files that began in an overlay's lower layer, and Device that of directories.
	HostDevice uint64 `json:",omitempty"`
	// InnerDevice is that of the overlay under this one. Linux 6.18, for one, shows mappings of the
	// host's files there, without Path in their names. The release before knew it by the mount, InnerID.
	InnerDevice uint64
	InnerID     uint64 `json:",omitempty"`
	// Since is when an overlay was mounted.
	Since time.Time
}

// Locate says where the file behind fd lives, deleted or not. O_PATH will do.
// The inode is the file's number in Root's file system. It is 0 if there is none, and
// in an overlay for a directory, or a host's file that the actor changed and then deleted, unless its directory has another name for it.
func (s *Sandbox) Locate(fd int) (place Place, inode uint64, err error) { return s.LocateAs(fd, 0, "") }

// LocateAs is like Locate for a file on a copy of the sandbox's mount with that id, on which /proc would show link for it.
func (s *Sandbox) LocateAs(fd int, mountID uint64, link string) (place Place, inode uint64, err error) {
	var st unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, &st); err != nil {
		return Elsewhere, 0, fmt.Errorf("locate file: %w", err)
	}
	for _, m := range s.state.Mounts {
		switch {
		case m.isInner(&st):
			return OnHost, 0, nil
		case m.ID != cmp.Or(mountID, st.Mnt_id):
		case m.Upper == "":
			return OnVolume, st.Ino, nil
		case st.Mode&unix.S_IFMT == unix.S_IFDIR:
			return OnOverlay, 0, nil
		case m.beganBelow(&st):
			return m.findCopy(fd, link, &st)
		default:
			return OnOverlay, st.Ino, nil
		}
	}
	return Elsewhere, 0, nil
}

// beganBelow reports whether a file came from a lower layer. An overlay puts the layer in the high bits of the inode number.
func (m mount) beganBelow(st *unix.Statx_t) bool {
	return st.Ino > math.MaxUint32 || m.HostDevice == unix.Mkdev(st.Dev_major, st.Dev_minor)
}

func (m mount) isInner(st *unix.Statx_t) bool {
	return m.InnerID != 0 && m.InnerID == st.Mnt_id || m.InnerDevice != 0 && m.InnerDevice == unix.Mkdev(st.Dev_major, st.Dev_minor)
}

// MissingPrefix returns what the kernel has left out at the start of the name of fd,
// which may have come from /proc/PID/map_files.
func (s *Sandbox) MissingPrefix(fd int) (string, error) {
	var st unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &st); err != nil {
		return "", fmt.Errorf("locate file: %w", err)
	}
	for _, m := range s.state.Mounts {
		if m.isInner(&st) {
			return m.Path, nil
		}
	}
	return "", nil
}

// findCopy looks for a copy of a file that began on the host. An overlay keeps
// such a file's device and number for as long as it is cached, copied up or not.
func (m mount) findCopy(fd int, path string, file *unix.Statx_t) (_ Place, _ uint64, err error) {
	if path == "" {
		if path, err = os.Readlink(fmt.Sprintf("/proc/self/fd/%d", fd)); err != nil {
			return Elsewhere, 0, fmt.Errorf("locate file: %w", err)
		}
	}
	if strings.HasSuffix(path, " (deleted)") {
		if file.Nlink > 0 && time.Unix(file.Btime.Sec, int64(file.Btime.Nsec)).Before(m.Since) {
			return OnHost, 0, nil // a copy would be younger than the mount
		}
		return OnOverlay, m.findOtherName(path, file), nil
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	upper, err := unix.Openat2(unix.AT_FDCWD, m.Upper+strings.TrimPrefix(path, m.Path), &how)
	if errors.Is(err, unix.ENOENT) {
		return OnHost, 0, nil
	}
	var st unix.Stat_t
	if err == nil {
		err = errors.Join(unix.Fstat(upper, &st), unix.Close(upper))
	}
	if err != nil {
		return Elsewhere, 0, fmt.Errorf("locate file: %w", err)
	}
	return OnOverlay, st.Ino, nil
}

// findOtherName returns the number of a copy whose name was deleted, or 0 unless exactly one file
// beside that name has all its times and its size. A package manager keeps such a backup.
func (m mount) findOtherName(path string, file *unix.Statx_t) (inode uint64) {
	if file.Nlink == 0 {
		return 0
	}
	how := unix.OpenHow{Flags: unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(unix.AT_FDCWD, m.Upper+strings.TrimPrefix(filepath.Dir(path), m.Path), &how)
	if err != nil {
		return 0
	}
	dir := os.NewFile(uintptr(fd), "upper")
	defer dir.Close()
	names, _ := dir.Readdirnames(-1)
	links := uint32(0)
	for _, name := range names {
		var st unix.Statx_t
		if unix.Statx(fd, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st) != nil ||
			st.Btime != file.Btime || st.Ctime != file.Ctime || st.Mtime != file.Mtime || st.Size != file.Size || st.Mode != file.Mode || st.Nlink != file.Nlink {
			continue
		}
		if inode != 0 && inode != st.Ino {
			return 0
		}
		inode, links = st.Ino, links+1
	}
	if links != file.Nlink {
		return 0
	}
	return inode
}
