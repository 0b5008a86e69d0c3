package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// allowPrograms gives execute bits to each program's file that has lost them all, until undo.
// Without one, the kernel lets nobody make it a process's executable. A confined process needs its own.
func (b *Rebuild) allowPrograms() (undo func() error, err error) {
	modes := map[int]uint32{} // by the worker's descriptor
	undo = func() (err error) {
		for fd, mode := range modes {
			err = errors.Join(err, unix.Chmod(fileref.SelfLink(fd), mode), unix.Close(fd))
		}
		return err
	}
	seen := map[fileref.ID]bool{}
	for _, as := range b.state.Spaces {
		if seen[as.Exe] {
			continue
		}
		seen[as.Exe] = true
		fd, err := b.Opener.Handle(as.Exe)
		if err != nil {
			return undo, fmt.Errorf("executable: %w", err)
		}
		var st unix.Stat_t
		if err = unix.Fstat(fd, &st); err != nil || st.Mode&0o111 == 0o111 || st.Mode&0o111 != 0 && (b.Opener.Namespaces == nil || b.Opener.File(as.Exe).Host != nil) {
			unix.Close(fd)
		} else {
			modes[fd] = st.Mode &^ unix.S_IFMT
			err = unix.Chmod(fileref.SelfLink(fd), modes[fd]|0o111)
		}
		if err != nil {
			return undo, fmt.Errorf("executable %q: %w", b.Opener.File(as.Exe).Path, err)
		}
	}
	return undo, nil
}
