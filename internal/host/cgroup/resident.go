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
	// Freed is the part of Private that is under MADV_FREE.
	Freed int64
	// Faults counts its page faults.
	Faults int64
	// Limit is its limit on memory, or 0, and Extra the part of that from [Group.Extend].
	Limit, Extra int64
}

// Resident reads the group's statistics of memory.
func (g *Group) Resident() (r Resident, err error) {
	text, err := os.ReadFile(filepath.Join(g.paths.Memory, "memory.stat"))
	var active, inactive, locked int64
	fields := map[string]*int64{
		g.memoryFile("rss", "anon"): &r.Private, "shmem": &r.Shared, "pgfault": &r.Faults,
		"active_anon": &active, "inactive_anon": &inactive, "unevictable": &locked,
	}
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if to := fields[key]; to != nil && err == nil {
			*to, err = strconv.ParseInt(value, 10, 64)
		}
	}
	r.Freed = max(0, r.Private+r.Shared-active-inactive-locked) // Such pages are on the lists of files.
	g.mu.Lock()
	defer g.mu.Unlock()
	r.Limit, r.Extra = g.limits.Memory+g.limits.Extra, g.limits.Extra
	return r, err
}
