package fileref

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
)

// A HostFile names one build of a file that the actor takes from its host.
type HostFile struct {
	// Path is where the actor found it.
	Path string
	// Hash is the SHA-256 of its content, in hexadecimal.
	Hash string
	Size int64
}

// A Cache knows the content of a node's host files, and keeps the builds that
// actors use and the host does not have. Goroutines may share it.
//
// A kept build is the file HASH/PATH in the cache's directory.
type Cache struct {
	dir    string
	fetch  func(context.Context, HostFile, io.Writer) error
	flight singleflight.Group

	mu     sync.Mutex
	hashes map[version]string
	kept   map[inode]HostFile
}

// A version tells the builds at one path apart without reading them.
// It leaves out the device and the inode number's high bits, which overlays change.
type version struct {
	path         string
	ino          uint32
	size         int64
	mtime, ctime unix.Timespec
}

func versionOf(path string, st *unix.Stat_t) version {
	return version{path, uint32(st.Ino), st.Size, st.Mtim, st.Ctim}
}

const partPrefix = "part-"

// OpenCache opens the cache in dir, which it creates if need be and which must
// allow execution. fetch writes the content of a build that the node lacks.
func OpenCache(dir string, fetch func(context.Context, HostFile, io.Writer) error) (*Cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	c := &Cache{dir: dir, fetch: fetch, hashes: map[version]string{}, kept: map[inode]HostFile{}}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		if strings.HasPrefix(name, partPrefix) {
			return os.Remove(filepath.Join(dir, name))
		}
		hash, path, _ := strings.Cut(name, "/")
		return c.remember(HostFile{Path: "/" + path, Hash: hash})
	})
	if err != nil {
		return nil, fmt.Errorf("open host file cache: %w", err)
	}
	return c, nil
}

// Open returns the content of a file that a recent cut listed. If the host has
// replaced it since, Open or a read fails, and the next cut keeps a copy.
func (c *Cache) Open(h HostFile) (io.ReadCloser, error) {
	f, err := os.Open(c.pathOf(h))
	if errors.Is(err, fs.ErrNotExist) {
		f, err = os.OpenFile(h.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	}
	if err != nil {
		return nil, err
	}
	return &verifier{file: f, want: h, sum: sha256.New()}, nil
}

func (c *Cache) pathOf(h HostFile) string { return filepath.Join(c.dir, h.Hash, h.Path) }

// remember notes the inode of a kept build, by which cuts recognise it.
func (c *Cache) remember(h HostFile) error {
	var st unix.Stat_t
	if err := unix.Stat(c.pathOf(h), &st); err != nil {
		return err
	}
	h.Size = st.Size
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept[inodeOf(&st)] = h
	return nil
}

// carried reports whether the inode is one of the kept builds.
func (c *Cache) carried(st *unix.Stat_t) (HostFile, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.kept[inodeOf(st)]
	return h, ok
}

// known is identify for the usual case: a build that has been read before, and that the host still has.
func (c *Cache) known(v version) (HostFile, bool) {
	c.mu.Lock()
	hash, ok := c.hashes[v]
	c.mu.Unlock()
	var st unix.Stat_t
	return HostFile{Path: v.path, Hash: hash, Size: v.size}, ok && unix.Stat(v.path, &st) == nil && versionOf(v.path, &st) == v
}

// identify names the content behind handle, a host file that an actor sees at
// path, and makes sure that Open can supply it.
func (c *Cache) identify(handle int, path string) (HostFile, error) {
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return HostFile{}, err
	}
	v := versionOf(path, &st)
	// Reading the host's own copy shows nothing to the actor's file watchers.
	source, onHost := hostCopy(v)
	if onHost {
		defer unix.Close(source)
	} else {
		source = handle
	}
	hash, err := c.hash(source, v)
	if err != nil {
		return HostFile{}, err
	}
	h := HostFile{Path: path, Hash: hash, Size: st.Size}
	if onHost {
		return h, nil
	}
	return h, c.keep(h, func(w io.Writer) error { return copyFrom(w, handle) })
}

// hostCopy returns a handle on the host's file at v's path, if that is version v.
func hostCopy(v version) (handle int, ok bool) {
	fd, err := unix.Open(v.path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, false
	}
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || versionOf(v.path, &st) != v {
		unix.Close(fd)
		return -1, false
	}
	return fd, true
}

func (c *Cache) hash(handle int, v version) (string, error) {
	hash, err, _ := c.flight.Do(fmt.Sprint(v), func() (any, error) {
		c.mu.Lock()
		hash, ok := c.hashes[v]
		c.mu.Unlock()
		if ok {
			return hash, nil
		}
		sum := sha256.New()
		if err := copyFrom(sum, handle); err != nil {
			return "", err
		}
		hash = hex.EncodeToString(sum.Sum(nil))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.hashes[v] = hash
		return hash, nil
	})
	return hash.(string), err
}

// matches reports whether handle, which an actor sees at h's path, has h's content.
func (c *Cache) matches(handle int, h HostFile) (bool, error) {
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return false, err
	}
	if st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size != h.Size {
		return false, nil
	}
	hash, err := c.hash(handle, versionOf(h.Path, &st))
	return hash == h.Hash, err
}

// keep stores the build h, which write supplies, unless it is there already.
func (c *Cache) keep(h HostFile, write func(io.Writer) error) error {
	path := c.pathOf(h)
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
		sum := sha256.New()
		// Actors reach the file through a mount of its own, never through the private directory.
		err = errors.Join(write(io.MultiWriter(part, sum)), part.Chmod(0o555), part.Sync(), part.Close())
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
		return nil, c.remember(h)
	})
	return err
}

// carry returns a handle on the build h, fetching it if need be. The handle is on
// a read-only mount of its own, so that /proc shows the file under its old path.
func (c *Cache) carry(ctx context.Context, h HostFile) (int, error) {
	if _, err := hex.DecodeString(h.Hash); err != nil || h.Hash == "" || !filepath.IsAbs(h.Path) || filepath.Clean(h.Path) != h.Path {
		return -1, errors.New("malformed name")
	}
	if err := c.keep(h, func(w io.Writer) error { return c.fetch(ctx, h, w) }); err != nil {
		return -1, fmt.Errorf("fetch the saved build: %w", err)
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, filepath.Join(c.dir, h.Hash), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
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

func copyFrom(w io.Writer, handle int) error {
	f, err := reopen(handle, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{f}, make([]byte, 256<<10))
	return err
}
