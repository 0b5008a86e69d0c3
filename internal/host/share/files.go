// Package share shows an actor its own limits where programs look for the size of their machine:
// in /proc/meminfo, in the lists of processors, and in the processors that it may run on.
// See journal/own-share.md.
package share

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Limits are an actor's. Zero is no limit, and leaves what the host shows.
type Limits struct {
	Memory int64
	CPUs   float64
}

// processors returns how many an actor sees on a host that has so many.
func (l Limits) processors(host int) int {
	if l.CPUs == 0 {
		return host
	}
	return min(int(math.Ceil(l.CPUs)), host)
}

// Covers has the kernel's file for each that [Table.Write] may make.
var Covers = map[string]string{"meminfo": "/proc/meminfo", "cpuinfo": "/proc/cpuinfo", "online": "/sys/devices/system/cpu/online"}

// Write makes dir hold the files of an actor that is about to start.
func (t *Table) Write(dir string, l Limits) error {
	files := map[string][]byte{}
	if l.Memory > 0 {
		files["meminfo"] = meminfo(l.Memory, usage{})
	}
	if n := l.processors(len(t.cpus)); n < len(t.cpus) {
		all, err := t.cpuinfo()
		if err != nil {
			return err
		}
		files["cpuinfo"] = bytes.Join(bytes.SplitAfter(all, []byte("\n\n"))[:n], nil)
		if files["online"] = []byte("0\n"); n > 1 {
			files["online"] = fmt.Appendf(nil, "0-%d\n", n-1)
		}
	}
	errs := []error{os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.Chmod(dir, 0o755)}
	for name, content := range files {
		path := filepath.Join(dir, name)
		errs = append(errs, os.WriteFile(path, content, 0o600), os.Chmod(path, 0o444))
	}
	return errors.Join(errs...)
}

// usage is the bytes that are charged to an actor in all, and those of them that are its private and shared memory.
type usage struct{ all, private, shared int64 }

// meminfo always has one length for a limit, so that a newer one can be written over it.
func meminfo(limit int64, u usage) (text []byte) {
	// A checkpoint lends an actor more than its limit.
	private := min(u.private, limit)
	shared := min(u.shared, limit-private)
	all := min(max(u.all, private+shared), limit)
	width := max(8, len(fmt.Sprint(limit>>10)))
	for _, line := range []struct {
		name  string
		bytes int64
	}{
		{"MemTotal", limit}, {"MemFree", limit - all}, {"MemAvailable", limit - private - shared},
		{"Buffers", 0}, {"Cached", all - private}, {"SwapCached", 0}, {"Active", private + shared}, {"Inactive", all - private - shared},
		{"SwapTotal", 0}, {"SwapFree", 0}, {"AnonPages", private}, {"Shmem", shared}, {"Slab", 0}, {"SReclaimable", 0},
		{"CommitLimit", limit}, {"Committed_AS", private + shared},
	} {
		text = fmt.Appendf(text, "%-16s%*d kB\n", line.name+":", width, line.bytes>>10)
	}
	return text
}

// A liveFile is one that the actor has mounted, and that is written over while it runs.
type liveFile struct {
	path string
	file *os.File
}

// overwrite leaves the file in place, and never short. It fails while the actor has a lease on it,
// and keeps it open for writing, so that the actor can take no other.
func (f *liveFile) overwrite(content []byte) (err error) {
	if f.file == nil {
		if f.file, err = os.OpenFile(f.path, os.O_WRONLY|unix.O_NONBLOCK, 0); err != nil {
			return err
		}
	}
	_, err = f.file.WriteAt(content, 0)
	return err
}
