package cgroup

import (
	"errors"
	"io"
	"strings"

	"golang.org/x/sys/unix"
)

// kernelLog is a variable for the tests, which cannot have the machine run out of memory.
var kernelLog = "/dev/kmsg"

// An oomLog reads what the kernel logs of its kills. Each kill has a line. Ten in 5 s at most
// have another before it, with the victim's group and the one that ran out.
type oomLog struct {
	// fd is -1 if the log cannot be read.
	fd int
	// group is the last part of the watched group's path, with its slash.
	group string
	// placed says that the next kill has had the line with its group.
	placed bool
}

// oomNews is a part of that log.
type oomNews struct {
	// victims are the names of the group's, and foreign says that one died for a shortage elsewhere.
	victims []string
	foreign bool
	// later counts the victims since the last such one.
	later int
	// unplaced says that the machine's shortage has cost a process of an unknown group.
	unplaced bool
}

func openOOMLog(group string) oomLog {
	fd, err := unix.Open(kernelLog, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil { // The counts must do.
		fd = -1
	}
	return oomLog{fd: fd, group: "/" + group}
}

func (l *oomLog) skip() { _, _ = unix.Seek(l.fd, 0, io.SeekEnd) }

// read returns what has been logged since the last call.
func (l *oomLog) read() (news oomNews) {
	var records [8192]byte
	for {
		n, err := unix.Read(l.fd, records[:])
		if errors.Is(err, unix.EPIPE) { // Some records have been overwritten.
			l.placed = false
			continue
		} else if err != nil || n == 0 {
			return news
		}
		for record := range strings.Lines(string(records[:n])) {
			_, text, _ := strings.Cut(record, ";")
			l.take(text, &news)
		}
	}
}

func (l *oomLog) take(text string, news *oomNews) {
	switch {
	case strings.HasPrefix(text, "oom-kill:"):
		l.placed = true
		if groups, task, _ := strings.Cut(text, ",task="); strings.HasSuffix(groups, l.group) {
			name, _, _ := strings.Cut(task, ",pid=")
			news.victims = append(news.victims, name)
			if news.later++; !strings.Contains(groups, l.group+",task_memcg=") {
				news.foreign, news.later = true, 0
			}
		}
	case strings.HasPrefix(text, "Out of memory") && strings.Contains(text, ": Killed process "):
		news.unplaced, l.placed = news.unplaced || !l.placed, false
	case strings.HasPrefix(text, "Memory cgroup out of memory"):
		l.placed = false
	}
}
