package sandbox

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/share"
)

// ShareDir is where in [Config.RunDir] the files of package share are.
const ShareDir = "machine"

// coverKernelFiles shows the actor's own boot id and limits in place of the kernel's, as far as it has files for them.
func coverKernelFiles() error {
	err := cover(bootFile, "/proc/sys/kernel/random/boot_id")
	for name, path := range share.Covers {
		err = errors.Join(err, cover(ShareDir+"/"+name, path))
	}
	return err
}

func cover(name, path string) error {
	err := mountAt(newRoot+"/run/stet/"+name, newRoot+path, "", unix.MS_BIND, "")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
