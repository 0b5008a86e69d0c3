// Package share shows an actor its own limits where programs look for the size of their machine:
// in /proc/meminfo, in /sys/fs/cgroup, in the lists of processors, and in the processors that it may run on.
// See journal/own-share.md.
package share

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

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

// Covers has the kernel's file for each that [Table.Write] may make outside [CgroupDir].
var Covers = map[string]string{"meminfo": "/proc/meminfo", "cpuinfo": "/proc/cpuinfo", "stat": "/proc/stat", "online": "/sys/devices/system/cpu/online"}

// BlankFiles and BlankDirs are where the kernel tells of the host's block devices, and so of every actor's id, disk and writes.
// An actor sees them empty, but for [idleDisk]. Each has a stand-in of its own, by which a cut tells the mounts apart.
var (
	BlankFiles = []string{"/proc/diskstats", "/proc/partitions"}
	BlankDirs  = []string{
		"/proc/fs/ext4", "/proc/fs/jbd2", "/sys/fs/ext4", "/sys/block", "/sys/dev/block",
		"/sys/class/block", "/sys/class/bdi", "/sys/devices/virtual/block", "/sys/devices/virtual/bdi",
	}
)

const blanks = "blank"

// Blank returns the name of the stand-in that [Table.Write] makes for one of those.
func Blank(path string) string { return blanks + "/" + strings.ReplaceAll(path[1:], "/", "-") }

// idleDisk is a RAM disk without a size, which tools pass over. Without any disk, psutil gives None in place of its totals.
const idleDisk = "ram0"

func idleDiskFiles() files {
	dir, counts := Blank("/sys/block")+"/"+idleDisk, strings.TrimSpace(strings.Repeat("0 ", 17))
	return files{
		Blank("/proc/diskstats"): line(1, 0, idleDisk, counts),
		dir + "/stat":            line(counts), dir + "/dev": line("1:0"),
		dir + "/size": line(0), dir + "/removable": line(0), dir + "/ro": line(0),
	}
}

// CgroupDir stands for /sys/fs/cgroup. It has the files of both versions, since an actor moves between hosts of either.
const CgroupDir = "cgroup"

// Controllers are the directories in CgroupDir. Java takes no limit from version 1 unless it finds a mount for each.
var Controllers = []string{"memory", "cpu", "cpuacct", "cpuset"}

// files has contents by name.
type files map[string][]byte

func line(words ...any) []byte { return fmt.Appendln(nil, words...) }

// Write makes dir hold the files of an actor that is about to start.
func (t *Table) Write(dir string, l Limits) error {
	all := t.limitFiles(l)
	maps.Copy(all, usageFiles(l, usage{}))
	if n := l.processors(len(t.cpus)); n < len(t.cpus) { // Others keep the kernel's, which counts without steps.
		all["stat"] = stat(n, 0, time.Now())
	}
	errs := []error{os.RemoveAll(dir)}
	dirs := []string{dir, filepath.Join(dir, CgroupDir), filepath.Join(dir, blanks)}
	for _, path := range BlankDirs {
		dirs = append(dirs, filepath.Join(dir, Blank(path)))
	}
	for _, path := range BlankFiles {
		all[Blank(path)] = nil
	}
	maps.Copy(all, idleDiskFiles())
	dirs = append(dirs, filepath.Join(dir, Blank("/sys/block"), idleDisk))
	for _, name := range Controllers {
		dirs = append(dirs, filepath.Join(dir, CgroupDir, name))
	}
	for _, dir := range dirs {
		errs = append(errs, os.Mkdir(dir, 0o700), os.Chmod(dir, 0o755))
	}
	for name, content := range all {
		path := filepath.Join(dir, name)
		errs = append(errs, os.WriteFile(path, content, 0o600), os.Chmod(path, 0o444))
	}
	return errors.Join(errs...)
}

// limitFiles are those that change only with the limits.
func (t *Table) limitFiles(l Limits) files {
	const period, noLimit = 100_000, math.MaxInt64 &^ 4095
	f := files{
		"cpuinfo": t.cpuinfo, "online": t.online,
		"cgroup/cpu.max": line("max", period), "cgroup/cpu/cpu.cfs_quota_us": line(-1),
		"cgroup/cpu/cpu.cfs_period_us": line(period), "cgroup/cpu/cpu.shares": line(1024),
	}
	if quota := int(math.Round(l.CPUs * period)); quota > 0 {
		f["cgroup/cpu.max"], f["cgroup/cpu/cpu.cfs_quota_us"] = line(quota, period), line(quota)
	}
	if n := l.processors(len(t.cpus)); n < len(t.cpus) {
		f["cpuinfo"] = bytes.Join(bytes.SplitAfter(t.cpuinfo, []byte("\n\n"))[:n], nil)
		if f["online"] = line(0); n > 1 {
			f["online"] = fmt.Appendf(nil, "0-%d\n", n-1)
		}
	}
	if l.Memory > 0 {
		f["cgroup/memory.max"], f["cgroup/memory/memory.limit_in_bytes"] = line(l.Memory), line(l.Memory)
		// Node takes no limit without these.
		f["cgroup/memory.high"], f["cgroup/memory/memory.soft_limit_in_bytes"] = line("max"), line(noLimit)
	}
	return f
}

// usageFiles are those that change as the actor runs.
func usageFiles(l Limits, u usage) files {
	if l.Memory == 0 {
		return nil
	}
	used := line(min(u.all, l.Memory))
	return files{"meminfo": meminfo(l.Memory, u), "cgroup/memory.current": used, "cgroup/memory/memory.usage_in_bytes": used}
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
	for _, entry := range []struct {
		name  string
		bytes int64
	}{
		{"MemTotal", limit}, {"MemFree", limit - all}, {"MemAvailable", limit - private - shared},
		{"Buffers", 0}, {"Cached", all - private}, {"SwapCached", 0}, {"Active", private + shared}, {"Inactive", all - private - shared},
		{"SwapTotal", 0}, {"SwapFree", 0}, {"AnonPages", private}, {"Shmem", shared}, {"Slab", 0}, {"SReclaimable", 0},
		{"CommitLimit", limit}, {"Committed_AS", private + shared},
	} {
		text = fmt.Appendf(text, "%-16s%*d kB\n", entry.name+":", width, entry.bytes>>10)
	}
	return text
}

// stat is /proc/stat for so many processors, by whose lines Node counts them. They share the time used evenly.
func stat(processors int, used time.Duration, boot time.Time) []byte {
	const tick = 10 * time.Millisecond
	n := int64(processors)
	busy := int64(used/tick) / n
	idle := max(0, int64(time.Since(boot)/tick)-busy)
	text := fmt.Appendf(nil, "cpu  %d 0 0 %d 0 0 0 0 0 0\n", n*busy, n*idle)
	for cpu := range processors {
		text = fmt.Appendf(text, "cpu%d %d 0 0 %d 0 0 0 0 0 0\n", cpu, busy, idle)
	}
	return fmt.Appendf(text, "intr 0\nctxt 0\nbtime %d\nprocesses 0\nprocs_running 1\nprocs_blocked 0\nsoftirq 0 0 0 0 0 0 0 0 0 0 0\n", boot.Unix())
}

// A liveFile is one that the actor has mounted, and that is written over while it runs.
type liveFile struct {
	path string
	file *os.File
	size int // of what was last written
}

// overwrite leaves the file in place, and never short. It fails while the actor has a lease on it,
// and keeps it open for writing, so that the actor can take no other.
func (f *liveFile) overwrite(content []byte) (err error) {
	if f.file == nil {
		if f.file, err = os.OpenFile(f.path, os.O_WRONLY|unix.O_NONBLOCK, 0); err != nil {
			return err
		}
	}
	if f.size == 0 {
		info, err := f.file.Stat()
		if err != nil {
			return err
		}
		f.size = int(info.Size())
	}
	// Until the file is cut to its length, a reader finds empty lines behind the content.
	excess := max(0, f.size-len(content))
	f.size = 0
	if _, err = f.file.WriteAt(slices.Concat(content, bytes.Repeat(line(), excess)), 0); err == nil && excess > 0 {
		err = f.file.Truncate(int64(len(content)))
	}
	if err == nil {
		f.size = len(content)
	}
	return err
}
