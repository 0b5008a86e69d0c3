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
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"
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
type Cache struct {
	dir    string
	device uint64
	fetch  func(context.Context, HostFile, io.Writer) error
	flight singleflight.Group

	mu      sync.Mutex
	hashes  map[version]string
	hashed  int               // about how many bytes that takes
	builds  map[string]*build // by hash
	kept    map[inode]*build
	sweeper *time.Timer // nil while there are no builds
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

// OpenCache opens the cache in dir, which it creates if need be and which must
// allow execution. fetch writes the content of a build that the node lacks.
func OpenCache(dir string, fetch func(context.Context, HostFile, io.Writer) error) (*Cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err := unix.Stat(dir, &st); err != nil {
		return nil, fmt.Errorf("open host file cache: %w", err)
	}
	c := &Cache{dir: dir, device: st.Dev, fetch: fetch, hashes: map[version]string{}, builds: map[string]*build{}, kept: map[inode]*build{}}
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("open host file cache: %w", err)
	}
	return c, nil
}

// Open returns the content of a file that a recent cut listed. If the host has
// replaced it since, Open or a read fails, and the next cut keeps a copy.
func (c *Cache) Open(h HostFile) (*Content, error) {
	f, err := os.Open(c.pathOf(h.Hash))
	if errors.Is(err, fs.ErrNotExist) {
		f, err = os.OpenFile(h.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	}
	if err != nil {
		return nil, err
	}
	return &Content{file: f, want: h, sum: sha256.New()}, nil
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
		// Each path that an actor gives a host file is another version.
		const entry, most = 256, 16 << 20
		if c.hashed += entry + len(v.path); c.hashed > most {
			c.hashes, c.hashed = map[version]string{}, entry+len(v.path)
		}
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

func copyFrom(w io.Writer, handle int) error {
	f, err := reopen(handle, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{f}, make([]byte, 256<<10))
	return err
}
