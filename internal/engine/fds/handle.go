package fds

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// A Handle is an O_PATH description of a pipe or socket that has no name. It keeps neither open.
type Handle struct {
	// Of is the index plus one of a description of the same inode, which comes earlier if it is a handle too.
	// It is zero for the first handle on an inode that nothing has open.
	Of int `cbor:",omitempty"`
	// Mode, UID and GID are the inode's.
	Mode, UID, GID uint32 `cbor:",omitempty"`
}

// describePath describes a descriptor that was opened with O_PATH.
func (c *capture) describePath(d *description, fd int, st *unix.Stat_t) error {
	link, err := c.files.Readlink(fd)
	if err != nil {
		return err
	}
	if strings.HasPrefix(link.Text, "pipe:") || strings.HasPrefix(link.Text, "socket:") {
		d.Kind, d.Node = KindHandle, timesOf(st)
		d.Handle = &Handle{Mode: st.Mode, UID: c.innerID(st.Uid), GID: c.innerID(st.Gid)}
		return nil
	}
	d.Kind = KindFile
	d.File, err = c.files.AddFD(fd)
	return err
}

// tieHandles needs all descriptions, also those in flight.
func (c *capture) tieHandles() {
	handles := ofKind(c.descs, KindHandle)
	if len(handles) == 0 {
		return
	}
	holders := map[inode]int{}
	for _, d := range c.descs {
		if d.Kind == KindPipe || d.Kind == KindSocket {
			holders[d.inode] = d.index + 1
		}
	}
	for _, d := range handles {
		if d.Handle.Of = holders[d.inode]; d.Handle.Of == 0 {
			holders[d.inode] = d.index + 1
		}
	}
}

// createHandles comes after the pipes and sockets.
func (r *Restorer) createHandles() (err error) {
	for _, i := range r.ofKind(KindHandle) {
		if h := r.state.Descs[i].Handle; h.Of != 0 {
			r.copies[i], err = handleOn(r.copies[h.Of-1])
		} else {
			r.copies[i], err = h.onNewInode(r.sb.IDMap())
		}
		if err != nil {
			return fmt.Errorf("open a pipe or socket with O_PATH: %w", err)
		}
	}
	return nil
}

func handleOn(fd int) (int, error) {
	return unix.Open(fileref.SelfLink(fd), unix.O_PATH|unix.O_CLOEXEC, 0)
}

// onNewInode opens h on a pipe or socket that it then closes.
func (h *Handle) onNewInode(ids sandbox.IDMap) (_ int, err error) {
	var ends [2]int
	if h.Mode&unix.S_IFMT == unix.S_IFSOCK {
		ends, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	} else {
		err = unix.Pipe2(ends[:], unix.O_CLOEXEC)
	}
	if err != nil {
		return -1, err
	}
	defer closeAll(ends[:])
	if err := errors.Join(unix.Fchown(ends[0], int(ids.Outer(h.UID)), int(ids.Outer(h.GID))), unix.Fchmod(ends[0], h.Mode&^unix.S_IFMT)); err != nil {
		return -1, err
	}
	return handleOn(ends[0])
}
