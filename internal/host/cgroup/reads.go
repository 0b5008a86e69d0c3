package cgroup

import "strconv"

// ReadBytes returns what the group's processes, and those that they have reaped, have asked any disk for.
// It reports false if that cannot be had quickly.
func (g *Group) ReadBytes() (sum uint64, known bool) {
	const mostProcs = 256
	pids, err := g.Procs()
	if err != nil || len(pids) > mostProcs {
		return 0, false
	}
	for _, pid := range pids {
		n, err := readKey("/proc/"+strconv.Itoa(pid), "io", "read_bytes:")
		if err != nil {
			return 0, false
		}
		sum += uint64(n)
	}
	return sum, true
}
