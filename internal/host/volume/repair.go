package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// CrossCheck makes Open fail if e2fsck finds fault with a file system that is about to be mounted. It is for tests.
var CrossCheck bool

// A Check says when the file system of a base is checked in full, and repaired. That reads all its inodes and directories.
type Check int

// The choices. Each checks one that has no count in [Config.Unlinked], as it may be of two instants.
const (
	IfLeaking Check = iota // It has unlinked inodes that are not in [Config.Revive].
	IfUnknown              // Leaks do no harm, because the volume will not be saved.
	Always
)

// mend readies the saved file system on dev for its mount. It returns the inodes that it linked.
func mend(ctx context.Context, c Config, dev *os.File) (linked []uint64, err error) {
	if c.Grow {
		if err := grow(ctx, dev.Name(), c.Size); err != nil {
			return nil, err
		}
	}
	linked, unlinked, err := relink(ctx, dev, c.Revive)
	if err != nil {
		return nil, err
	}
	if !c.Grow && (c.Check == Always || len(c.Unlinked) == 0 || c.Check == IfLeaking && !bytes.Equal(c.Unlinked, encodeCount(unlinked))) {
		if err := repair(ctx, dev); err != nil {
			return nil, err
		}
	}
	if CrossCheck {
		return linked, fsck(ctx, dev.Name())
	}
	return linked, nil
}

// e2fsckConfig leaves alone the times from 2310 to 2378, which e2fsck takes for a fault
// of old kernels, and the indexes of directories, though their feature is off in a repair.
const e2fsckConfig = `[problems]
0x010082 = {
	force_no = true
	no_ok = true
}
0x010047 = {
	force_no = true
	no_ok = true
	no_nomsg = true
}
`

// repair frees what no name leads to, and makes the bitmaps and counts anew. It
// optimizes nothing, for that would move the entries of directories that are being read.
func repair(ctx context.Context, dev *os.File) error {
	// No option keeps e2fsck from giving an index to each large directory of an image.
	if err := allowIndexes(dev, false); err != nil {
		return err
	}
	const corrected = 1
	_, err := runTool(ctx, e2fsckConfig, "e2fsck", "-f", "-y", "-E", "fixes_only", dev.Name())
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != corrected) {
		return err
	}
	return allowIndexes(dev, true)
}

// allowIndexes sets the feature dir_index in the superblock, which has no checksum.
func allowIndexes(dev *os.File, on bool) error {
	const compatibleAt, dirIndex = 1024 + 0x5c, 0x20
	var b [1]byte
	if _, err := dev.ReadAt(b[:], compatibleAt); err != nil {
		return err
	}
	if b[0] &^= dirIndex; on {
		b[0] |= dirIndex
	}
	_, err := dev.WriteAt(b[:], compatibleAt)
	return errors.Join(err, dev.Sync())
}

// fsck fails unless dev has a sound file system with nothing leaked. The kernel keeps no totals in the superblock.
func fsck(ctx context.Context, dev string) error {
	out, err := runTool(ctx, e2fsckConfig, "e2fsck", "-f", "-n", "-E", "fixes_only", dev)
	if err != nil || bytes.Contains(out, []byte("differences")) || bytes.Contains(out, []byte("wrong for group")) {
		return errors.Join(fmt.Errorf("the file system is not sound: %s", out), err)
	}
	return nil
}
