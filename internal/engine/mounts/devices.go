package mounts

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/host/devnum"
)

// keepsDevice reports whether it is a tmpfs of a program, which a restore gives the number that it had. See journal/device-numbers.md.
func (fs *FileSystem) keepsDevice() bool { return fs.Type == "tmpfs" && fs.Device != 0 }

// makeNumbered makes those file systems. One whose number is in use gets another that the next restore can keep.
func (r *Restorer) makeNumbered() error {
	wanted := make([]uint64, len(r.FileSystems))
	for i, fs := range r.FileSystems {
		if fs.keepsDevice() && devnum.Drawn(fs.Device) {
			wanted[i] = fs.Device
		}
	}
	if err := devnum.Hold(); err != nil {
		return err
	}
	numbers, free, err := devnum.Take(wanted)
	if err != nil {
		return err
	}
	defer numbers.Close()
	for i, fs := range r.FileSystems {
		var st unix.Stat_t
		mount := func() (uint64, error) {
			var s script.Script
			fs.mount(&s, rootOf(i))
			if _, err := s.Run(r.init); err != nil {
				return 0, err
			}
			err := r.withSource(rootOf(i), func(fd int) error { return unix.Fstat(fd, &st) })
			return st.Dev, err
		}
		unmount := func() error {
			_, err := r.init.Call(unix.SYS_UMOUNT2, rootOf(i), unix.MNT_DETACH)
			return err
		}
		switch {
		case !fs.keepsDevice():
			continue
		case free[i] == 0:
			err = devnum.Draw(mount, unmount)
		default:
			err = numbers.Use(func() error {
				return numbers.Make(fs.Device, func(release func()) (uint64, error) { release(); return mount() }, unmount)
			})
		}
		if err != nil {
			return err
		}
		r.Renumbered = r.Renumbered || st.Dev != fs.Device && len(fs.Nodes) > 1
	}
	return nil
}
