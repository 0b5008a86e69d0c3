package program

import "syscall"

// A claim keeps a download and a write in place of one file apart, without a lock that the actor's programs could meet.
// Each side locks a byte of the root directory that stands for the inode, and then looks at the other's.
// A directory takes only shared locks. They end with the process.
type claim struct {
	root int
	at   int64
}

// These are the bytes of an inode. Files of one number on two devices share them, which only costs a wait or a rename.
const (
	reading = iota
	writing
	sides
)

func claimFile(fd int, side int64) (c claim, err error) {
	c.root = -1
	var st syscall.Stat_t
	if err := syscall.Fstat(fd, &st); err != nil {
		return c, err
	}
	if c.root, err = syscall.Open("/", syscall.O_RDONLY, 0); err != nil {
		return c, err
	}
	c.at = int64(uint32(st.Ino)) * sides
	return c, syscall.FcntlFlock(uintptr(c.root), ofdSetLock, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: c.at + side, Len: 1})
}

// meets reports whether another process has claimed the file for that side.
func (c claim) meets(side int64) bool {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK, Start: c.at + side, Len: 1}
	return syscall.FcntlFlock(uintptr(c.root), ofdGetLock, &lock) == nil && lock.Type != syscall.F_UNLCK
}
