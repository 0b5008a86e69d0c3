package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// features are named in full, so that every host makes a file system that every other
// can mount. A cut needs no journal, and is checksummed when it is stored.
//
// Nothing is encrypted. That feature is the one way to keep ext4 from caching files in
// large folios, with which one byte written to a mapping dirties up to 2 MiB.
const features = "none,extent,flex_bg,uninit_bg,sparse_super,sparse_super2,dir_index,dir_nlink,large_dir," +
	"filetype,ext_attr,extra_isize,large_file,huge_file,encrypt"

// mountOptions keep an idle volume silent, and never let its errors panic the host.
const mountOptions = "errors=remount-ro,nobarrier,noinit_itable,nodioread_nolock,no_prefetch_block_bitmaps,noauto_da_alloc"

// groupSize returns the size of a block group. Even a small volume has many, because
// a trim holds one group's free space at a time.
func groupSize(size int64) int64 { return min(128<<20, size/16&^(1<<20-1)) }

const bytesPerInode = 8192

// One block in rootShare is kept for the host's root.
const rootShare = 200

func format(ctx context.Context, dev string, size int64) error {
	return mke2fs(ctx, dev, groupSize(size), "", "")
}

// mke2fs makes a file system with groups of that size, and any further features, extended options and arguments.
func mke2fs(ctx context.Context, dev string, group int64, more, extended string, args ...string) error {
	return e2fsprogs(ctx, "", "mke2fs", append(args, "-q", "-F", "-O", features+more, "-m", fmt.Sprint(100.0/rootShare),
		"-b", strconv.Itoa(page.Size), "-g", strconv.FormatInt(group/page.Size, 10), "-G", "64",
		"-I", strconv.Itoa(inodeSize), "-i", strconv.Itoa(bytesPerInode), "-E", "nodiscard,lazy_itable_init=1,num_backup_sb=0,root_owner=0:0"+extended, dev)...)
}

func e2fsprogs(ctx context.Context, input, tool string, args ...string) error {
	_, err := runTool(ctx, input, tool, args...)
	return err
}

// runTool runs one of the tools of e2fsprogs, which are often not on a user's PATH, and returns its output.
func runTool(ctx context.Context, input, tool string, args ...string) ([]byte, error) {
	path, err := exec.LookPath(tool)
	if err != nil {
		path = "/sbin/" + tool
	}
	cmd := exec.CommandContext(ctx, path, args...)
	cmd.Env = []string{"MKE2FS_CONFIG=/nonexistent", "E2FSCK_CONFIG=/dev/stdin"} // none of the host's settings
	cmd.Stdin = strings.NewReader(input)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: install e2fsprogs", tool)
	} else if err != nil {
		return out, fmt.Errorf("%s: %w: %s", tool, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}

func mountExt4(dev, path string) error {
	err := unix.Mount(dev, path, "ext4", unix.MS_NOATIME|unix.MS_NOSUID|unix.MS_NODEV, mountOptions)
	return os.NewSyscallError("mount "+dev, err)
}

// ext4Errors reports whether the kernel has found fault with the file system.
// From then on it writes nothing, yet syncfs succeeds.
func (v *Volume) ext4Errors() error {
	var count [16]byte
	n, err := v.errors.ReadAt(count[:], 0)
	if n == 0 {
		return fmt.Errorf("count the file system's errors: %w", err)
	} else if string(count[:n]) != "0\n" {
		return fmt.Errorf("the file system has errors: see the kernel's log for loop%d", v.state.Loop)
	}
	return nil
}

// shutDown makes the file system drop its dirty data in place of writing it.
func shutDown(root *os.File) error {
	const ioctl, noFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	return withFD(root, func(fd int) error { return unix.IoctlSetPointerInt(fd, ioctl, noFlush) })
}

// withFD runs f on the descriptor of file, which stays open until f returns.
func withFD(file *os.File, f func(fd int) error) error {
	conn, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var inner error
	err = conn.Control(func(fd uintptr) { inner = f(int(fd)) })
	return errors.Join(err, inner)
}
