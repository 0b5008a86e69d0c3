package mounts

import (
	"cmp"
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A tmpfs counts up its inodes' numbers, and each directory the places of its names, which telldir gives. No call sets either count,
// but a name keeps its place when it is exchanged with another. So a restore makes the inodes in the root, in the order of their numbers,
// and then names them. Where the order of places is another, empty files hold those meanwhile. See journal/bugs/places-in-a-tmpfs.md.

const (
	// mostSkipped bounds the numbers that a restore uses up in one tmpfs, and also the places. Each takes about 3 µs.
	mostSkipped = 1 << 18
	// firstPlace is the kernel's DIR_OFFSET_MIN.
	firstPlace = 3
)

// A builder writes the script that makes the files of one tmpfs.
type builder struct {
	script.Script
	fs           *FileSystem
	root, prefix string // The prefix is that of the names which are not to stay.
	lent         int    // How many of those there have been.
	dirs         map[string]*directory
	paths        []string     // Where each node is, by its index.
	named        map[int]bool // The nodes that have a name of their own.
	held         map[int]bool // The entries whose places empty files hold.
	holder       string       // A path of the last such file, or empty.
	spacer       string       // The path of the file that uses up places.
	skipped      uint32       // How many it has.
}

// A directory has given out so many places. entries has those that still lack theirs.
type directory struct {
	path    string
	given   uint32
	entries []int
}

// build returns a builder whose script makes all the files under root.
func (fs *FileSystem) build(root string) *builder {
	b := &builder{
		fs: fs, root: root, prefix: "/" + rand.Text(), dirs: map[string]*directory{},
		paths: make([]string, len(fs.Nodes)), named: map[int]bool{}, held: map[int]bool{},
	}
	for i, place := range fs.Places {
		// The spacer's name may not fit in a very deep one.
		if dir := b.dirOf(fs.Entries[i].Path); place != 0 && len(dir.path)+2*len(b.prefix) < unix.PathMax {
			dir.entries = append(dir.entries, i)
		}
	}
	top := b.dirOf("/name")
	slices.SortFunc(top.entries, b.byPlace)
	b.makeNodes(top)
	for i := 1; i < len(fs.Entries); i++ {
		dir := b.dirOf(fs.Entries[i].Path)
		if dir.given == 0 && !slices.IsSortedFunc(dir.entries, b.byPlace) {
			slices.SortFunc(dir.entries, b.byPlace)
			b.holdPlaces(dir)
		}
		if len(dir.entries) > 0 && dir.entries[0] == i {
			b.nextEntry(dir)
		} else if !b.held[i] && len(dir.entries) > 0 { // A deleted file has no place, and must take no other's.
			b.holdPlaces(dir)
		}
		b.name(i)
	}
	if b.spacer != "" {
		b.Add("unlink", unix.SYS_UNLINK, b.spacer)
	}
	return b
}

func (b *builder) byPlace(i, k int) int { return cmp.Compare(b.fs.Places[i], b.fs.Places[k]) }

func (b *builder) dirOf(entryPath string) *directory {
	name := path.Dir(b.root + entryPath)
	if b.dirs[name] == nil {
		b.dirs[name] = &directory{path: name}
	}
	return b.dirs[name]
}

func (b *builder) lendName(dir string) string {
	b.lent++
	return dir + b.prefix + strconv.Itoa(b.lent)
}

// makeNodes leaves each under a lent name in the root, and the places of the root's entries held.
func (b *builder) makeNodes(top *directory) {
	var order, squatters []int
	for i := 1; i < len(b.fs.Nodes); i++ {
		order = append(order, i)
	}
	slices.SortStableFunc(order, func(i, k int) int { return cmp.Compare(b.fs.Nodes[i].Number, b.fs.Nodes[k].Number) })
	b.paths[0] = b.root
	next, skipped := uint64(2), uint64(0)
	for _, i := range order {
		n := b.fs.Nodes[i]
		for ; next < n.Number && skipped+n.Number-next <= mostSkipped; next, skipped = next+1, skipped+1 {
			b.Add("close", unix.SYS_CLOSE, b.Add("use up a number", unix.SYS_OPEN, b.root, unix.O_TMPFILE|unix.O_WRONLY, 0))
		}
		if len(top.entries) > 0 && b.gap(top) == 0 { // It gets an entry's place, and so must take its name.
			entry := b.nextEntry(top)
			b.paths[i], b.held[entry], squatters = b.root+b.fs.Entries[entry].Path, true, append(squatters, i)
		} else {
			b.paths[i] = b.lendName(b.root)
			top.given++
		}
		n.create(&b.Script, b.paths[i])
		next++
	}
	b.holdPlaces(top)
	for _, i := range squatters {
		taken := b.paths[i]
		b.paths[i] = b.lendName(b.root)
		b.hold(b.paths[i])
		exchange(&b.Script, taken, b.paths[i])
		b.holder = taken
	}
}

// holdPlaces does so for the rest of a directory's entries.
func (b *builder) holdPlaces(dir *directory) {
	for len(dir.entries) > 0 {
		entry := b.nextEntry(dir)
		b.held[entry] = true
		b.hold(b.root + b.fs.Entries[entry].Path)
	}
}

// hold gives an empty file that name. One serves for many, since the next restore has to use up the numbers that this one takes.
func (b *builder) hold(name string) {
	if b.holder == "" {
		b.Add("hold a place", unix.SYS_MKNOD, name, unix.S_IFREG, 0)
	} else {
		b.Add("hold a place", unix.SYS_LINK, b.holder, name)
	}
	b.holder = name
}

// gap returns how many places lie before that of a directory's next entry.
func (b *builder) gap(dir *directory) uint32 {
	place := b.fs.Places[dir.entries[0]]
	return place - min(place, firstPlace+dir.given)
}

// nextEntry uses those up, and returns the entry, whose name the caller must make next.
func (b *builder) nextEntry(dir *directory) (entry int) {
	for gap := b.gap(dir); gap > 0 && gap <= mostSkipped-b.skipped; gap, b.skipped, dir.given = gap-1, b.skipped+1, dir.given+1 {
		from := b.spacer
		if b.spacer = b.lendName(dir.path); from == "" {
			b.Add("use up a place", unix.SYS_MKNOD, b.spacer, unix.S_IFREG, 0)
		} else {
			b.Add("use up a place", unix.SYS_RENAME, from, b.spacer)
		}
	}
	entry, dir.entries, dir.given = dir.entries[0], dir.entries[1:], dir.given+1
	return entry
}

// name gives an entry its node.
func (b *builder) name(entry int) {
	node, own := b.fs.Entries[entry].Node, b.root+b.fs.Entries[entry].Path
	from := b.paths[node]
	switch b.holder = ""; {
	case b.held[entry]:
		if b.named[node] {
			from = b.lendName(b.root)
			b.Add("link", unix.SYS_LINK, b.paths[node], from)
		}
		exchange(&b.Script, from, own)
		b.Add("unlink", unix.SYS_UNLINK, from)
	case b.named[node]:
		b.Add("link", unix.SYS_LINK, from, own)
	default:
		b.Add("rename", unix.SYS_RENAME, from, own)
	}
	if !b.named[node] {
		b.paths[node], b.named[node] = own, true
	}
}

func exchange(s *script.Script, a, b string) {
	s.Add("exchange names", unix.SYS_RENAMEAT2, unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}

// reorder adds the calls that make each directory list its entries as it did, from the first that is misplaced on.
// A listing begins with the entry that was last renamed. An exchange counts as that, and changes no name's place.
func (fs *FileSystem) reorder(s *script.Script, root string, misplaced func(entry int) bool) {
	unlessMountPoint := func(r inject.Result) error {
		if errors.Is(r.Err, unix.EBUSY) {
			return nil
		}
		return r.Err
	}
	disturbed, aside := map[string]bool{}, root+"/"+rand.Text()
	for i, e := range fs.Entries {
		dir := path.Dir(e.Path)
		if e.Deleted || !disturbed[dir] && !misplaced(i) {
			continue
		} else if len(disturbed) == 0 {
			s.Add("mknod", unix.SYS_MKNOD, aside, unix.S_IFREG, 0)
		}
		disturbed[dir] = true
		for range 2 {
			s.Try("exchange names", unlessMountPoint, unix.SYS_RENAMEAT2, unix.AT_FDCWD, root+e.Path, unix.AT_FDCWD, aside, unix.RENAME_EXCHANGE)
		}
	}
	if len(disturbed) > 0 {
		s.Add("unlink", unix.SYS_UNLINK, aside)
	}
}
