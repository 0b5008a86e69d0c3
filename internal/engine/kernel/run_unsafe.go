package kernel

import (
	"runtime"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// runInPlace runs a program on request, which then holds its answer. The library would copy that three times.
func runInPlace(program *ebpf.Program, request []byte) (status uint32, err error) {
	// The start of union bpf_attr, for BPF_PROG_TEST_RUN.
	attr := struct {
		program, status uint32
		_               [32]byte
		size, _         uint32
		request         unsafe.Pointer
	}{program: uint32(program.FD()), size: uint32(len(request)), request: unsafe.Pointer(unsafe.SliceData(request))}
	_, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
	if runtime.KeepAlive(program); errno != 0 {
		return 0, errno
	}
	return attr.status, nil
}
