package hostproc

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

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

// SignalQueueIsFull reports whether a thread's user has as many queued as its limit allows.
func SignalQueueIsFull(tid pidns.HostPID) bool {
	var queued, limit uint64
	status, _ := ReadFile(Path(tid, "status")) // One that has gone has none.
	_, numbers, _ := strings.Cut(string(status), "\nSigQ:")
	_, err := fmt.Sscanf(numbers, "%d/%d", &queued, &limit)
	return err == nil && queued >= limit
}
