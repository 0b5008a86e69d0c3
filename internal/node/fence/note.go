package fence

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// SetNote leaves a text for the next Fence. It is kept with the actors' deadlines, so it does not outlast
// a reboot, and waits for no disk. One that does not fit, or the empty one, removes the last.
func (f *Fence) SetNote(note string) error {
	var e entry
	if note != "" && copy(e.Cgroup[1:len(e.Cgroup)-1], note) == len(note) && f.table.Put(noteKey, &e) == nil {
		return nil
	}
	if err := f.table.Delete(noteKey); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return fmt.Errorf("replace the fence's note: %w", err)
	}
	return nil
}

// Note returns the last text that was set, or "".
func (f *Fence) Note() string {
	var e entry
	if f.table.Lookup(noteKey, &e) != nil {
		return ""
	}
	return unix.ByteSliceToString(e.Cgroup[1:])
}

// Admitted reports whether the actor was last admitted under that lease.
func (f *Fence) Admitted(id, lease string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	key, ok := f.keyLocked(sha256.Sum256([]byte(id)))
	return ok && f.actors[key].Lease == sha256.Sum256([]byte(lease))
}
