package hostproc

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// ReadLimits returns a process's limits, by resource.
func ReadLimits(pid pidns.HostPID) (limits []unix.Rlimit, _ error) {
	const nameWidth = 26
	number := func(text []byte) uint64 {
		if n, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			return n
		}
		return unix.RLIM_INFINITY
	}
	text, err := ReadFile(Path(pid, "limits"))
	_, text, _ = bytes.Cut(text, []byte("\n"))
	for line := range bytes.Lines(text) {
		fields := bytes.Fields(line[nameWidth:])
		limits = append(limits, unix.Rlimit{Cur: number(fields[0]), Max: number(fields[1])})
	}
	return limits, err
}
