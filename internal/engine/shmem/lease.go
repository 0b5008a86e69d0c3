package shmem

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// leaseFields lead from an open file to the leases on its inode.
type leaseFields struct{ inode, locks, leases, link, kind uint64 }

var leaseOffsets = sync.OnceValues(func() (at leaseFields, err error) {
	if err := kernel.Load(); err != nil {
		return at, err
	}
	err = kernel.Offsets(map[string]*uint64{
		"file.f_inode": &at.inode, "inode.i_flctx": &at.locks, "file_lock_context.flc_lease": &at.leases,
		"file_lease.c.flc_list|file_lock.fl_list": &at.link, "file_lease.c.flc_type|file_lock.fl_type": &at.kind,
	})
	return at, err
})

// writeLeased reports whether the object behind fd has a write lease, as far as the host shows. No other lease can be beside one.
func writeLeased(fd int) bool {
	at, err := leaseOffsets()
	if err != nil {
		return false
	}
	var r kernel.Reader
	locks := r.Pointer(r.Pointer(r.File(fd)+at.inode) + at.locks)
	if locks == 0 {
		return false
	}
	first := r.Pointer(locks + at.leases)
	return first != locks+at.leases && r.Number(first-at.link+at.kind, 1) == unix.F_WRLCK
}

// OpenToRead opens the object behind fd. That would break a write lease, with a signal that ends its holder by default.
func OpenToRead(fd int) (own int, err error) {
	if !writeLeased(fd) {
		own, err = unix.Open(selfLink(fd), unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err == nil {
			return own, nil
		} else if !errors.Is(err, unix.EWOULDBLOCK) {
			return -1, fmt.Errorf("open shared memory: %w", err)
		}
	}
	return -1, tracee.Unsupported("a write lease on shared memory")
}
