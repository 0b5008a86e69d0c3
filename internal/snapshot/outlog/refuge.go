package outlog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/room"
)

// A log's refuge is where it lies, with its spool, while its disk is full. It is in the host's memory, and outlives the process.
// One counts only while the log's own file is outdated, and is removed before that can be so for any other copy.

// refuges has a directory for each that holds logs. Only tests change it.
var refuges = "/run/stet-logs"

func refugesOf(dir string) string {
	return filepath.Join(refuges, fmt.Sprintf("%x", sha256.Sum256([]byte(filepath.Clean(dir)))))
}

func refugeOf(path string) string {
	return filepath.Join(refugesOf(filepath.Dir(path)), filepath.Base(path))
}

// RemoveRefuges frees the memory that the logs in dir have taken for want of disk. None of them may be open.
func RemoveRefuges(dir string) error { return os.RemoveAll(refugesOf(dir)) }

func removeRefuge(path string) error {
	return errors.Join(os.RemoveAll(refugeOf(path)), os.RemoveAll(refugeOf(path)+SpoolSuffix))
}

// checkRefuges fails unless they may grow by n bytes. The host needs some of that file system itself.
func checkRefuges(n int64) error { return room.Of(refuges).CheckCache(n) }

func createRefuge(path string, size int64) (*os.File, error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(refugeOf(path)), 0o700), checkRefuges(size)); err != nil {
		return nil, err
	}
	return os.OpenFile(refugeOf(path), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}
