package cgroup

import (
	"slices"
	"strconv"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A Reader is a process, and the bytes that it and those that it has reaped have asked any disk for.
type Reader struct {
	Pid   pidns.HostPID
	Bytes int64
}

// Readers lists the group's processes by pid. It reports false if that cannot be had quickly.
func (g *Group) Readers() (readers []Reader, known bool) {
	const mostProcs = 256
	pids, err := g.Procs()
	if err != nil || len(pids) > mostProcs {
		return nil, false
	}
	slices.Sort(pids)
	for _, pid := range pids {
		n, err := readKey("/proc/"+strconv.Itoa(int(pid)), "io", "read_bytes:")
		if err != nil {
			return nil, false
		}
		readers = append(readers, Reader{pid, n})
	}
	return readers, true
}
