package enginetest

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

var unforced = flag.Bool("unforced", false, "run every test as on a kernel built with CONFIG_PROC_MEM_FORCE_PTRACE")

// Unforced runs a test as on a kernel that lets only a tracer override the protection of a page. The test must not be parallel.
func Unforced(t *testing.T) {
	read, write := hostproc.ReadMem, hostproc.WriteMem
	t.Cleanup(func() { hostproc.ReadMem, hostproc.WriteMem = read, write })
	stopForcing()
}

func stopForcing() {
	hostproc.ReadMem, hostproc.WriteMem = obeyProtection(unix.Pread, 0), obeyProtection(unix.Pwrite, 1)
}

// obeyProtection limits a transfer to one mapping, which must have the permission at that index of "rw".
func obeyProtection(transfer func(int, []byte, int64) (int, error), permission int) func(int, []byte, int64) (int, error) {
	return func(mem int, b []byte, addr int64) (int, error) {
		var tid int
		path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", mem))
		_, _ = fmt.Sscanf(path, "/proc/%d/mem", &tid) // Like the rest, it fails for a process that has ended, as the transfer then does.
		maps, err := unix.Open(fmt.Sprintf("/proc/%d/maps", tid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return transfer(mem, b, addr)
		}
		defer unix.Close(maps)
		m, err := kernel.MappingAt(maps, uint64(addr), nil)
		if err != nil {
			return transfer(mem, b, addr)
		} else if ![]bool{m.Readable, m.Writable}[permission] {
			return -1, unix.EIO
		}
		return transfer(mem, b[:min(uint64(len(b)), m.End-uint64(addr))], addr)
	}
}
