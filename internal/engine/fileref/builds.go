package fileref

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
)

// The cache has a directory for each build, named by its hash, with the content in the file buildName.
// For each path at which a restore has needed it, a tree beside that file has a link to it at that path.
// A build has one more copy for each [Look] that a host gives it.

const (
	buildName  = "build"
	buildMode  = 0o555
	partPrefix = "part-"
	// keepUnused is how long a build stays that nothing has open, and that no cut or restore has asked for.
	keepUnused = 10 * time.Minute
)

// A build is one that the cache keeps.
type build struct {
	hash string
	used time.Time
	// names has a name below its directory for each copy.
	names map[inode]string
}

func (c *Cache) pathOf(hash string) string { return filepath.Join(c.dir, hash, buildName) }

func isHash(name string) bool {
	sum, err := hex.DecodeString(name)
	return err == nil && len(sum) == sha256.Size
}

// load finds the builds that an earlier process kept, and drops every entry that it cannot use.
func (c *Cache) load() error {
	entries, err := os.ReadDir(c.dir)
	for _, e := range entries {
		if e.IsDir() && isHash(e.Name()) && c.loadBuild(e.Name()) {
			continue
		}
		c.remove(e.Name())
	}
	return err
}

func (c *Cache) remove(name string) {
	if err := os.RemoveAll(filepath.Join(c.dir, name)); err != nil {
		slog.Warn("cannot remove an entry of the host file cache", "name", name, "err", err)
	}
}

func (c *Cache) loadBuild(hash string) (ok bool) {
	root, err := os.OpenRoot(filepath.Join(c.dir, hash))
	if err != nil {
		return false
	}
	defer root.Close()
	// Actors choose these names, so fs.WalkDir, which refuses those that are not UTF-8, will not do.
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		dir, err := root.Open(queue[0])
		if err != nil {
			continue
		}
		children, _ := dir.Readdirnames(-1)
		for _, child := range children {
			var st unix.Stat_t
			switch name := path.Join(queue[0], child); {
			case unix.Fstatat(int(dir.Fd()), child, &st, unix.AT_SYMLINK_NOFOLLOW) != nil:
			case st.Mode&unix.S_IFMT == unix.S_IFDIR:
				queue = append(queue, name)
			case st.Mode&unix.S_IFMT == unix.S_IFREG:
				if st.Mode&0o777 == buildMode {
					_ = root.Link(name, buildName) // The release before had none. If it fails, keep makes one.
				}
				c.remember(hash, name, &st)
				ok = true
			}
		}
		dir.Close()
	}
	return ok
}

// remember notes the inode of a kept build, by which cuts recognise it.
func (c *Cache) remember(hash, name string, st *unix.Stat_t) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.builds[hash]
	if b == nil {
		b = &build{hash: hash, names: map[inode]string{}}
		c.builds[hash] = b
	}
	b.used, b.names[inodeOf(st)], c.kept[inodeOf(st)] = time.Now(), name, b
	if c.sweeper == nil {
		c.sweeper = time.AfterFunc(keepUnused, func() { c.sweep(time.Now()) })
	}
}

// carried reports whether the inode, which /proc shows as link, is one of the kept builds.
func (c *Cache) carried(st *unix.Stat_t, link string) (HostFile, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.kept[inodeOf(st)]
	if b == nil {
		return HostFile{}, false
	}
	b.used = time.Now()
	return HostFile{Path: link, Hash: b.hash, Size: st.Size}, true
}

// Take keeps the build h, which it reads from r and verifies.
func (c *Cache) Take(h HostFile, r io.Reader) error {
	if !isHash(h.Hash) {
		return errors.New("malformed name")
	}
	return c.keep(h, func(w io.Writer) error {
		_, err := io.CopyN(w, r, h.Size)
		return err
	})
}

// Renew reports whether the cache has the build with that hash, which then stays for ten more minutes.
func (c *Cache) Renew(hash string) bool {
	if !c.touch(hash) {
		return false
	}
	_, err := os.Stat(c.pathOf(hash))
	return err == nil
}

func (c *Cache) touch(hash string) (known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.builds[hash]
	if b != nil {
		b.used = time.Now()
	}
	return b != nil
}

// keep stores the build h, which write supplies, unless it is there already.
func (c *Cache) keep(h HostFile, write func(io.Writer) error) error {
	return c.keepAs(h, buildName, plainLook, write)
}

func (c *Cache) keepAs(h HostFile, name string, look Look, write func(io.Writer) error) error {
	c.touch(h.Hash)
	path := filepath.Join(c.dir, h.Hash, name)
	_, err, _ := c.flight.Do(path, func() (any, error) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err := room.Of(c.dir).Check(h.Size); err != nil {
			return nil, err
		}
		part, err := os.CreateTemp(c.dir, partPrefix)
		if err != nil {
			return nil, err
		}
		defer os.Remove(part.Name())
		var st unix.Stat_t
		sum := sha256.New()
		// Actors reach the file through a mount of its own, never through the private directory.
		err = errors.Join(write(io.MultiWriter(part, sum)), look.apply(part), part.Sync(), unix.Fstat(int(part.Fd()), &st), part.Close())
		if err != nil {
			return nil, err
		}
		if err := h.check(sum); err != nil {
			return nil, err
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return nil, err
		}
		if err := os.Rename(part.Name(), path); err != nil {
			return nil, err
		}
		c.remember(h.Hash, name, &st)
		return nil, nil
	})
	return err
}

// carry returns a handle on the build h, fetching it if need be. The handle is on
// a read-only mount of its own, so that /proc shows the file under its old path. look may be nil.
func (c *Cache) carry(ctx context.Context, h HostFile, look *Look) (int, error) {
	if err := c.obtain(ctx, h); err != nil {
		return -1, err
	}
	name := buildName
	if look != nil {
		look := look.public()
		name = fmt.Sprintf("%o-%d.%d", look.Mode, look.Mtime.Sec, look.Mtime.Nsec)
		if err := c.keepAs(h, name, look, func(w io.Writer) error { return c.copyBuild(w, h) }); err != nil {
			return -1, fmt.Errorf("copy the saved build: %w", err)
		}
	}
	top, err := c.linkAtPath(h, name)
	if err != nil {
		return -1, fmt.Errorf("name the saved build: %w", err)
	}
	return mountBuild(top, h)
}

// carryAlone is like carry, for a file with locks, which would be in the way of the others that share a build.
// The copy belongs to owner, so that it can take a lease. It has no name, and lasts while it is held.
// total is the size of all such copies of its actor.
func (c *Cache) carryAlone(ctx context.Context, h HostFile, look *Look, owner int, total int64) (int, error) {
	if err := cmp.Or(c.obtain(ctx, h), roomAlone(room.Of(c.dir), total, h.Size)); err != nil {
		return -1, err
	}
	top, err := os.MkdirTemp(c.dir, partPrefix)
	if err != nil {
		return -1, err
	}
	defer c.remove(filepath.Base(top))
	root, err := os.OpenRoot(top)
	if err != nil {
		return -1, err
	}
	defer root.Close()
	if err := root.MkdirAll("."+path.Dir(h.Path), 0o700); err != nil {
		return -1, err
	}
	f, err := root.Create("." + h.Path)
	if err != nil {
		return -1, err
	}
	if err := errors.Join(c.copyBuild(f, h), f.Chown(owner, -1), cmp.Or(look, &plainLook).public().apply(f), f.Close()); err != nil {
		return -1, fmt.Errorf("copy the saved build: %w", err)
	}
	return mountBuild(top, h)
}

// roomAlone leaves as much of the disk to others as the largest volume must, once an actor's copies are large.
func roomAlone(disk room.Disk, total, size int64) error {
	const small = 256 << 20
	if total <= small {
		return disk.Check(size)
	}
	return disk.CheckSpill(nil, total-size, size)
}

var plainLook = Look{buildMode, unix.Timespec{Nsec: unix.UTIME_OMIT}}

// public returns l for a file that is a stranger's to the actor.
func (l Look) public() Look { return Look{l.Mode&0o777 | unix.S_IROTH, l.Mtime} }

func (l Look) apply(f *os.File) error {
	return errors.Join(f.Chmod(fs.FileMode(l.Mode)), unix.UtimesNano(SelfLink(int(f.Fd())), []unix.Timespec{l.Mtime, l.Mtime}))
}

// obtain sees to it that the cache has the build h.
func (c *Cache) obtain(ctx context.Context, h HostFile) error {
	if !isHash(h.Hash) || !filepath.IsAbs(h.Path) || filepath.Clean(h.Path) != h.Path {
		return errors.New("malformed name")
	}
	if err := c.keep(h, func(w io.Writer) error { return c.supply(ctx, h, w) }); err != nil {
		return fmt.Errorf("fetch the saved build: %w", err)
	}
	return nil
}

func (c *Cache) copyBuild(w io.Writer, h HostFile) error {
	f, err := os.Open(c.pathOf(h.Hash))
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(w, f)
	return err
}

// mountBuild returns a handle on the file that has h's path below top.
func mountBuild(top string, h HostFile) (int, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, top, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("mount the saved build: %w", err)
	}
	defer unix.Close(tree)
	attr := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Attr_clr: unix.MOUNT_ATTR_NOEXEC}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attr); err != nil {
		return -1, fmt.Errorf("mount the saved build: %w", err)
	}
	return unix.Openat(tree, h.Path[1:], unix.O_PATH|unix.O_CLOEXEC, 0)
}

// supply writes the content of h. The host may still have it where the actor has replaced it.
func (c *Cache) supply(ctx context.Context, h HostFile, w io.Writer) error {
	if handle, err := unix.Open(h.Path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(handle)
		if same, _ := c.matches(handle, h); same {
			return copyFrom(w, handle)
		}
	}
	return c.fetch(ctx, h, w)
}

// linkAtPath returns a directory in which the copy of h with that name has its path.
func (c *Cache) linkAtPath(h HostFile, name string) (top string, err error) {
	root, err := os.OpenRoot(filepath.Join(c.dir, h.Hash))
	if err != nil {
		return "", err
	}
	defer root.Close()
	tree := fmt.Sprintf("%x", sha256.Sum256([]byte(name+h.Path)))
	if _, err := root.Lstat(tree + h.Path); err == nil {
		return filepath.Join(root.Name(), tree), nil
	}
	const dirSize = 4096
	if err := room.Of(c.dir).Check(dirSize * int64(strings.Count(h.Path, "/"))); err != nil {
		return "", err
	}
	if err := root.MkdirAll(tree+path.Dir(h.Path), 0o700); err != nil {
		return "", err
	}
	if err := root.Link(name, tree+h.Path); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return filepath.Join(root.Name(), tree), nil
}

// sweep drops the builds that are no longer used. The store has each one that a generation needs.
func (c *Cache) sweep(now time.Time) {
	var dropped []string
	c.mu.Lock()
	for hash, b := range c.builds {
		if now.Sub(b.used) < keepUnused || c.isOpen(b) || os.Rename(filepath.Join(c.dir, hash), filepath.Join(c.dir, partPrefix+hash)) != nil {
			continue
		}
		for node := range b.names {
			delete(c.kept, node)
		}
		delete(c.builds, hash)
		dropped = append(dropped, partPrefix+hash)
	}
	if len(c.builds) > 0 {
		c.sweeper.Reset(keepUnused)
	} else {
		c.sweeper = nil
	}
	c.mu.Unlock()
	for _, name := range dropped {
		c.remove(name)
	}
}

// isOpen reports whether any process has b open or mapped, for which the kernel refuses a lease.
func (c *Cache) isOpen(b *build) bool {
	root, err := os.OpenRoot(filepath.Join(c.dir, b.hash))
	if err != nil {
		return true
	}
	defer root.Close()
	for _, name := range b.names {
		f, err := root.Open(name)
		if err != nil {
			return true
		}
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // A child that is being forked may hold f for longer.
		if f.Close(); err != nil {
			return true
		}
	}
	return false
}
