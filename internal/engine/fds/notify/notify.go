// Package notify reads and refills the event queue of an inotify instance.
//
// No system call shows those events without taking them, and none puts one back.
// [Peek] therefore reads the kernel's own list, and [Fill] makes each event happen
// again on a scratch file.
package notify

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// An Event is one entry of a queue.
type Event struct {
	WD           int32
	Mask, Cookie uint32
	Name         []byte `cbor:",omitempty"`
}

// Overflow is the event that tells a reader that others were lost.
func Overflow() Event { return Event{WD: -1, Mask: unix.IN_Q_OVERFLOW} }

// size returns how many bytes of a read e takes.
func (e Event) size() int {
	const unit = unix.SizeofInotifyEvent
	if len(e.Name) == 0 {
		return unit
	}
	return unit + (len(e.Name)/unit+1)*unit
}

// Unread returns the size in bytes of an instance's queue.
func Unread(instance int) (int, error) {
	n, err := unix.IoctlGetUint32(instance, unix.TIOCINQ)
	return int(n), err
}

// SetNextWD chooses the watch descriptor that an instance hands out next, if it is free.
func SetNextWD(instance, wd int) error {
	const request = 0x40044900 // INOTIFY_IOC_SETNEXTWD
	return unix.IoctlSetInt(instance, request, wd)
}

// Watch adds a watch with the descriptor wd. It gives EEXIST if the instance watches that inode already.
func Watch(instance, wd int, path string, mask uint32) error {
	if err := SetNextWD(instance, wd); err != nil {
		return fmt.Errorf("choose inotify watch %d: %w", wd, err)
	}
	// Every watch has IN_UNMOUNT, and asking for it makes an empty mask valid.
	got, err := unix.InotifyAddWatch(instance, path, mask|unix.IN_UNMOUNT|unix.IN_MASK_CREATE)
	if err != nil {
		return fmt.Errorf("add inotify watch %d: %w", wd, err)
	} else if got != wd {
		return fmt.Errorf("inotify watch %d came back as %d", wd, got)
	}
	return nil
}
