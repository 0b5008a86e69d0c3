package cgroup

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LegacyLimitAbove returns the least limit of version 1 on the memory of the caller and its groups together,
// or zero if there is none below the machine's memory.
func LegacyLimitAbove() int64 {
	p, err := Below("any")
	if err != nil || p.Memory == p.Unified {
		return 0
	}
	var machine unix.Sysinfo_t
	limit, err := readKey(filepath.Dir(p.Memory), "memory.stat", "hierarchical_memory_limit")
	if err != nil || unix.Sysinfo(&machine) != nil || uint64(limit) >= machine.Totalram*uint64(machine.Unit) {
		return 0
	}
	return limit
}
