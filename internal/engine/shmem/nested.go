package shmem

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A program's own IPC namespaces and tmpfs mounts repeat the numbers of other inodes.
// Their objects are told apart by where the kernel has the inode.

func inodeAddress(fd int) uint64 {
	var r kernel.Reader
	return r.Field("file", r.File(fd), "f_inode")
}

// AddNamespace adds the segments of an IPC namespace that a program has made. It must come before any Add.
func (s *Set) AddNamespace(id nest.ID, members nest.Members) error {
	if err := s.addSegmentsOf(members, id); err != nil {
		return fmt.Errorf("shared memory of an IPC namespace: %w", err)
	}
	return nil
}

// openFile returns a descriptor that the caller must close, or -1.
func openFile(init *tracee.Process, object *Object) (int, error) {
	fd, err := init.Call(unix.SYS_OPEN, object.Path, unix.O_RDWR)
	if err != nil {
		return -1, err
	}
	own, err := init.TakeFD(int(fd))
	return own, errors.Join(err, init.Run(inject.NewCall(unix.SYS_CLOSE, fd)))
}
