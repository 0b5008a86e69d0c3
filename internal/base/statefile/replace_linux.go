package statefile

import (
	"os"

	"golang.org/x/sys/unix"
)

// replaceUnwritten is a rename that starts no write to the disk.
func replaceUnwritten(draft, path string) error {
	if unix.Renameat2(unix.AT_FDCWD, draft, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) != nil { // There may be no file yet.
		return os.Rename(draft, path)
	}
	_ = os.Remove(draft) // The next save writes over it.
	return nil
}
