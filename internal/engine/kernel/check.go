package kernel

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"
)

// Check returns why this host cannot be read in full, if so. Some state is then saved wrongly, since nothing else shows it.
func Check() error {
	if err := cmp.Or(Load(), LoadPages()); err != nil {
		return err
	}
	if fs, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC); err == nil { // It loads the module.
		unix.Close(fs)
	}
	if !Has("ovl_dir_file", "cache") {
		return errors.New("the overlay module does not describe its types")
	}
	return nil
}
