package fds

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/xattr"
)

// A Node has the attributes of an inode that a restore makes anew or writes to: a pipe, FIFO, terminal or memfd.
type Node struct {
	_            struct{} `cbor:",toarray"`
	Atime, Mtime [2]int64
	Xattrs       xattr.List
}

// nodeOf returns nil for a description of any other inode.
func (c *capture) nodeOf(d *description, fd int, st *unix.Stat_t) (n *Node, err error) {
	memfd := d.Kind == KindFile && shmem.OnDevice(st.Dev)
	if !memfd && d.Kind != KindPipe && (d.Kind != KindTerminal || unix.Major(st.Rdev) != slaveMajor) {
		return nil, nil
	}
	n = timesOf(st)
	if memfd {
		n.Xattrs, err = xattr.Read(c.sb, fd)
	}
	return n, err
}

func timesOf(st *unix.Stat_t) *Node {
	return &Node{Atime: [2]int64{st.Atim.Sec, st.Atim.Nsec}, Mtime: [2]int64{st.Mtim.Sec, st.Mtim.Nsec}}
}

// restoreNodes comes after everything that reads or writes them.
func (r *Restorer) restoreNodes() error {
	for i := range r.state.Descs {
		if d := &r.state.Descs[i]; d.Node != nil {
			if err := r.restoreNode(d, r.copies[i]); err != nil {
				return fmt.Errorf("set the attributes of a description of kind %d: %w", d.Kind, err)
			}
		}
	}
	return nil
}

func (r *Restorer) restoreNode(d *Desc, fd int) (err error) {
	if d.File != 0 && r.opener.File(d.File).Mount != 0 { // A sandbox's mount may be read-only.
		if fd, err = r.opener.Handle(d.File); err != nil {
			return err
		}
		defer unix.Close(fd)
	}
	n := d.Node
	times := []unix.Timespec{{Sec: n.Atime[0], Nsec: n.Atime[1]}, {Sec: n.Mtime[0], Nsec: n.Mtime[1]}}
	return errors.Join(unix.UtimesNanoAt(fd, "", times, unix.AT_EMPTY_PATH), n.Xattrs.Write(r.sb, fd))
}
