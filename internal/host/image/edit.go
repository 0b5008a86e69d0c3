//go:build linux

package image

import (
	"archive/tar"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/moby/go-archive"
	"golang.org/x/sys/unix"
)

// isWhiteout reports whether a file's name is a whiteout's, and not one of the others that AUFS reserves.
func isWhiteout(base string) bool {
	return base == archive.WhiteoutOpaqueDir || strings.HasPrefix(base, archive.WhiteoutPrefix) && !strings.HasPrefix(base, archive.WhiteoutMetaPrefix)
}

// at calls do with a path that leads to a file of the image, resolved inside its root. If there is no such file, it does nothing.
func (u *unpacker) at(name string, flags uint64, do func(path string) error) error {
	root, err := os.Open(u.root)
	if err != nil {
		return err
	}
	defer root.Close()
	how := &unix.OpenHow{Flags: flags | unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	fd, err := unix.Openat2(int(root.Fd()), name, how)
	for errors.Is(err, unix.EAGAIN) { // A rename or mount anywhere has raced with a step to "..".
		fd, err = unix.Openat2(int(root.Fd()), name, how)
	}
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(fd)
	return do(fmt.Sprint("/proc/self/fd/", fd))
}

// whiteOut removes what a whiteout hides, before anything of its layer is added. Its name is clean and absolute.
func (u *unpacker) whiteOut(name string, added names) error {
	hidden := strings.TrimPrefix(path.Base(name), archive.WhiteoutPrefix)
	if hidden == "" || hidden == "." || hidden == ".." {
		return errors.New("a whiteout must name a file")
	}
	for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
		isDir := !added[keyOf(dir)]
		if !isDir { // A link that the layer replaces must not be followed.
			if err := u.at(dir, unix.O_DIRECTORY|unix.O_NOFOLLOW, func(string) error { isDir = true; return nil }); err != nil || !isDir {
				return err
			}
		}
	}
	return u.at(path.Dir(name), unix.O_DIRECTORY, func(dir string) error {
		if path.Base(name) != archive.WhiteoutOpaqueDir {
			return os.RemoveAll(dir + "/" + hidden)
		}
		entries, err := os.ReadDir(dir)
		for _, e := range entries {
			err = errors.Join(err, os.RemoveAll(dir+"/"+e.Name()))
		}
		return err
	})
}

// correct gives a file the attributes of its entry where the library does not. That leaves a directory its old extended
// attributes, lets files inherit access lists, drops capabilities at a hard link, and takes only times from 1970 to 2262.
func (u *unpacker) correct(h *tar.Header) error {
	oddTime := h.ModTime.Unix() < 0 || !time.Unix(0, h.ModTime.UnixNano()).Equal(h.ModTime)
	xattrs := u.xattrs && h.Typeflag != tar.TypeLink && h.Typeflag != tar.TypeSymlink
	if !oddTime && !xattrs {
		return nil
	}
	return u.at(h.Name, unix.O_NOFOLLOW, func(file string) (err error) {
		if xattrs {
			err = setXattrs(file, h.PAXRecords)
		}
		if oddTime {
			t := unix.Timespec{Sec: h.ModTime.Unix(), Nsec: int64(h.ModTime.Nanosecond())}
			err = errors.Join(err, unix.UtimesNano(file, []unix.Timespec{t, t}))
		}
		return err
	})
}

func setXattrs(file string, records map[string]string) error {
	size, err := unix.Listxattr(file, nil)
	list := make([]byte, max(size, 0))
	if size > 0 {
		_, err = unix.Listxattr(file, list)
	}
	for name := range strings.SplitSeq(string(list), "\x00") {
		if _, listed := records[xattrRecord+name]; KeepsAttribute(name) && !listed {
			err = errors.Join(err, unix.Removexattr(file, name))
		}
	}
	if value, ok := records[xattrRecord+"security.capability"]; ok {
		err = errors.Join(err, unix.Setxattr(file, "security.capability", []byte(value), 0))
	}
	return err
}
