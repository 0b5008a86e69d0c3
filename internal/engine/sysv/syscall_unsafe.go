package sysv

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Commands and flags from linux/msg.h and linux/sem.h.
const (
	msgInfo    = 12
	msgStatAny = 13
	msgCopy    = 0o40000

	semGetPid  = 11
	semGetAll  = 13
	semSetAll  = 17
	semInfo    = 19
	semStatAny = 20
	semUndo    = 0x1000
)

// queueStatus is struct msqid64_ds.
type queueStatus struct {
	perm                   unix.SysvIpcPerm
	_                      [3]int64
	bytes, count, capacity uint64
	_                      [3]uint64
}

// setStatus is struct semid64_ds.
type setStatus struct {
	perm   unix.SysvIpcPerm
	opTime int64
	_      [3]int64
	count  uint64
	_      [2]uint64
}

func result(r, _ uintptr, e unix.Errno) (int, error) {
	if e != 0 {
		return 0, e
	}
	return int(r), nil
}

func msgctl(id, command int, st *queueStatus) (int, error) {
	return result(unix.Syscall(unix.SYS_MSGCTL, uintptr(id), uintptr(command), uintptr(unsafe.Pointer(st))))
}

// msgrcv and msgsnd take a buffer that starts with the message's type.
const typeSize = 8

func msgrcv(id int, buf []byte, typ, flags int) (int, error) {
	return result(unix.Syscall6(unix.SYS_MSGRCV, uintptr(id), uintptr(unsafe.Pointer(&buf[0])),
		uintptr(len(buf)-typeSize), uintptr(typ), uintptr(flags), 0))
}

func msgsnd(id int, buf []byte) error {
	_, err := result(unix.Syscall6(unix.SYS_MSGSND, uintptr(id), uintptr(unsafe.Pointer(&buf[0])),
		uintptr(len(buf)-typeSize), unix.IPC_NOWAIT, 0, 0))
	return err
}

func semctl[T setStatus | uint16](id, n, command int, arg *T) (int, error) {
	return result(unix.Syscall6(unix.SYS_SEMCTL, uintptr(id), uintptr(n), uintptr(command), uintptr(unsafe.Pointer(arg)), 0, 0))
}

// queueAttributes is struct mq_attr.
type queueAttributes struct {
	flags, maxCount, maxSize, count int64
	_                               [4]int64
}

func mqAttributes(fd int) (a queueAttributes, err error) {
	_, err = result(unix.Syscall(unix.SYS_MQ_GETSETATTR, uintptr(fd), 0, uintptr(unsafe.Pointer(&a))))
	return a, err
}

func mqSend(fd int, m Message) error {
	_, err := result(unix.Syscall6(unix.SYS_MQ_TIMEDSEND, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(m.Data))),
		uintptr(len(m.Data)), uintptr(m.Type), 0, 0))
	return err
}
