package fence

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// The table's keys are link indexes, with three exceptions.
const (
	// watchdogKey's entry holds, as its Actor, the token of the watchdog on duty.
	watchdogKey uint32 = 0
	// noteKey's entry holds a note, after the first byte of its Cgroup. A release that
	// keeps none takes it for an actor that has gone, and removes it.
	noteKey uint32 = firstUnlinked - 1
	// firstUnlinked starts the keys of actors without a link.
	firstUnlinked = 1 << 31

	maxActors = 4096
)

type digest = [sha256.Size]byte

// An entry is one actor's row in the table. Running actors keep their table
// across an upgrade of the worker, so the layout must not change.
type entry struct {
	Deadline     time.Duration // first, for the filter
	Actor, Lease digest
	Cgroup       [1024]byte
}

func (e *entry) freezer() string {
	return filepath.Join(unix.ByteSliceToString(e.Cgroup[:]), "cgroup.freeze")
}

func (e *entry) name() string { return filepath.Base(unix.ByteSliceToString(e.Cgroup[:])) }

// gone reports whether the actor's cgroup has been removed.
func (e *entry) gone() bool { return errors.Is(unix.Access(e.freezer(), unix.F_OK), fs.ErrNotExist) }

func newTable(name string) (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{
		Name: name, Type: ebpf.Hash, Flags: unix.BPF_F_NO_PREALLOC,
		KeySize: 4, ValueSize: uint32(binary.Size(entry{})), MaxEntries: maxActors + 2,
	})
}

// openTable finds the table that the file at path names, or makes a new one.
// The kernel keeps a table while a watchdog or a link uses it. Its random name
// tells it from whatever has the same id after a reboot.
func openTable(path string) (*ebpf.Map, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var (
		id   ebpf.MapID
		name string
	)
	if _, err := fmt.Sscan(string(data), &id, &name); err == nil {
		table, err := ebpf.NewMapFromID(id)
		if err == nil {
			if info, err := table.Info(); err == nil && info.Name == name {
				return table, nil
			}
			table.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}

	name = "stet_" + rand.Text()[:10]
	table, err := newTable(name)
	if err != nil {
		return nil, err
	}
	info, err := table.Info()
	if err == nil {
		id, _ = info.ID()
		err = os.WriteFile(path, fmt.Appendln(nil, id, name), 0o600)
	}
	if err != nil {
		table.Close()
		return nil, err
	}
	return table, nil
}

// readTable returns every actor's entry. A batch locks each bucket, whereas
// walking key by key can miss an entry that is being updated.
func readTable(table *ebpf.Map) (map[uint32]entry, error) {
	const batch = 32
	var cursor ebpf.MapBatchCursor
	keys, values, all := make([]uint32, batch), make([]entry, batch), map[uint32]entry{}
	for {
		n, err := table.BatchLookup(&cursor, keys, values, nil)
		for i, key := range keys[:n] {
			if key != watchdogKey && key != noteKey {
				all[key] = values[i]
			}
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("read deadlines: %w", err)
		}
	}
}
