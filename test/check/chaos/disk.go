package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/host/devnum"
)

// fillable are the nodes whose disks are in memory, so that they can be made full.
var fillable = []string{"store-2", "store-3", "controller-3", "worker-4"}

const roomy = "size=8g,mode=700"

func (c *Cluster) disk(node string) string { return filepath.Join(c.dir, "nodes", node) }

func (c *Cluster) mountDisks(context.Context) error {
	for _, node := range fillable {
		if err := os.MkdirAll(c.disk(node), 0o700); err != nil {
			return err
		}
		if err := devnum.Guard(func() error { return unix.Mount("stet-check", c.disk(node), "tmpfs", 0, roomy) }); err != nil {
			return fmt.Errorf("mount the disk of %s: %w", node, err)
		}
	}
	return nil
}

// fill shrinks a node's disk until it has only so many bytes free.
func (c *Cluster) fill(node string, free int64) (err error) {
	for range 1000 { // It is refused if the node has written since the count.
		var s unix.Statfs_t
		if err := unix.Statfs(c.disk(node), &s); err != nil {
			return err
		}
		if err = c.resize(node, fmt.Sprint("nr_blocks=", max(1, s.Blocks-s.Bfree+uint64(free/s.Bsize)))); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return err
}

func (c *Cluster) resize(node, size string) error {
	if !slices.Contains(fillable, node) {
		return fmt.Errorf("%s has no disk of its own", node)
	}
	return unix.Mount("", c.disk(node), "", unix.MS_REMOUNT, size)
}

// erase empties the disk of a dead node, which may be a mount.
func (c *Cluster) erase(node string) error {
	entries, err := os.ReadDir(c.disk(node))
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.disk(node), e.Name())))
	}
	return err
}

// flip inverts one bit in each of up to n files below dir.
func flip(random *rand.Rand, dir string, n int) error {
	files := filesBelow(dir)
	if len(files) == 0 {
		return fmt.Errorf("%s has no files to damage", dir)
	}
	for _, i := range random.Perm(len(files))[:min(n, len(files))] {
		if err := flipIn(random, files[i]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// spoil flips a bit in each file below dir, or cuts it short, or removes it.
func spoil(random *rand.Rand, dir string) error {
	for _, path := range filesBelow(dir) {
		var err error
		switch random.IntN(4) {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, random.Int64N(4096))
		default:
			err = flipIn(random, path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

// SpoilCuts alters a byte in every so many of the cuts that a worker keeps in memory.
func SpoilCuts(worker local.NodeInfo, every int64) (err error) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", worker.Pid))
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:stet-cuts") {
			err = errors.Join(err, spoilData(path, every))
		}
	}
	return err
}

// spoilData leaves a file's holes alone. The file may have gone.
func spoilData(path string, every int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	for at, b := int64(0), []byte{0}; ; at += every {
		if at, err = f.Seek(at, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return nil
		} else if err == nil {
			_, err = f.ReadAt(b, at)
		}
		if b[0]++; err == nil {
			_, err = f.WriteAt(b, at)
		}
		if err != nil {
			return err
		}
	}
}

func filesBelow(dir string) (files []string) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error { // Files come and go meanwhile.
		if err == nil && e.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	return files
}

func flipIn(random *rand.Rand, path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	b, at := []byte{0}, random.Int64N(info.Size())
	if _, err := f.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << random.IntN(8)
	_, err = f.WriteAt(b, at)
	return err
}
