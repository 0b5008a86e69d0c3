package fds

import (
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// AddMappedLocks adds to s the locks that only a mapping holds, as every JVM's does. The mapped
// files are given by device and inode number. A mapping keeps the locks of a description whose
// descriptors are all closed, and only /proc/locks shows those.
//
// That is slow to read, so call this just after the pause. A lock counts as held in the pause
// if the cut before saw it too and its file was not open; any other costs another cut.
func (t *Tracker) AddMappedLocks(s *State, mapped map[[2]uint64]fileref.ID) error {
	suspects := map[string][2]uint64{}
	for f := range mapped {
		if dev, ino := f[0], f[1]; (dev == s.volume || shmem.OnDevice(dev)) && !s.locked[inode{dev, ino}] {
			suspects[fmt.Sprintf("%02x:%02x:%d", unix.Major(dev), unix.Minor(dev), ino)] = f
		}
	}
	before := t.mappedLocks
	t.mappedLocks, s.MappedLocks = map[string]bool{}, map[fileref.ID][]int16{}
	if len(suspects) == 0 {
		return nil
	}
	all, err := os.ReadFile("/proc/locks")
	for line := range strings.Lines(string(all)) {
		f := strings.Fields(line)
		if len(f) != 8 || f[1] == classPOSIX {
			continue
		}
		file, suspect := suspects[f[5]]
		if !suspect {
			continue
		}
		lock := strings.Join(f[1:], " ")
		t.mappedLocks[lock] = true
		if _, open := s.locked[inode{file[0], file[1]}]; open || f[1] != classFlock || !before[lock] {
			err = fmt.Errorf("a %s lock on file %s is held by a mapping alone: %w", f[1], f[5], tracee.ErrBusy)
		}
		s.MappedLocks[mapped[file]] = append(s.MappedLocks[mapped[file]], lockTypes[f[3]])
	}
	return err
}

// MappedLocker returns a function to call for each descriptor through which a restore maps
// a file. It gives each of the file's mapped locks to one of them. Goroutines may share it.
func (s *State) MappedLocker() func(calls *script.Script, file fileref.ID, fd int) {
	var mu sync.Mutex
	left := maps.Clone(s.MappedLocks)
	return func(calls *script.Script, file fileref.ID, fd int) {
		mu.Lock()
		defer mu.Unlock()
		if types := left[file]; len(types) > 0 {
			Lock{Class: classFlock, Type: types[0]}.take(calls, fd, 0)
			left[file] = types[1:]
		}
	}
}
