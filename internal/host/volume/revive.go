package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// foundDir, beside [Volume.Path], is where each revived file is linked under its inode number.
const foundDir = "lost+found"

// spareInodes are held back for a [Revival], in case the actor uses all others.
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
// It returns the inodes that it linked, and how many of all had no link.
func relink(ctx context.Context, dev *os.File, inodes []uint64) (linked []uint64, unlinked int, err error) {
	tables, err := readInodeTables(dev)
	if err != nil {
		return nil, 0, err
	}
	var script strings.Builder
	for _, ino := range slices.Compact(slices.Sorted(slices.Values(inodes))) {
		node, err := tables.read(dev, ino)
		if node.unlinked() {
			unlinked++
		}
		switch {
		case err != nil:
			return nil, 0, fmt.Errorf("revive inode %d: %w", ino, err)
		case !node.inUse():
			return nil, 0, fmt.Errorf("revive inode %d: it is not in use", ino)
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
		return nil, unlinked, nil
	}
	return linked, unlinked, e2fsprogs(ctx, script.String(), "debugfs", "-w", "-f", "-", dev.Name())
}

// checkLinked shows that each inode was linked, which debugfs does not say in its exit code.
func checkLinked(mount string, linked []uint64) error {
	for _, ino := range linked {
		if _, err := os.Lstat(Revival{mount: mount}.Path(ino)); err != nil {
			return fmt.Errorf("revive inode %d: %w", ino, err)
		}
	}
	return nil
}

// A Revival is the time of a restore, which takes over the files of [Config.Revive]. It has the blocks and
// inodes that the volume holds back, for the names that deleted files and sockets need for a moment.
type Revival struct {
	mount string
	// reserve is the setting of the blocks that ext4 keeps for its own needs, and reserved its value.
	reserve  string
	reserved []byte
	spared   bool
}

// BeginRevival starts one on the volume whose [Volume.Path] is root. The caller ends it before the actor runs.
func BeginRevival(root string) (r Revival, err error) {
	var st unix.Stat_t
	var room unix.Statfs_t
	if err := errors.Join(unix.Stat(root, &st), unix.Statfs(root, &room)); err != nil {
		return r, err
	}
	r = Revival{mount: filepath.Dir(root), reserve: reservePath(int(unix.Minor(st.Dev)))}
	if r.reserved, err = os.ReadFile(r.reserve); err != nil {
		return r, err
	}
	r.spared = room.Ffree < plentyOfInodes
	for n := 0; n < spareInodes && r.spared; n++ {
		_ = os.Remove(sparePath(r.mount, n)) // an earlier restore may have used it
	}
	return r, os.WriteFile(r.reserve, []byte("0"), 0)
}

// plentyOfInodes spares most restores the reading and writing of the spare ones.
const plentyOfInodes = 1024

// Path returns the host's path of a revived file.
func (r Revival) Path(ino uint64) string {
	return filepath.Join(r.mount, foundDir, strconv.FormatUint(ino, 10))
}

// DropNames removes the names of the revived files.
func (r Revival) DropNames() error {
	found := filepath.Join(r.mount, foundDir)
	// A new directory has neither the blocks that relink added nor an index.
	return errors.Join(os.RemoveAll(found), os.Mkdir(found, 0o700))
}

// End takes back the room.
func (r Revival) End() error {
	if r.spared {
		_ = makeSpares(r.mount) // as many as there is room for
	}
	return os.WriteFile(r.reserve, r.reserved, 0)
}
