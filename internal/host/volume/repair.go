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

// e2fsckConfig leaves alone the times from 2310 to 2378, which e2fsck takes for a fault of old kernels.
const e2fsckConfig = `[problems]
0x010082 = {
	force_no = true
	no_ok = true
}
`

// keepIndexes extends e2fsckConfig for a run with the feature dir_index off. In that, e2fsck objects to each index. It also
// checks a leaf that lies before its directory's first block with the wrong hash function, and would then clear the index.
const keepIndexes = `0x010047 = {
	force_no = true
	no_ok = true
	no_nomsg = true
}
0x020038 = {
	force_no = true
	no_ok = true
}
`

// repair frees what no name leads to, and makes the bitmaps and counts anew. Unless an index is
// damaged it optimizes nothing, for that would move the entries of directories that are being read.
func repair(ctx context.Context, dev *os.File) error {
	// No option keeps e2fsck from giving an index to each large directory of an image.
	if err := allowIndexes(dev, false); err != nil {
		return err
	}
	if err := correct(ctx, dev.Name(), e2fsckConfig+keepIndexes); err != nil {
		return err
	}
	if err := allowIndexes(dev, true); err != nil {
		return err
	}
	// Only with the feature can e2fsck tell a damaged index from a sound one.
	const uncorrected = 4
	if _, err := runTool(ctx, e2fsckConfig, "e2fsck", "-f", "-n", "-E", "fixes_only", dev.Name()); !exitedWith(err, uncorrected) {
		return err
	}
	return correct(ctx, dev.Name(), e2fsckConfig)
}

func correct(ctx context.Context, dev, config string) error {
	const corrected = 1
	if _, err := runTool(ctx, config, "e2fsck", "-f", "-y", "-E", "fixes_only", dev); !exitedWith(err, corrected) {
		return err
	}
	return nil
}

func exitedWith(err error, code int) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.ExitCode() == code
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
