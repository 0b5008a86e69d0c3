package volume

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// KeepNumber runs replace, which removes the file old and at once makes another, whose status it returns.
// On a volume the new file gets the old one's inode number, unless something else still holds that inode.
// Replace must make no other file: ext4 then overlooks the free inodes just below old, and may answer ENOSPC.
//
// Without a journal, ext4 hands a freed number out again only within the same second of the wall clock.
// If that has ended between the two calls, which takes a busy host, KeepNumber fails.
func KeepNumber(old *unix.Stat_t, replace func() (unix.Stat_t, error)) error {
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(old.Dev), unix.Minor(old.Dev)))
	if err != nil || old.Ino > math.MaxUint32 { // It is not on a volume.
		_, err := replace()
		return err
	}
	aim := func(number uint64) error {
		return os.WriteFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "inode_goal"), strconv.AppendUint(nil, number, 10), 0)
	}
	if err := aim(old.Ino); err != nil {
		return err
	}
	const enough = 20 * time.Millisecond
	if left := time.Second - time.Duration(wallClock().Nsec); left < enough {
		time.Sleep(left + enough/2) // The clock moves in ticks.
	}
	began := wallClock().Sec
	made, err := replace()
	if err == nil && made.Ino != old.Ino && wallClock().Sec != began {
		err = fmt.Errorf("inode %d was freed at the turn of a second, and so could not be used again", old.Ino)
	}
	return errors.Join(err, aim(0))
}

// wallClock reads the clock by which ext4 dates a freed inode.
func wallClock() (now unix.Timespec) {
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // It cannot fail.
	return now
}
