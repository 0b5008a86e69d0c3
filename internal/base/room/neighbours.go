package room

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// accountLife is how long an account counts after its node last wrote it. A running node writes at least every 2 s.
const accountLife = 5 * time.Second

// An Account is what one node has of its disk.
type Account struct {
	Device  uint64
	Volumes []Volume
	// Copies has the bytes that the worker can give up, by their kind.
	Copies []int64
	// Spare is the room for further volumes, once all workers have given up their copies.
	Spare int64
	// Reserved is a store node's [Disk.Reserved].
	Reserved int64 `json:",omitempty"`

	written time.Time
}

// StoreAccount returns the account of a store node with that reserve. It never lacks room for volumes, so no other store node sheds history for it.
func StoreAccount(reserve int64) Account { return Account{Spare: math.MaxInt64, Reserved: reserve} }

// Neighbours are the nodes that may share a disk, as those of a local cluster do. Each keeps its [Account] in a file of one directory.
// A nil *Neighbours has none. One goroutine at a time may call each method.
type Neighbours struct {
	dir, self string
	device    uint64
	// last has the last account that could be decoded, by node. A read that meets a write may see a torn one.
	last map[string]Account
}

// OpenNeighbours returns those in dir of the node whose data lies in disk. It returns nil if dir is empty.
func OpenNeighbours(dir, node, disk string) (*Neighbours, error) {
	if dir == "" {
		return nil, nil
	}
	var st unix.Stat_t
	err := errors.Join(os.MkdirAll(dir, 0o700), unix.Stat(disk, &st))
	return &Neighbours{dir: dir, self: node, device: st.Dev, last: map[string]Account{}}, err
}

// Publish replaces the node's account. It writes in place, which a full disk allows.
func (n *Neighbours) Publish(a Account) error {
	if n == nil {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(n.dir, n.self), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	a.Device = n.device
	return errors.Join(json.NewEncoder(f).Encode(a), f.Close())
}

// Accounts returns those of the other running nodes on the node's disk.
func (n *Neighbours) Accounts() []Account {
	if n == nil {
		return nil
	}
	entries, _ := os.ReadDir(n.dir) // The node then goes by its own account.
	for _, entry := range entries {
		if a, err := readAccount(filepath.Join(n.dir, entry.Name())); err == nil && entry.Name() != n.self {
			n.last[entry.Name()] = a
		}
	}
	maps.DeleteFunc(n.last, func(_ string, a Account) bool {
		return a.Device != n.device || time.Since(a.written).Abs() > accountLife
	})
	return slices.Collect(maps.Values(n.last))
}

// readAccount ignores the end of a longer, earlier account.
func readAccount(path string) (a Account, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return a, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return a, err
	}
	a.written = info.ModTime()
	err = json.NewDecoder(f).Decode(&a)
	return a, err
}
