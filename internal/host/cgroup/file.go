package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/kernfile"
	"github.com/stet-run/stet/internal/base/pidns"
)

// gone reports whether err comes from a cgroup that has been removed.
func gone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODEV) }

// write avoids os.OpenFile, whose poller sets O_NONBLOCK. With that flag, newer kernels set a limit on memory without reclaiming or killing.
func write(dir, file, value string) error {
	path := filepath.Join(dir, file)
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	f := os.NewFile(uintptr(fd), path)
	_, err = f.WriteString(value)
	return errors.Join(err, f.Close())
}

// readKey reads one number from a file of "key value" lines.
func readKey(dir, file, key string) (int64, error) {
	b, err := kernfile.Read(filepath.Join(dir, file))
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(b)) {
		if value, ok := strings.CutPrefix(line, key+" "); ok {
			return strconv.ParseInt(strings.TrimSpace(value), 10, 64)
		}
	}
	return 0, fmt.Errorf("%s has no %s", file, key)
}

// readNumber reads a file of one number.
func readNumber(dir, file string) (int64, error) {
	b, err := kernfile.Read(filepath.Join(dir, file))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(b)), 10, 64)
}

func procs(dir string) ([]pidns.HostPID, error) { return readPids(dir, "cgroup.procs") }

func readPids(dir, file string) (pids []pidns.HostPID, err error) {
	b, err := kernfile.Read(filepath.Join(dir, file))
	if err != nil {
		return nil, err
	}
	for field := range strings.FieldsSeq(string(b)) {
		pid, err := pidns.Parse[pidns.HostPID](field)
		if err != nil {
			return nil, err
		}
		pids = append(pids, pid)
	}
	return pids, nil
}
