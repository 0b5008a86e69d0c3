package fds

import (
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
	for i, d := range r.state.Descs {
		n := d.Node
		if n == nil {
			continue
		}
		times := []unix.Timespec{{Sec: n.Atime[0], Nsec: n.Atime[1]}, {Sec: n.Mtime[0], Nsec: n.Mtime[1]}}
		if err := unix.UtimesNanoAt(r.copies[i], "", times, unix.AT_EMPTY_PATH); err != nil {
			return fmt.Errorf("set the times of a description of kind %d: %w", d.Kind, err)
		}
		if err := n.Xattrs.Write(r.sb, r.copies[i]); err != nil {
			return err
		}
	}
	return nil
}
