package shmem

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Values from linux/shm.h.
const (
	shmLock    = 11
	shmInfo    = 14
	shmStatAny = 15
	shmRemoved = 0o1000
	shmLocked  = 0o2000
	// shmNoReserve lets a segment be larger than this host's memory.
	shmNoReserve = 0o10000
)

// addSegments describes every segment of the namespace, attached or not.
func (s *Set) addSegments() error {
	err := s.addSegmentsOf(s.tracker.sandbox, 0)
	for _, m := range s.members {
		if err == nil && m.key.segment && m.Segment == nil {
			err = tracee.Unsupported("a segment of an IPC namespace without a process")
		}
	}
	return err
}

func (s *Set) addSegmentsOf(holder nscall.Holder, in nest.ID) error {
	return nscall.InNamespace(holder, "ipc", func() error {
		var desc unix.SysvShmDesc // larger than the struct shm_info that is written first
		last, err := unix.SysvShmCtl(0, shmInfo, &desc)
		if err != nil {
			return fmt.Errorf("shmctl: %w", err)
		}
		for index := range last + 1 {
			id, err := unix.SysvShmCtl(index, shmStatAny, &desc)
			if errors.Is(err, unix.EINVAL) {
				continue // an unused index
			}
			if err == nil {
				err = s.addSegment(in, id, &desc)
			}
			if err != nil {
				return fmt.Errorf("segment at index %d: %w", index, err)
			}
		}
		return nil
	})
}

func (s *Set) addSegment(in nest.ID, id int, desc *unix.SysvShmDesc) error {
	object := s.byKey[key{inode: uint64(id), segment: true}]
	if object == 0 || in != 0 {
		view, err := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY)
		if err != nil {
			return fmt.Errorf("shmat: %w", err)
		}
		object, err = s.addAttached(in, mapLink(pidns.Self(), address(view), desc.Segsz))
		if err := errors.Join(err, unix.SysvShmDetach(view)); err != nil {
			return err
		}
	}
	m, perm, inside := s.members[object-1], desc.Perm, s.tracker.inside
	m.Size, m.Mode, m.UID, m.GID = desc.Segsz, perm.Mode&0o777, inside(perm.Uid), inside(perm.Gid)
	m.attached = desc.Atime
	m.Segment = &Segment{
		ID: int32(id), Key: perm.Key, CreatorUID: inside(perm.Cuid), CreatorGID: inside(perm.Cgid),
		Removed: perm.Mode&shmRemoved != 0, Locked: perm.Mode&shmLocked != 0, Namespace: in,
	}
	return nil
}

func (s *Set) addAttached(in nest.ID, link string) (ID, error) {
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", link, err)
	}
	defer unix.Close(fd)
	if in != 0 {
		if s.nested == nil {
			s.nested = map[uint64]bool{}
		}
		s.nested[inodeAddress(fd)] = true
	}
	return s.Add(fd)
}

func mapLink(pid pidns.HostPID, addr, size uint64) string {
	return fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, addr, addr+page.Ceil(size))
}

// createSegment makes a segment with its old id and creator, and attaches it to init.
func (t *Tracker) createSegment(init *tracee.Process, o *Object) (addr uint64, err error) {
	seg := o.Segment
	err = nscall.InNamespace(t.sandbox, "ipc", func() error {
		return os.WriteFile("/proc/sys/kernel/shm_next_id", fmt.Append(nil, seg.ID), 0)
	})
	if err != nil {
		return 0, err
	}
	const keep = 1<<32 - 1
	become := func(uid, gid uint32) error {
		_, gidErr := init.Syscall(unix.SYS_SETRESGID, keep, uint64(gid), keep)
		_, uidErr := init.Syscall(unix.SYS_SETRESUID, keep, uint64(uid), keep)
		return errors.Join(gidErr, uidErr)
	}
	if err := become(seg.CreatorUID, seg.CreatorGID); err != nil {
		return 0, fmt.Errorf("become its creator: %w", err)
	}
	// A process in a sandbox must attach it without capabilities. It gets its own mode afterwards.
	id, err := init.Syscall(unix.SYS_SHMGET, uint64(uint32(seg.Key)), o.Size, unix.IPC_CREAT|unix.IPC_EXCL|shmNoReserve|0o777)
	if err := errors.Join(err, become(0, 0)); err != nil {
		return 0, fmt.Errorf("shmget: %w", err)
	}
	if id != uint64(seg.ID) {
		return 0, fmt.Errorf("segment %d came back as %d", seg.ID, id)
	}
	return init.Syscall(unix.SYS_SHMAT, id, 0, 0)
}

// finishSegment sets what would have been in the way of attaching.
func (t *Tracker) finishSegment(o *Object) error {
	return nscall.InNamespace(t.sandbox, "ipc", func() error {
		id, users := int(o.Segment.ID), t.sandbox.IDMap()
		desc := unix.SysvShmDesc{Perm: unix.SysvIpcPerm{Uid: users.Outer(o.UID), Gid: users.Outer(o.GID), Mode: o.Mode}}
		_, err := unix.SysvShmCtl(id, unix.IPC_SET, &desc)
		if err == nil && o.Segment.Locked {
			_, err = unix.SysvShmCtl(id, shmLock, nil)
		}
		if err == nil && o.Segment.Removed {
			_, err = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
		}
		return err
	})
}
