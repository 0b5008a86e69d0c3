package volume

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// Volumes use loop devices from firstLoop up, far from those that losetup picks.
	firstLoop = 1 << 12
	loopCount = 1 << 19

	// loopPatience is how long a restore waits for its device, which the instance
	// that it replaces may still be giving up if both are on one machine.
	loopPatience = 250 * time.Millisecond
	// loopLinger is how long to wait for the last user of a device to let go.
	loopLinger = 3 * time.Second
)

// preferredLoop gives an actor the same device on every host. Programs that walk a
// tree compare st_dev, and would notice a move otherwise.
func preferredLoop(id string) int { return firstLoop + int(crc32.ChecksumIEEE([]byte(id))%loopCount) }

func loopPath(n int) string { return fmt.Sprintf("/dev/loop%d", n) }

func loopControl(request uint, n int) error {
	ctl, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer ctl.Close()
	return unix.IoctlSetInt(int(ctl.Fd()), request, n)
}

// attachLoop binds a loop device to the server's disk, until its last user closes it.
func attachLoop(ctx context.Context, c Config, st *state) (*os.File, error) {
	disk, err := unix.Open(fmt.Sprintf("/proc/%d/root%s/%s/disk", st.Pid, c.Dir, fuseDir), unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the block server's disk: %w", err)
	}
	defer unix.Close(disk)
	patience := time.Now()
	if c.Base != nil {
		patience = patience.Add(loopPatience)
	}
	st.Loop = preferredLoop(c.ID)
	for range 1000 {
		if err := errors.Join(ctx.Err(), st.save(c.Dir)); err != nil {
			return nil, err
		}
		var dev *os.File
		switch dev, err = bindLoop(st.Loop, disk, st.Pid); {
		case err == nil:
			return dev, nil
		case errors.Is(err, unix.EBUSY) && time.Now().After(patience):
			st.Loop++
		case errors.Is(err, unix.EBUSY), errors.Is(err, unix.ENXIO), errors.Is(err, fs.ErrNotExist):
			time.Sleep(5 * time.Millisecond) // in use, or just being removed
		default:
			return nil, fmt.Errorf("attach loop device: %w", err)
		}
	}
	return nil, fmt.Errorf("attach loop device: %w", err)
}

// loopLabel marks a device as bound to the disk of one block server.
func loopLabel(server int) (label [unix.LO_NAME_SIZE]byte) {
	copy(label[:], fmt.Sprint(ServerName, " ", server))
	return label
}

func bindLoop(n, disk, server int) (*os.File, error) {
	if err := loopControl(unix.LOOP_CTL_ADD, n); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, err
	}
	dev, err := os.OpenFile(loopPath(n), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	config := unix.LoopConfig{Fd: uint32(disk), Size: page.Size}
	config.Info.File_name = loopLabel(server)
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	if err := unix.IoctlLoopConfigure(int(dev.Fd()), &config); err != nil {
		dev.Close()
		return nil, err
	}
	return dev, nil
}

// removeLoop deletes device n once it is unbound. The kernel refuses while it is in
// use, so this cannot harm a volume that has taken the number since.
func removeLoop(n, server int) error {
	for deadline := time.Now().Add(loopLinger); ; time.Sleep(2 * time.Millisecond) {
		err := loopControl(unix.LOOP_CTL_REMOVE, n)
		switch {
		case err == nil, errors.Is(err, unix.ENODEV):
			return nil
		case !errors.Is(err, unix.EBUSY):
			return fmt.Errorf("remove loop device %d: %w", n, err)
		case time.Now().After(deadline), loopTaken(n, server):
			return nil
		}
	}
}

// loopTaken reports whether device n is bound to anything but that server's disk.
func loopTaken(n, server int) bool {
	dev, err := os.Open(loopPath(n))
	if err != nil {
		return false
	}
	defer dev.Close()
	info, err := unix.IoctlLoopGetStatus64(int(dev.Fd()))
	return err == nil && info.File_name != loopLabel(server)
}
