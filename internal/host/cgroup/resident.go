package cgroup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Resident tells of a group's memory. The kernel may be a few MiB behind.
type Resident struct {
	// Private and Shared are the bytes of anonymous and of shared memory that are charged to it.
	Private, Shared int64
	// Faults counts its page faults.
	Faults int64
}

// Resident reads the group's statistics of memory.
func (g *Group) Resident() (r Resident, err error) {
	text, err := os.ReadFile(filepath.Join(g.paths.Memory, "memory.stat"))
	fields := map[string]*int64{g.memoryFile("rss", "anon"): &r.Private, "shmem": &r.Shared, "pgfault": &r.Faults}
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if to := fields[key]; to != nil && err == nil {
			*to, err = strconv.ParseInt(value, 10, 64)
		}
	}
	return r, err
}
