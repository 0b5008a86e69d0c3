package memory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Requests and flags from linux/fs.h and linux/userfaultfd.h.
const (
	pagemapScan      = 0xC0606610
	uffdAPI          = 0xC018AA3F
	uffdRegister     = 0xC020AA00
	uffdUnregister   = 0x8010AA01
	uffdWriteProtect = 0xC018AA06
	uffdCopy         = 0xC028AA03

	uffdVersion        = 0xAA
	uffdUserModeOnly   = 1
	uffdFeatureHoles   = 1 << 13 // UFFD_FEATURE_WP_UNPOPULATED
	uffdFeatureAsync   = 1 << 15
	uffdRegisterModeWP = 2
	uffdCopyModeWP     = 2

	uffdNew      = 0xAA00
	uffdWake     = 0x8010AA02
	uffdZeroPage = 0xC020AA04

	uffdFeatureEvents       = 1<<1 | 1<<2 | 1<<3 // of fork, mremap and madvise
	uffdFeatureUnmap        = 1 << 6
	uffdRegisterModeMissing = 1
	uffdProtectModeWP       = 1

	uffdMessageSize = 32
	uffdEventFault  = 0x12
	uffdEventFork   = 0x13
	uffdEventRemap  = 0x14
)

func ioctl[T any](fd int, request uintptr, arg *T) (int, error) {
	for {
		n, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(arg)))
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// A userfault is a userfaultfd in asynchronous mode: the kernel resolves every
// fault by itself, so the actor never waits for the worker.
type userfault int

// ownUserfault returns one for this process, which the caller must close.
func ownUserfault() (userfault, error) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|uffdUserModeOnly, 0, 0)
	if errno != 0 {
		return -1, fmt.Errorf("userfaultfd: %w", errno)
	}
	if err := userfault(fd).handshake(0); err != nil {
		unix.Close(int(fd))
		return -1, fmt.Errorf("userfaultfd has no asynchronous write protection: %w", err)
	}
	return userfault(fd), nil
}

// rangeOf returns the addresses of memory outside the Go heap.
func rangeOf(p []byte) page.Range {
	start := uint64(uintptr(unsafe.Pointer(&p[0])))
	return page.Range{Start: start, End: start + uint64(len(p))}
}

// handshake readies a userfaultfd. One that is to raise events must be read.
func (u userfault) handshake(events uint64) error {
	_, err := ioctl(int(u), uffdAPI, &[3]uint64{uffdVersion, uffdFeatureAsync | uffdFeatureHoles | events})
	return err
}

// register lets the mappings in r be write-protected.
func (u userfault) register(r page.Range) error {
	_, err := ioctl(int(u), uffdRegister, &[4]uint64{r.Start, r.Len(), uffdRegisterModeWP})
	return err
}

// unregister lets another userfaultfd have the mappings in r.
func (u userfault) unregister(r page.Range) error {
	_, err := ioctl(int(u), uffdUnregister, &[2]uint64{r.Start, r.Len()})
	return err
}

// registerMissing is like register, and also makes threads wait at each empty page.
func (u userfault) registerMissing(r page.Range) error {
	_, err := ioctl(int(u), uffdRegister, &[4]uint64{r.Start, r.Len(), uffdRegisterModeWP | uffdRegisterModeMissing})
	return err
}

// zero wakes the threads that wait at the page r, and gives it zeros if it is empty. If that fails, they fault again.
func (u userfault) zero(r page.Range) {
	if _, err := ioctl(int(u), uffdZeroPage, &[4]uint64{r.Start, r.Len()}); err != nil {
		_, _ = ioctl(int(u), uffdWake, &[2]uint64{r.Start, r.Len()}) // It fails only for a bad range.
	}
}

// protect write-protects r, all of whose pages must be present.
func (u userfault) protect(r page.Range) error {
	_, err := ioctl(int(u), uffdWriteProtect, &[3]uint64{r.Start, r.Len(), uffdProtectModeWP})
	return err
}

// unprotect makes every page in r count as written.
func (u userfault) unprotect(r page.Range) error {
	_, err := ioctl(int(u), uffdWriteProtect, &[3]uint64{r.Start, r.Len()})
	return err
}

// copy installs write-protected pages at addr, in registered mappings.
func (u userfault) copy(ctx context.Context, p []byte, addr uint64) error {
	for most := len(p); len(p) > 0; {
		arg := struct {
			to        uint64
			from      *byte
			len, mode uint64
			copied    int64
		}{addr, &p[0], uint64(min(len(p), most)), uffdCopyModeWP, 0}
		switch _, err := ioctl(int(u), uffdCopy, &arg); {
		case errors.Is(err, unix.ENOENT) && arg.len > page.Size: // One request cannot span two.
			most = page.Size
		case errors.Is(err, unix.EAGAIN) && arg.copied <= 0: // An event waits to be read.
			if err := context.Cause(ctx); err != nil {
				return err
			}
			runtime.Gosched()
		case err != nil && !errors.Is(err, unix.EAGAIN):
			return err
		}
		done := max(arg.copied, 0)
		p, addr = p[done:], addr+uint64(done)
	}
	return nil
}

// A region is struct page_region.
type region struct {
	page.Range
	is category
}

// scanOnce fills out with the regions of r that match q, and returns where it stopped.
func scanOnce(pagemap int, r page.Range, q query, out []region) (n int, end uint64, err error) {
	arg := struct {
		size, flags, start, end, walkEnd uint64
		vec                              *region
		vecLen, maxPages                 uint64
		inverted, all, any, report       category
	}{96, 0, r.Start, r.End, 0, &out[0], uint64(len(out)), q.limit / page.Size, q.inverted, q.all, q.any, q.report}
	if q.protect {
		arg.flags = 1
	}
	n, err = ioctl(pagemap, pagemapScan, &arg)
	runtime.KeepAlive(out)
	return n, arg.walkEnd, err
}

// queryMapping returns what the maps file would show of the file or name of the mapping at addr.
func queryMapping(maps int, addr uint64, buf []byte) (backing, error) {
	m, err := kernel.MappingAt(maps, addr, buf)
	switch {
	case errors.Is(err, unix.ENAMETOOLONG):
		return backing{}, tracee.Unsupported("a mapped file with a path of over %d bytes", unix.PathMax-1)
	case errors.Is(err, unix.ESRCH):
		return backing{}, errGone
	}
	return backing{m.Device, m.Inode, m.Name}, err
}

// iterate starts a BPF iterator on one thread, and returns the file of its output.
func iterate(program int, tid pidns.HostPID) (int, error) {
	info := [4]uint32{uint32(tid)}
	attr := struct {
		program, target, attach, flags uint32
		info                           *[4]uint32
		size                           uint64
	}{uint32(program), 0, unix.BPF_TRACE_ITER, 0, &info, uint64(unsafe.Sizeof(info))}
	link, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_LINK_CREATE, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
	if errno != 0 {
		return -1, errno
	}
	defer unix.Close(int(link))
	fd, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_ITER_CREATE, uintptr(unsafe.Pointer(&link)), unsafe.Sizeof(link))
	if errno != 0 {
		return -1, errno
	}
	return int(fd), nil
}
