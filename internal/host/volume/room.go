package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// Usage is how much of a volume, and of the host's disk, is taken.
type Usage struct {
	// Used is what its files have, dirty or unfetched, Unused the rest, and Held what the host's disk has.
	Used, Unused, Held int64
	// Full says that it has no inode left for the actor, or hardly a block, however little is withheld.
	Full bool
}

// Usage never waits for a block.
func (v *Volume) Usage() (Usage, error) {
	var fs unix.Statfs_t
	var blocks unix.Stat_t
	err := errors.Join(
		withFD(v.root, func(fd int) error { return unix.Fstatfs(fd, &fs) }),
		withFD(v.blocks.file, func(fd int) error { return unix.Fstat(fd, &blocks) }))
	u := Usage{Used: int64(fs.Blocks-fs.Bfree) * fs.Bsize, Unused: int64(fs.Bfree) * fs.Bsize, Held: blocks.Blocks * 512}
	const hardly = 256 << 10
	u.Full = err == nil && (fs.Ffree == 0 || u.Unused < v.usualReserve()*page.Size+v.state.Size/rootShare+hardly)
	return u, err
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

// SetPressure tells the block server what to do without. [Volume.Withhold] stops only new files.
func (v *Volume) SetPressure(p room.Pressure) { v.changes.setPressure(p) }

// ErrVoided fails a cut that the block server has given up. The next one includes its changes.
var ErrVoided = errors.New("the worker's disk has no room for both this checkpoint's blocks and the actor's newer ones: remove files, or move it")

const (
	// Under pressure, a write waits firstPatience for a cut that has its blocks, and twice as long after each cut
	// that was given up since the last commit, up to lastPatience. So the actor is still saved now and then.
	firstPatience, lastPatience = 2 * time.Second, time.Minute
	// fullPatience is how long a volume whose overflow is full waits for any room on the host's disk before it fails.
	fullPatience = 20 * time.Second
	roomPoll     = 10 * time.Millisecond
)

// makeRoom returns once r may be written. If that takes second copies for which there is no room, the open cut must end first.
// The few copies of a small cut are always allowed.
func (c *control) makeRoom(r page.Range) {
	for began := time.Now(); c.changes.under(room.NoSecondCopies); time.Sleep(roomPoll) {
		if c.yieldCut(r, time.Since(began)) {
			return
		}
	}
}

// write stores blocks within the room that the volume has, or fails with ENOSPC.
func (c *control) write(p []byte, off uint64) error {
	c.makeRoom(span(p, off))
	c.growing.Lock()
	defer c.growing.Unlock()
	err := c.checkOverdraft(span(p, off))
	if err == nil {
		err = c.disk.write(p, off)
	}
	return c.orHold(err, func(hold writeFunc) error { return c.disk.writeBy(hold, p, off) })
}

// orHold repeats a write for which the disk has no room, into the overflow. It returns err if that has none either.
func (c *control) orHold(err error, repeat func(hold writeFunc) error) error {
	if !errors.Is(err, unix.ENOSPC) || !c.changes.readsOverflow() {
		return err
	}
	defer chans.Signal(c.overflowed)
	if repeat(c.overflow.hold) != nil {
		return err
	}
	return nil
}

// checkOverdraft fails if the volume must not grow by r. Precondition: growing is held.
func (c *control) checkOverdraft(r page.Range) error {
	if !c.changes.under(room.NoOverdraft) {
		c.leastHeld = 0
		return nil
	}
	n := int64(c.disk.unstored(r) + c.overflow.holds(r) + c.overflow.holds(c.disk.slot(r, true)))
	if n == 0 {
		return nil
	}
	var blocks unix.Stat_t
	if err := unix.Stat(filepath.Join(c.dir, blocksFile), &blocks); err != nil {
		return err
	}
	held := blocks.Blocks * 512
	if c.leastHeld = min(cmp.Or(c.leastHeld, held), held); held+n-c.leastHeld > room.Of(c.dir).Free {
		return fmt.Errorf("the worker's disk is nearly full, and this volume kept growing: %w", unix.ENOSPC)
	}
	return nil
}

// yieldCut gives up the open cut if a write to r has waited long enough for it, and reports whether the write may go on.
func (c *control) yieldCut(r page.Range, waited time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.disk.copiesOver(smallCut, r) {
		return true
	}
	patience := max(c.patience, firstPatience)
	if waited < patience {
		return false
	}
	c.patience = min(2*patience, lastPatience)
	c.changes.setVoided(true)
	must(c.disk.release(false))
	return true
}

// onceThereIsRoom repeats store while the host's disk is full, as caches and cuts then give theirs back.
func onceThereIsRoom(store func() error) error {
	for began := time.Now(); ; time.Sleep(roomPoll) {
		if err := store(); !errors.Is(err, unix.ENOSPC) || time.Since(began) > fullPatience {
			return err
		}
	}
}
