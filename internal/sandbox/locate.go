package sandbox

import (
	"fmt"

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
	// HostDevice is the device of an overlay's unchanged files, and 0 for other mounts.
	HostDevice uint64
}

// Locate says where the file behind fd lives, deleted or not. O_PATH will do.
// The inode is the file's number in Root's file system, or 0 if it has none there
// or is a directory of an overlay.
func (s *Sandbox) Locate(fd int) (place Place, inode uint64, err error) {
	var st unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &st); err != nil {
		return Elsewhere, 0, fmt.Errorf("locate file: %w", err)
	}
	for _, m := range s.state.Mounts {
		switch {
		case m.ID != st.Mnt_id:
		case m.HostDevice == 0:
			return OnVolume, st.Ino, nil
		case st.Mode&unix.S_IFMT == unix.S_IFDIR:
			return OnOverlay, 0, nil
		case m.HostDevice == unix.Mkdev(st.Dev_major, st.Dev_minor):
			return OnHost, 0, nil
		default:
			return OnOverlay, st.Ino, nil
		}
	}
	return Elsewhere, 0, nil
}
