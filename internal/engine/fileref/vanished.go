package fileref

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// ofTheMachine reports whether path is one of the kernel's files that come and go with
// the host's devices and mounts. Each host has others, and a walk of the whole tree holds them.
func ofTheMachine(path Path) bool {
	return strings.HasPrefix(string(path), "/sys/") || strings.HasPrefix(string(path), "/proc/") && !processEntry.MatchString(string(path))
}

// vanished returns what stands in for f once it has gone. A removed directory still has
// a parent, which would lead out of a sandbox. That of a dead process has none.
func (f File) vanished() File {
	if f.Mount != 0 {
		return File{Path: "/proc/1", Dead: true}
	}
	return File{Path: nowhere, System: true}
}

// renameVanished gives each such file that this host lacks a path at which a stand-in can be made.
// Init looks for them, since /proc/sys shows the namespaces of whoever asks.
func (o *Opener) renameVanished() error {
	var s script.Script
	for i := range o.state.Files {
		switch f := &o.state.Files[i]; {
		case !ofTheMachine(f.Path):
		case f.Ghost != 0: // as the release before saved one that had gone
			f.Path = nowhere
		default:
			s.Try("look for a file", func(r inject.Result) error {
				if errors.Is(r.Err, unix.ENOENT) || errors.Is(r.Err, unix.ENOTDIR) {
					*f = f.vanished()
				}
				return nil
			}, unix.SYS_READLINK, string(f.Path), make([]byte, 1), 1)
		}
	}
	_, err := s.Run(o.init)
	return err
}

// replaceVanished stands a removed directory in for each directory or watched file that only the old host had, as if
// an upgrade had removed it under the running actor. So it does wherever this host's file cannot serve all of its uses.
func (o *Opener) replaceVanished(uses []Request) error {
	ways := map[ID][]int{}
	for _, use := range uses {
		if flags := use.Flags & (unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW); !slices.Contains(ways[use.ID], flags) {
			ways[use.ID] = append(ways[use.ID], flags)
		}
	}
	for i := range o.state.Files {
		f := &o.state.Files[i]
		if !f.System || !slices.ContainsFunc(append(ways[ID(i+1)], unix.O_PATH|unix.O_NOFOLLOW), func(flags int) bool { return o.lacks(*f, flags) }) {
			continue
		}
		// A stand-in has the old path only if nothing of this host's is in the way, which the overlay would have to copy.
		there, err := o.sb.OpenDirectly(string(f.Path), unix.O_PATH|unix.O_NOFOLLOW)
		there.Close()
		if f.Mount != 0 || !errors.Is(err, unix.ENOENT) {
			*f = f.vanished()
		}
		if f.Dead {
			continue
		}
		dirs := &scaffold{sb: o.sb, init: o.init}
		if err := errors.Join(o.raise(Ghost{Mode: unix.S_IFDIR | 0o755}, []int{i}, nil, dirs), dirs.dismantle()); err != nil {
			return fmt.Errorf("this host lacks %q: %w", f.Path, err)
		}
	}
	return nil
}

// lacks reports whether this host has nothing at f's path that can be opened with these flags.
func (o *Opener) lacks(f File, flags int) bool {
	opened, err := o.tryOpen(f, flags)
	if err != nil {
		return sandbox.Absent(err)
	}
	defer opened.Close()
	var st unix.Stat_t
	return flags&unix.O_DIRECTORY != 0 && sandbox.Absent(unix.Fstatat(int(opened.Fd()), ".", &st, 0)) // It may have to be entered.
}

// tryOpen opens f's path as its restore would. No link is followed on a mount that a program has made.
func (o *Opener) tryOpen(f File, flags int) (*os.File, error) {
	if flags&unix.O_PATH == 0 {
		flags |= unix.O_NONBLOCK // This host may have a FIFO there.
	}
	if f.Mount != 0 {
		return o.sb.OpenDirectly(string(f.Path), flags)
	}
	return o.sb.Open(string(f.Path), flags)
}

// Gone reports whether only a stand-in is left of f, which may not take what f took.
func (f File) Gone() bool { return f.Dead || f.Path == nowhere }
