package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// RevivedDir is the directory below [Volume.Path] in which each revived file is linked
// under its inode number. Its user removes it once the files are open.
const RevivedDir = "/.stet-revived"

// spareInodes are held back for RevivedDir, in case the actor uses all others.
// Blocks for it are among those that the file system reserves for the host's root.
const spareInodes = 32

func sparePath(mount string, n int) string { return fmt.Sprint(mount, "/spare", n) }

func makeSpares(mount string) (err error) {
	for n := range spareInodes {
		err = errors.Join(err, os.WriteFile(sparePath(mount, n), nil, 0o600))
	}
	return err
}

// relink gives each deleted inode a name in lost+found, before the file system on dev
// is mounted. Without a journal ext4 keeps no list of them, and they would stay
// allocated for ever. A deleted directory cannot come back, and is freed.
// It returns the inodes that it linked.
func relink(ctx context.Context, dev *os.File, inodes []uint64) (linked []uint64, err error) {
	var script strings.Builder
	for _, ino := range slices.Compact(slices.Sorted(slices.Values(inodes))) {
		node, err := readInode(dev, ino)
		switch {
		case err != nil:
			return nil, fmt.Errorf("revive inode %d: %w", ino, err)
		case node.mode == 0 || node.freed:
			return nil, fmt.Errorf("revive inode %d: it is not in use", ino)
		case node.mode&unix.S_IFMT == unix.S_IFDIR:
			if node.links == 0 {
				fmt.Fprintf(&script, "kill_file <%d>\n", ino)
			}
		default:
			const namesPerBlock = page.Size / 20
			if len(linked)%namesPerBlock == namesPerBlock-1 {
				script.WriteString("expand_dir /lost+found\n")
			}
			fmt.Fprintf(&script, "ln <%d> /lost+found/%[1]d\nsif <%[1]d> links_count %d\n", ino, node.links+1)
			linked = append(linked, ino)
		}
	}
	if script.Len() == 0 {
		return nil, nil
	}
	return linked, e2fsprogs(ctx, script.String(), "debugfs", "-w", "-f", "-", dev.Name())
}

// revive moves the relinked inodes to RevivedDir. This also shows that each was
// linked, which debugfs does not say in its exit code.
func revive(mount string, linked []uint64) error {
	if len(linked) == 0 {
		return nil
	}
	dir := filepath.Join(mount, rootDir, RevivedDir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	err := os.Mkdir(dir, 0o700)
	for n := 0; n < spareInodes && errors.Is(err, unix.ENOSPC); n++ {
		_ = os.Remove(sparePath(mount, n)) // an earlier restore may have used it
		err = os.Mkdir(dir, 0o700)
	}
	if err != nil {
		return err
	}
	found := filepath.Join(mount, "lost+found")
	for _, ino := range linked {
		name := strconv.FormatUint(ino, 10)
		if err := os.Rename(filepath.Join(found, name), filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("revive inode %d: %w", ino, err)
		}
	}
	// A new directory has neither the added blocks nor an index.
	return errors.Join(os.Remove(found), os.Mkdir(found, 0o700))
}

type inode struct {
	mode, links uint16
	freed       bool
}

// readInode reads an inode of a file system that format made. The offsets are those
// of the kernel's Documentation/filesystems/ext4.
func readInode(dev io.ReaderAt, ino uint64) (inode, error) {
	const descriptorSize = 32
	le := binary.LittleEndian
	var super [1024]byte
	if _, err := dev.ReadAt(super[:], 1024); err != nil {
		return inode{}, err
	}
	count, perGroup := uint64(le.Uint32(super[0x00:])), uint64(le.Uint32(super[0x28:]))
	first, size := uint64(le.Uint32(super[0x54:])), uint64(le.Uint16(super[0x58:]))
	if ino < first || ino > count || perGroup == 0 {
		return inode{}, errors.New("no such inode")
	}
	var b [descriptorSize]byte
	if _, err := dev.ReadAt(b[:], int64(page.Size+(ino-1)/perGroup*descriptorSize)); err != nil {
		return inode{}, err
	}
	table := uint64(le.Uint32(b[0x08:])) * page.Size
	if _, err := dev.ReadAt(b[:], int64(table+(ino-1)%perGroup*size)); err != nil {
		return inode{}, err
	}
	return inode{mode: le.Uint16(b[0x00:]), freed: le.Uint32(b[0x14:]) != 0, links: le.Uint16(b[0x1a:])}, nil
}
