package fileref

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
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

// replaceVanished stands a removed directory in for each directory or watched file that
// only the old host had, as if an upgrade had removed it under the running actor.
func (o *Opener) replaceVanished() error {
	for i, f := range o.state.Files {
		if !f.System {
			continue
		}
		if _, err := lstat(o.sb, string(f.Path)); errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
			if f.Mount != 0 {
				o.state.Files[i] = f.vanished()
				continue
			}
			dirs := &scaffold{sb: o.sb, init: o.init}
			if err := errors.Join(o.raise(Ghost{Mode: unix.S_IFDIR | 0o755}, []int{i}, nil, dirs), dirs.dismantle()); err != nil {
				return fmt.Errorf("this host lacks %q: %w", f.Path, err)
			}
		}
	}
	return nil
}

// Gone reports whether only a stand-in is left of f, which may not take what f took.
func (f File) Gone() bool { return f.Dead || f.Path == nowhere }
