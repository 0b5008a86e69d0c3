package sandbox

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/share"
)

// ShareDir is where in [Config.RunDir] the files of package share are.
const ShareDir = "machine"

// coverKernelFiles shows the actor's own boot id and limits in place of the kernel's, as far as it has files for them.
// It hides the host's block devices, and keeps the actor from changing the settings that are not saved.
func coverKernelFiles() error {
	err := cover(bootFile, "/proc/sys/kernel/random/boot_id")
	for name, path := range share.Covers {
		err = errors.Join(err, cover(ShareDir+"/"+name, path))
	}
	for _, path := range slices.Concat(share.BlankFiles, share.BlankDirs) {
		err = errors.Join(err, cover(ShareDir+"/"+share.Blank(path), path))
	}
	// No cut holds these. To set the first in a restore would destroy segments, and the second is the host's own on older kernels.
	return errors.Join(err, makeReadOnly("/proc/sys/kernel/shm_rmid_forced"), makeReadOnly("/proc/sys/kernel/pid_max"))
}

// showCgroup fills /sys/fs/cgroup. Runtimes read limits there only if the list of mounts has the kernel's file system at that place.
// The limits that they read are those of package share, since a cut raises the real ones for a moment. See journal/own-share.md.
func showCgroup(p plan) error {
	const top, shown = "/sys/fs/cgroup", ShareDir + "/" + share.CgroupDir
	if unix.Access(newRoot+"/run/stet/"+shown, unix.F_OK) != nil {
		return nil //nolint:nilerr // The sandbox has no limits to show.
	}
	if group := p.Paths; group.Memory == group.Unified {
		return errors.Join(bindReadOnly(group.Unified, top), cover(shown+"/memory.max", top+"/memory.max"), cover(shown+"/cpu.max", top+"/cpu.max"))
	}
	err := cover(shown, top)
	for _, name := range share.Controllers {
		if dir := p.LegacyDirs[name]; dir != "" {
			err = errors.Join(err, bindReadOnly(dir, top+"/"+name))
		}
	}
	return errors.Join(err, cover(shown, top)) // Some of those are the worker's, so all go out of reach.
}

func makeReadOnly(path string) error { return bindReadOnly(newRoot+path, path) }

func bindReadOnly(source, path string) error {
	const flags = unix.MS_BIND | unix.MS_REMOUNT | unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	if err := mountAt(source, newRoot+path, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	return mountAt("", newRoot+path, "", flags, "")
}

func cover(name, path string) error {
	err := mountAt(newRoot+"/run/stet/"+name, newRoot+path, "", unix.MS_BIND, "")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
