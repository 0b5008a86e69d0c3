package sockets

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These wrap the calls for which package unix alters or hides the bytes.

var native = binary.NativeEndian

func errno(e unix.Errno) error {
	if e != 0 {
		return e
	}
	return nil
}

// getOption reads an option into buf and returns its length.
func getOption(fd, level, name int, buf []byte) (int, error) {
	return getCounted(fd, level, name, buf, len(buf))
}

func getCounted(fd, level, name int, buf []byte, count int) (int, error) {
	n := uint32(count)
	_, _, e := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(unsafe.Pointer(&n)), 0)
	return int(n), errno(e)
}

const filterStep = unix.SizeofSockFilter

// getFilter returns the socket's classic BPF program, or nil.
func getFilter(fd int) ([]byte, error) {
	// This option's length counts instructions, not bytes.
	n, err := getCounted(fd, unix.SOL_SOCKET, unix.SO_GET_FILTER, nil, 0)
	if n == 0 || err != nil {
		return nil, err
	}
	program := make([]byte, n*filterStep)
	_, err = getCounted(fd, unix.SOL_SOCKET, unix.SO_GET_FILTER, program, n)
	return program, err
}

func setFilter(fd int, program []byte) error {
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{
		Len:    uint16(len(program) / filterStep),
		Filter: (*unix.SockFilter)(unsafe.Pointer(unsafe.SliceData(program))),
	})
}

// getAddress makes a call such as getsockname and returns the raw sockaddr.
func getAddress(nr uintptr, fd int) ([]byte, error) {
	buf := make([]byte, unix.SizeofSockaddrAny)
	n := uint32(len(buf))
	_, _, e := unix.RawSyscall(nr, uintptr(fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(unsafe.Pointer(&n)))
	return buf[:n], errno(e)
}

// putAddress calls bind or connect with a raw sockaddr.
func putAddress(nr uintptr, fd int, addr []byte) error {
	_, _, e := unix.Syscall(nr, uintptr(fd), uintptr(unsafe.Pointer(&addr[0])), uintptr(len(addr)))
	return errno(e)
}

// A header describes one message for sendmsg or recvmsg.
type header struct {
	msg                 unix.Msghdr
	iov                 [2]unix.Iovec
	name, data, control []byte
}

func newHeader(name, data, control []byte) *header {
	h := &header{name: name, data: data, control: control}
	h.iov[0] = unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	h.msg = unix.Msghdr{
		Name: unsafe.SliceData(name), Namelen: uint32(len(name)),
		Iov: &h.iov[0], Iovlen: 1,
		Control: unsafe.SliceData(control), Controllen: uint64(len(control)),
	}
	return h
}

// addBadByte makes the data one byte longer, at an address that faults.
func (h *header) addBadByte() {
	h.iov[1].Len, h.msg.Iovlen = 1, 2
}

func (h *header) call(nr uintptr, fd, flags int) (int, error) {
	n, _, e := unix.Syscall(nr, uintptr(fd), uintptr(unsafe.Pointer(&h.msg)), uintptr(flags))
	return int(n), errno(e)
}
