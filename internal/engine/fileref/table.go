package fileref

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/host/sandbox"
)

const (
	deletedSuffix = " (deleted)"
	runDir        = "/run/stet/"
)

var (
	// processEntry matches a path in the directory of a process or, with two numbers, a thread.
	processEntry    = regexp.MustCompile(`^/proc/(\d+)(?:/task/(\d+))?(/.*)?$`)
	descriptorEntry = regexp.MustCompile(`^/proc/\d+(?:/task/\d+)?/(?:fd|fdinfo)/(\d+)$`)
)

// A Table collects the files of one cut. Goroutines may share it.
type Table struct {
	// These are the cut's, unless the actor can make none. Set them before any Add.
	Namespaces *nest.Survey
	Mounts     *mounts.Table
	Landlock   *landlock.Survey

	sb     *sandbox.Sandbox
	cache  *Cache
	finder *Finder
	namer  func() mounts.Namer // It is used under mu.
	shared *shmem.Set

	longPaths atomic.Int64 // Their bytes so far.

	mu      sync.Mutex
	entries []*entry
	watched []watched
	linked  []linked
	byName  map[name]*entry
	places  sync.Map // From a Place to the function that names it.

	ghostMu sync.Mutex // held while a ghost is saved
	ghosts  []Ghost
	orphans []uint64
	copied  int64 // the bytes of content in ghosts
	byInode map[inode]ghostRef
	removed map[inode]removedDir // the directories above ghosts
	above   map[ID][]inode       // those of each name, from the nearest up
}

// A removedDir is a directory's last path, and the removed ones above it.
type removedDir struct {
	path  string
	above []inode
}

type name struct {
	inode
	link  string
	mount mounts.ID
	// original marks the host's file that lies under the one with this name.
	original bool
}

type entry struct {
	id   ID
	once sync.Once
	err  error
	file File
	// program says that it may have to be executed, whatever its mode.
	program bool
	// host is a handle on a host file that Finish must identify, or -1.
	host    int
	version version
}

// A ghostRef is a ghost's number, or zero for shared memory, and a file that led to it.
type ghostRef struct {
	n    int
	file ID
}

// NewTable returns an empty table for a cut of the actor in sb. finder is the actor's own.
func NewTable(sb *sandbox.Sandbox, cache *Cache, finder *Finder, shared *shmem.Set) *Table {
	return &Table{
		sb: sb, cache: cache, finder: finder, shared: shared, namer: sync.OnceValue(func() mounts.Namer { return mounts.NewNamer(sb) }),
		byName: map[name]*entry{}, byInode: map[inode]ghostRef{}, removed: map[inode]removedDir{}, above: map[ID][]inode{},
	}
}

// Add names the file behind a magic link of /proc, such as one in fd or map_files,
// or exe, cwd or root. The actor must be stopped.
func (t *Table) Add(magicLink string) (ID, error) {
	handle, err := unix.Open(magicLink, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", magicLink, err)
	}
	defer unix.Close(handle)
	return t.AddFD(handle)
}

// AddFD is like Add for a descriptor of the caller's, which it does not keep.
func (t *Table) AddFD(fd int) (ID, error) {
	var st unix.Stat_t
	link, err := t.Readlink(fd)
	if err != nil {
		return 0, err
	}
	if err := Stat(fd, &st); err != nil {
		return 0, err
	}
	if st.Dev == 0 {
		return t.AddKnown(fd, &st, link)
	}
	prefix, err := t.sb.MissingPrefix(fd)
	if err != nil {
		return 0, err
	}
	link.Text = prefix + link.Text
	return t.AddKnown(fd, &st, link)
}

// Stat is fstat, but gives only a type for an entry in /proc that refuses it because its process has gone.
func Stat(fd int, st *unix.Stat_t) error {
	err := unix.Fstat(fd, st)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		if fs := new(unix.Statfs_t); unix.Fstatfs(fd, fs) == nil && fs.Type == unix.PROC_SUPER_MAGIC || ofProcess(fd) {
			*st, err = unix.Stat_t{Mode: unix.S_IFDIR}, nil
		}
	}
	if err != nil {
		return fmt.Errorf("stat: %w", err)
	}
	return nil
}

func ofProcess(fd int) bool {
	link, _ := Readlink(fd) // An empty one is no entry.
	return processEntry.MatchString(strings.TrimSuffix(link, deletedSuffix))
}

// AddKnown is like AddFD for a caller that has the results of fstat and [Table.Readlink].
func (t *Table) AddKnown(fd int, st *unix.Stat_t, link Link) (ID, error) {
	e := t.entry(name{inode: inodeOf(st), link: link.Text, mount: link.At.Mount})
	e.once.Do(func() {
		if err := t.classify(e, fd, st, link); err != nil {
			e.err = fmt.Errorf("file %q: %w", link.Text, err)
		}
	})
	return e.id, e.err
}

// AddPlain names a regular file or directory directly on the volume, which has that path.
func (t *Table) AddPlain(dev, ino uint64, path string) ID {
	e := t.entry(name{inode: inode{dev, ino}, link: path})
	e.once.Do(func() { e.file.Path = Path(path) })
	return e.id
}

func (t *Table) entry(key name) *entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.byName[key]
	if e == nil {
		e = &entry{id: ID(len(t.entries) + 1), host: -1}
		t.entries, t.byName[key] = append(t.entries, e), e
	}
	return e
}

// Deleted returns a memfd, or a file whose name is deleted, with this device and inode number, or zero if the
// table has none. A removed directory above such a file becomes one. Call it after every Add.
func (t *Table) Deleted(dev, ino uint64) ID {
	t.ghostMu.Lock()
	defer t.ghostMu.Unlock()
	node := inode{dev, ino}
	if dir, ok := t.removed[node]; ok && t.byInode[node].n == 0 {
		t.ghosts = append(t.ghosts, Ghost{Mode: unix.S_IFDIR | 0o755})
		e := t.entry(name{inode: node, link: dir.path + deletedSuffix})
		e.file, t.above[e.id] = File{Path: Path(dir.path), Ghost: len(t.ghosts)}, dir.above
		t.byInode[node] = ghostRef{len(t.ghosts), e.id}
	}
	return t.byInode[node].file
}

// AddWatched names an inode that nothing holds open, by its device, number and handle
// as inotify shows them. address is where the kernel had it, or 0. The actor must be stopped.
// If neither an earlier cut nor the kernel knows its path, Finish searches for it and returns
// [obstacle.Searched], since only a later cut can tell that the path is right.
func (t *Table) AddWatched(dev, ino uint64, h Handle, shape Watched, address uint64) ID {
	if paths := t.Mounts.PathsOf(dev, ino); paths != nil {
		return t.AddPlain(dev, ino, paths[0])
	}
	id := fid{dev, h.Type, string(h.Bytes), shape}
	name, ok := t.finder.lookUp(t.sb, id)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !ok && address != 0 {
		if guess, found := t.namer().Guess(address); found && t.finder.learn(t.sb, id, guess) {
			name, ok = guess, true
		}
	}
	t.watched = append(t.watched, watched{id, ino, ok})
	e := &entry{id: ID(len(t.entries) + 1), host: -1, file: File{Path: Path(name), System: !kernelMade.MatchString(name)}}
	t.entries = append(t.entries, e)
	return e.id
}

// ownDescriptors is this process's fd directory. Walking to it would double the cost of a Readlink.
var ownDescriptors = sync.OnceValue(func() int {
	fd, _ := unix.Open("/proc/self/fd", unix.O_PATH|unix.O_CLOEXEC, 0) // Readlink reports a failure.
	return fd
})

// Readlink returns what /proc shows for the caller's descriptor fd.
func Readlink(fd int) (string, error) {
	var buf [unix.PathMax]byte
	n, err := unix.Readlinkat(ownDescriptors(), strconv.Itoa(fd), buf[:])
	if errors.Is(err, unix.ENAMETOOLONG) {
		return "", errLongPath
	} else if err != nil {
		return "", fmt.Errorf("readlink: %w", err)
	}
	return string(buf[:n]), nil
}

func (t *Table) classify(e *entry, fd int, st *unix.Stat_t, found Link) (err error) {
	if found.At.Mount != 0 {
		if done, err := e.classifyNested(st, found); done {
			return err
		}
	}
	link := found.Text
	if st.Dev == 0 { // see Stat
		e.file = File{Path: Path(strings.TrimSuffix(link, deletedSuffix)), Dead: true}
		return nil
	}
	if h, ok := t.cache.carried(st, link); ok {
		if e.file = (File{Path: Path(h.Path), Host: &h}); st.Mode&0o777 != buildMode {
			e.file.Look = lookOf(st)
		}
		return nil
	}
	if shmem.OnDevice(st.Dev) {
		e.file.Shared, err = t.shared.Add(fd)
		t.ghostMu.Lock()
		defer t.ghostMu.Unlock()
		t.byInode[inodeOf(st)] = ghostRef{file: e.id}
		return err
	}
	if path, ok := procstat.Abandoned(link, st); ok {
		e.file = File{Path: Path(path), Dead: true}
		return nil
	}
	if !strings.HasPrefix(link, "/") {
		e.file.Path, err = t.namespacePath(link)
		return err
	}
	path, deleted := t.pathOf(link, st)
	e.file.Path = Path(path)
	regular := st.Mode&unix.S_IFMT == unix.S_IFREG
	inProc := strings.HasPrefix(path, "/proc/")
	place, ino, err := t.locate(fd, st, found, deleted)
	if place == sandbox.OnOverlay {
		e.file.upper = ino
	}
	switch {
	case err != nil:
		return err
	case place == sandbox.OnHost && regular && st.Mode&unix.S_IROTH != 0:
		// O_PATH reaches even files that the actor may not read. Those stay out of the cut.
		if !strings.HasPrefix(path, "/etc/") { // Some there are the sandbox's own, and none is a library.
			e.file.Inode = uint32(st.Ino)
		}
		if deleted {
			e.file.Look, e.file.Source = lookOf(st), t.sourceOf(fd, st.Dev)
		}
		err = e.holdHost(fd, st)
	case place == sandbox.Elsewhere && deleted && ofTheMachine(e.file.Path):
		e.file = e.file.vanished()
	case place == sandbox.Elsewhere && inProc:
		e.file.Dead = processEntry.MatchString(path) && (deleted || !t.leadsTo(path, st))
	case !deleted:
		e.file.System = place == sandbox.OnHost || place == sandbox.OnOverlay && !regular
		if place == sandbox.OnOverlay && regular && st.Ino != ino {
			e.file.Number = st.Ino
		}
	case place == sandbox.Elsewhere && strings.HasPrefix(path, runDir):
		// The worker replaces these files. A restored reader gets the new host's.
	case place == sandbox.Elsewhere && regular && st.Dev == t.cache.device:
		// A carried build that is the actor's alone, or that the cache has dropped since O_PATH shows no use.
		if st.Mode&0o777 != buildMode {
			e.file.Look = lookOf(st)
		}
		err = e.holdHost(fd, st)
	default:
		e.file.Ghost, err = t.addGhost(e.id, fd, st, path, place, ino)
	}
	return err
}

// holdHost has Finish identify the content of the file behind fd.
func (e *entry) holdHost(fd int, st *unix.Stat_t) (err error) {
	e.version = versionOf(string(e.file.Path), st)
	e.host, err = unix.Open(SelfLink(fd), unix.O_PATH|unix.O_CLOEXEC, 0)
	return err
}

// pathOf returns the path in what /proc shows for the inode st.
func (t *Table) pathOf(link string, st *unix.Stat_t) (path string, deleted bool) {
	if path, deleted = strings.CutSuffix(link, deletedSuffix); deleted && t.leadsTo(link, st) {
		return link, false // the suffix is part of its name
	}
	return path, deleted
}

// leadsTo reports whether path names the inode st in the sandbox.
func (t *Table) leadsTo(path string, st *unix.Stat_t) bool {
	there, err := lstat(t.sb, path)
	return err == nil && inodeOf(&there) == inodeOf(st)
}

// Finish returns the saved form of the table. It hashes the host files that the
// node has not seen before, so call it after the pause, and after every Add.
func (t *Table) Finish() (*State, error) {
	defer t.Close()
	if err := cmp.Or(t.finder.find(t.sb, t.watched), t.finder.findLinks(t.sb, t.linked)); err != nil {
		return nil, err
	}
	s := &State{Files: make([]File, len(t.entries)), Ghosts: t.ghosts, Orphans: slices.Compact(slices.Sorted(slices.Values(append(t.orphans, t.Mounts.Unlinked()...))))}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, e := range t.entries {
		if s.Files[i] = e.file; e.program {
			s.Files[i].Look = nil
		}
		for _, dir := range t.above[e.id] {
			s.Files[i].Within = append(s.Files[i].Within, t.byInode[dir].n)
		}
		if e.host < 0 {
			continue
		}
		if h, ok := t.cache.known(e.version); ok {
			s.Files[i].Host = &h
			continue
		}
		g.Go(func() error {
			h, err := t.cache.identify(e.host, string(e.file.Path))
			if err != nil {
				return fmt.Errorf("host file %q: %w", e.file.Path, err)
			}
			s.Files[i].Host = &h
			return nil
		})
	}
	return s, g.Wait()
}

// Close lets go of the actor's files. It may follow Finish.
func (t *Table) Close() {
	t.Mounts.Close()
	for _, e := range t.entries {
		if e.host >= 0 {
			unix.Close(e.host)
			e.host = -1
		}
	}
}
