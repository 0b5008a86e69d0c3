package fair

import (
	"fmt"
	"os"
	"runtime/debug"
	"syscall"

	"github.com/prometheus/procfs"
)

// OpenFiles returns how many descriptors the process may have, up to a million.
func OpenFiles() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for bad arguments.
	return int(min(files.Cur, 1<<20))
}

// Memory returns how many bytes the process may count on: the host's, or GOMEMLIMIT if that is less.
func Memory() int {
	var host syscall.Sysinfo_t
	_ = syscall.Sysinfo(&host) // It fails only for bad arguments.
	return min(int(host.Totalram)*int(host.Unit), int(debug.SetMemoryLimit(-1)))
}

// Available returns how many bytes the host can still give without swapping, or Memory if it does not say.
func Available() int {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if info, err := fs.Meminfo(); err == nil && info.MemAvailableBytes != nil {
			return int(*info.MemAvailableBytes)
		}
	}
	return Memory()
}

// Ports returns how many connections the host can make to one port of another.
func Ports() int {
	first, last := 32768, 60999
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &first, &last) // Failing that, it has the default.
	return last - first + 1
}
