package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The inode numbers that [Numbered] can give.
const (
	FirstNumbered = 12 // ext4 uses the lower ones itself
	LastNumbered  = 1<<32 - 2*inodesPerNumberedGroup
)

const (
	inodesPerNumberedGroup = 1 << 15
	numberedGroupSize      = 16 << 20
	// Its loop devices lie between those that losetup picks and the volumes'.
	firstNumberedLoop = 1 << 10
)

// Numbered returns a block device with an ext4 file system that has an empty file without a name for each
// inode number in generations, with that generation. It lasts until it is closed and no longer mounted.
// Then pass its name to [RemoveNumbered].
func Numbered(ctx context.Context, uuid [16]byte, generations map[uint32]uint32) (*os.File, error) {
	var script strings.Builder
	var groups int64
	for ino, generation := range generations {
		fmt.Fprintf(&script, "sif <%d> mode 0100444\nsif <%[1]d> links_count 1\nsif <%[1]d> generation %d\n", ino, generation)
		groups = max(groups, int64(ino)/inodesPerNumberedGroup+1)
	}
	disk, err := unix.MemfdCreate("stet-numbered", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(disk)
	if err := unix.Ftruncate(disk, groups*numberedGroupSize); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), disk)
	if err := mke2fs(ctx, path, numberedGroupSize, "", "", "-U", fmt.Sprintf("%x-%x-%x-%x-%x", uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:]), "-N", fmt.Sprint(groups*inodesPerNumberedGroup)); err != nil {
		return nil, err
	}
	if err := e2fsprogs(ctx, script.String(), "debugfs", "-w", "-f", "-", path); err != nil {
		return nil, err
	}
	for range 1000 {
		dev, err := bindLoop(firstNumberedLoop+rand.N(firstLoop-firstNumberedLoop), disk, loopUser{})
		if !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) && !errors.Is(err, fs.ErrNotExist) {
			return dev, err
		}
	}
	return nil, errors.New("no loop device is free")
}

// RemoveNumbered deletes devices that [Numbered] made. It waits a moment for their last users.
func RemoveNumbered(names []string) (err error) {
	for _, name := range names {
		if n, bad := strconv.Atoi(strings.TrimPrefix(name, "/dev/loop")); bad == nil {
			err = errors.Join(err, removeLoop(n, 0))
		}
	}
	return err
}
