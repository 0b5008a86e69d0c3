package cgroup

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LegacyLimitAbove returns the least limit of version 1 on the memory of the caller and its groups together,
// or zero if there is none below the machine's memory.
func LegacyLimitAbove() int64 {
	p, err := Below("any")
	var machine unix.Sysinfo_t
	if err != nil || unix.Sysinfo(&machine) != nil {
		return 0
	}
	return p.legacyLimitAbove(machine.Totalram * uint64(machine.Unit))
}

func (p Paths) legacyLimitAbove(machine uint64) int64 {
	if p.Memory == p.Unified {
		return 0
	}
	limit, err := readKey(filepath.Dir(p.Memory), "memory.stat", "hierarchical_memory_limit")
	if err != nil || uint64(limit) >= machine {
		return 0
	}
	return limit
}
