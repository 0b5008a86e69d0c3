package sandbox

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// An actor sees the host's packages, whose programs and scripts expect their settings in /etc. What is still as its package
// brought it holds no secret of the host's. A new root gets copies of that, so that no later edit on the host reaches it.

const (
	dpkgDir = "/var/lib/dpkg"
	// The copies take at most packagedBytes, and are left out if that is over a quarter of a volume's free room.
	packagedBytes = 4 << 20
)

// packaged returns dpkg's MD5 of each settings file within the paths, and "" for all else that those files' packages have there.
func packaged(paths []string) map[string]string {
	status, _ := os.ReadFile(dpkgDir + "/status") // Other hosts have none.
	sums, owners, owner := map[string]string{}, map[string]bool{}, ""
	for line := range strings.Lines(string(status)) {
		if name, ok := strings.CutPrefix(line, "Package: "); ok {
			owner = strings.TrimSpace(name)
		} else if strings.HasPrefix(line, " /etc/") {
			if words := strings.Fields(line); len(words) > 1 && within(words[0], paths) {
				sums[words[0]], owners[owner] = words[1], true
			}
		}
	}
	for _, file := range namesIn(dpkgDir, "info") {
		name, isList := strings.CutSuffix(file, ".list")
		if owner, _, _ = strings.Cut(name, ":"); !isList || !owners[owner] {
			continue
		}
		list, _ := os.ReadFile(dpkgDir + "/info/" + file) // The package may have gone.
		for path := range strings.SplitSeq(string(list), "\n") {
			if _, known := sums[path]; !known && strings.HasPrefix(path, "/etc/") && within(path, paths) {
				sums[path] = ""
			}
		}
	}
	return sums
}

// copyPackaged fills the new upper layer of /etc with the unlisted directories and unchanged settings of the host's packages.
func (a *assembly) copyPackaged(root *os.Root) error {
	var volume unix.Statfs_t
	if err := unix.Statfs(root.Name(), &volume); err != nil || int64(volume.Bavail)*volume.Bsize < 4*packagedBytes || hostSource("/etc", a.Hide) != "/etc" {
		return err
	}
	sums, room := packaged(a.unshown("/etc", "/etc")), int64(packagedBytes)
	for _, path := range slices.Sorted(maps.Keys(sums)) {
		info, err := os.Lstat(path)
		if err != nil || private(info.Mode()) || within(path, a.Hide) || realDir(path) != path || info.Size()+volume.Bsize > room {
			continue
		}
		var text []byte
		if info.Mode().IsRegular() {
			text, err = os.ReadFile(path)
		}
		if sum := md5.Sum(text); !info.IsDir() && (err != nil || !info.Mode().IsRegular() || hex.EncodeToString(sum[:]) != sums[path]) {
			continue
		}
		if err := copyToLayer(root, path, text); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		room -= info.Size() + volume.Bsize
	}
	return nil
}

// copyToLayer makes a directory or a file of /etc in the upper layer, with its parents, as the host has them.
func copyToLayer(root *os.Root, path string, text []byte) error {
	to := layerPath("/etc") + strings.TrimPrefix(path, "/etc")
	if _, err := root.Lstat(to); path == "/etc" || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	info, err := os.Lstat(path)
	if err := errors.Join(err, copyToLayer(root, filepath.Dir(path), nil)); err != nil {
		return err
	}
	if info.IsDir() {
		err = root.Mkdir(to, info.Mode().Perm())
	} else {
		err = root.WriteFile(to, text, info.Mode().Perm())
	}
	st := info.Sys().(*syscall.Stat_t)
	return errors.Join(err, root.Chown(to, int(min(st.Uid, IDs-2)), int(min(st.Gid, IDs-2))), root.Chtimes(to, info.ModTime(), info.ModTime()))
}
