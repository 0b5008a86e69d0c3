package volume

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/statefile"
)

// UnlinkedSpace names the space of a generation that counts the inodes which are in use and have no link. Without a
// journal ext4 keeps no list of them. If a restore knows of as many, the cut caught none that was held
// by others than the actor, or was being freed. Otherwise, or without this space, the file system is checked in full.
//
// It has one page, which begins with that count plus one, as a little-endian uint64.
const UnlinkedSpace = "volume-unlinked"

func encodeCount(n int) []byte {
	p := make([]byte, page.Size)
	binary.LittleEndian.PutUint64(p, uint64(n)+1)
	return p
}

// unlinked follows those inodes from cut to cut. Goroutines may share it.
type unlinked struct {
	mu   sync.Mutex
	path string
	// inodes is nil if an earlier process has left no record of them.
	inodes map[uint64]bool
	tables inodeTables
	// committed is the space's content in the last committed cut, if known.
	committed []byte
}

// noteNoUnlinked begins the record of a volume that has just been mounted. Without it the next restore only takes longer.
func noteNoUnlinked(dir string) {
	_ = statefile.SaveUntilReboot(filepath.Join(dir, unlinkedFile), []uint64{})
}

func (u *unlinked) load(dir string, loop int) error {
	u.path = filepath.Join(dir, unlinkedFile)
	if inodes, err := statefile.Load[[]uint64](u.path); err == nil {
		u.inodes = map[uint64]bool{}
		for _, ino := range inodes {
			u.inodes[ino] = true
		}
	}
	dev, err := os.Open(loopPath(loop))
	if err != nil {
		return err
	}
	defer dev.Close()
	u.tables, err = readInodeTables(dev) // The mount keeps those blocks in memory.
	return err
}

// update takes in the inodes that a cut has written. Those of a cut that is not committed are in the next one too.
func (u *unlinked) update(written page.Ranges, data io.ReaderAt) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.inodes == nil {
		return nil
	}
	now := maps.Clone(u.inodes)
	err := u.tables.each(written, data, func(ino uint64, node inode) {
		if node.unlinked() {
			now[ino] = true
		} else {
			delete(now, ino)
		}
	})
	if err != nil || maps.Equal(now, u.inodes) {
		return err
	}
	if statefile.SaveUntilReboot(u.path, slices.Sorted(maps.Keys(now))) != nil { // The host's disk may be full.
		if err := os.RemoveAll(u.path); err != nil {
			return err
		}
	}
	u.inodes = now
	return nil
}

// Unlinked returns the change of [UnlinkedSpace]. It follows Change.
func (c *Cut) Unlinked() page.Change {
	u := &c.volume.unlinked
	u.mu.Lock()
	defer u.mu.Unlock()
	change := page.Change{Space: UnlinkedSpace, Reset: u.inodes == nil}
	if u.inodes != nil {
		if c.count = encodeCount(len(u.inodes)); !bytes.Equal(c.count, u.committed) {
			change.Written, change.Data = page.Ranges{span(c.count, 0)}, bytes.NewReader(c.count)
		}
	}
	return change
}

func (u *unlinked) commit(count []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.committed = count
}
