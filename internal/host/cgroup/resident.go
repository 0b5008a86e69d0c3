package cgroup

import (
	"bytes"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/stet-run/stet/internal/base/kernfile"
)

// Resident tells of a group's memory. The kernel may be a few MiB behind.
type Resident struct {
	// Private and Shared are the bytes of anonymous and of shared memory that are charged to it. All that is in swap counts as Private.
	Private, Shared int64
	// Freed is the part of Private that is under MADV_FREE.
	Freed int64
	// Swapped is the part of Private that is in swap. Of that, Lingering is still in memory too, until the kernel reclaims it.
	Swapped, Lingering int64
	// Faults counts its page faults, and MajorFaults those that have waited for swap or a disk.
	Faults, MajorFaults int64
	// Limit is its limit on memory, or 0, and Extra the part of that from [Group.Extend].
	Limit, Extra int64
	// Overdraft is by how much it would pass that limit with its swapped pages in memory. See [Group.CheckFit].
	Overdraft int64
}

// Resident reads the group's statistics of memory.
func (g *Group) Resident() (r Resident, err error) {
	stat, err := readStat(g.paths.Memory)
	r.Private, r.Shared, r.Faults = stat[g.memoryFile("rss", "anon")], stat["shmem"], stat["pgfault"]
	r.Freed = max(0, r.Private+r.Shared-stat["active_anon"]-stat["inactive_anon"]-stat["unevictable"]) // Such pages are on the lists of files.
	unmapped := stat["active_anon"] + stat["inactive_anon"] + stat["unevictable"] - r.Private - r.Shared
	r.Lingering, r.MajorFaults = max(0, min(unmapped, stat["swapcached"])), stat["pgmajfault"]
	r.Swapped = g.swapped(stat) + r.Lingering
	r.Private += r.Swapped
	g.mu.Lock()
	defer g.mu.Unlock()
	r.Limit, r.Extra = g.limits.Memory+g.limits.Extra, g.limits.Extra
	if r.Swapped > 0 {
		r.Overdraft, _ = g.overdraftLocked(r.Limit)
	}
	return r, err
}

func readStat(dir string) (map[string]int64, error) {
	text, err := kernfile.Read(filepath.Join(dir, "memory.stat"))
	stat := make(map[string]int64, bytes.Count(text, []byte("\n")))
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		stat[key], _ = strconv.ParseInt(value, 10, 64) // Each line has a number.
	}
	return stat, err
}
