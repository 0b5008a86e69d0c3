package layer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"

	"github.com/moby/sys/user"
)

// An owner is that of what is made. Nil changes none.
type owner struct{ uid, gid int }

func (t tree) account(name string) (*user.ExecUser, error) {
	found, err := user.GetExecUserPath(name, &user.ExecUser{Home: "/"}, t.path("/etc/passwd"), t.path("/etc/group"))
	if err != nil {
		return nil, fmt.Errorf("user %q: %w", name, err)
	}
	return found, nil
}

func (t tree) findOwner(name string) (*owner, error) {
	if name == "" {
		return nil, nil
	}
	if _, err := strconv.Atoi(name); err == nil { // Docker gives a bare number the group with that number.
		name += ":" + name
	}
	found, err := t.account(name)
	if err != nil {
		return nil, err
	}
	return &owner{found.Uid, found.Gid}, nil
}

// resolve returns where a path leads that may start in an account's home.
func (t tree) resolve(name, home string) (string, error) {
	if path.IsAbs(name) || home == "" {
		return t.path(name), nil
	}
	found, err := t.account(home)
	if err != nil {
		return "", err
	}
	if name == "~" || strings.HasPrefix(name, "~/") {
		name = name[1:]
	}
	return t.path(path.Join(found.Home, name)), nil
}

// makeDirs gives the directories that it makes to an owner.
func makeDirs(dir string, to *owner) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	} else if err == nil {
		return &fs.PathError{Op: "mkdir", Path: dir, Err: syscall.ENOTDIR}
	}
	if err := makeDirs(path.Dir(dir), to); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil || to == nil {
		return err
	}
	return os.Chown(dir, to.uid, to.gid)
}

// hiddenSuffix ends the name of a directory while another stands in for it.
const hiddenSuffix = ".stet-hidden"

func hide(dir string, mode uint32, to *owner) error {
	if err := os.Rename(dir, dir+hiddenSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(makeDirs(dir, to), syscall.Chmod(dir, mode))
}

func show(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if err := os.Rename(dir+hiddenSuffix, dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
