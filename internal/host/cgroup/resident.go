package cgroup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Resident returns the bytes of anonymous and of shared memory that are charged to the group.
func (g *Group) Resident() (private, shared int64, err error) {
	text, err := os.ReadFile(filepath.Join(g.paths.Memory, "memory.stat"))
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch key {
		case g.memoryFile("rss", "anon"):
			private, err = strconv.ParseInt(value, 10, 64)
		case "shmem":
			shared, err = strconv.ParseInt(value, 10, 64)
		}
		if err != nil {
			break
		}
	}
	return private, shared, err
}
