package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// Usage is how much of a volume, and of the host's disk, is taken.
type Usage struct {
	// Used is what its files have, dirty or unfetched, Unused the rest, and Held what the host's disk has.
	Used, Unused, Held int64
}

// Usage never waits for a block.
func (v *Volume) Usage() (Usage, error) {
	var fs unix.Statfs_t
	var blocks unix.Stat_t
	err := errors.Join(
		withFD(v.root, func(fd int) error { return unix.Fstatfs(fd, &fs) }),
		withFD(v.blocks.file, func(fd int) error { return unix.Fstat(fd, &blocks) }))
	return Usage{int64(fs.Blocks-fs.Bfree) * fs.Bsize, int64(fs.Bfree) * fs.Bsize, blocks.Blocks * 512}, err
}

// Withhold has the file system keep n bytes of its free space from the actor, whose writes then fail with ENOSPC as
// on any full disk. Nothing of that is saved. A later call takes the place of this one.
func (v *Volume) Withhold(n int64) error {
	blocks := min(max(v.usualReserve(), (n-v.state.Size/rootShare)/page.Size), v.state.Size/page.Size-1)
	if v.withheld.Swap(blocks) == blocks {
		return nil
	}
	return os.WriteFile(reservePath(v.state.Loop), strconv.AppendInt(nil, blocks, 10), 0)
}

// usualReserve returns the blocks that ext4 keeps of its own accord.
func (v *Volume) usualReserve() int64 { return min(v.state.Size/page.Size/50, 4096) }

// Withholds reports whether the last Withhold has made the volume smaller.
func (v *Volume) Withholds() bool { return v.withheld.Load() > v.usualReserve() }

func reservePath(loop int) string { return fmt.Sprintf("/sys/fs/ext4/loop%d/reserved_clusters", loop) }

// Trim gives the host back the blocks that the actor has freed, as [Volume.Prepare] does.
func (v *Volume) Trim(ctx context.Context) error { return v.trim(ctx) }

// A growthGuard ends a volume that would fill the host's disk, before its neighbours' writes fail too.
// [Volume.Withhold] stops new files long before, but not the second copies of blocks that are written again.
type growthGuard struct {
	file *os.File

	mu      sync.Mutex
	written int   // since the last look
	held    int64 // when the disk was first seen to be short, or zero
}

// note counts n bytes that have been written.
func (g *growthGuard) note(n int) error {
	const lookEvery = 2 << 20
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.written += n; g.written < lookEvery {
		return nil
	}
	g.written = 0
	disk := room.Of(g.file.Name())
	var st unix.Stat_t
	if disk.Free >= 2*disk.Floor() || unix.Fstat(int(g.file.Fd()), &st) != nil {
		g.held = 0
		return nil
	}
	if g.held == 0 {
		g.held = st.Blocks * 512
	}
	if st.Blocks*512-g.held > disk.Floor() {
		return errors.New("the host's disk is full, and this volume kept growing")
	}
	return nil
}
