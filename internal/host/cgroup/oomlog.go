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
	// placed is the pid in the last whole line that named a victim's group, until that victim's kill.
	placed string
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
			l.placed = ""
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

// take passes over a line that the kernel has split into several records, as another message may lie between its pieces. That victim is then of an unknown group.
func (l *oomLog) take(text string, news *oomNews) {
	groups, task, _ := strings.Cut(text, ",task=")
	_, killed, isKill := strings.Cut(text, ": Killed process ")
	switch at := strings.LastIndex(task, ",pid="); {
	case strings.HasPrefix(text, "oom-kill:") && at >= 0:
		l.placed, _, _ = strings.Cut(task[at+len(",pid="):], ",")
		if !strings.HasSuffix(groups, l.group) {
			return
		}
		news.victims = append(news.victims, task[:at])
		news.later++
		if !strings.Contains(groups, l.group+",task_memcg=") {
			news.foreign, news.later = true, 0
		}
	case isKill:
		pid, _, _ := strings.Cut(killed, " ")
		news.unplaced = news.unplaced || strings.HasPrefix(text, "Out of memory") && pid != l.placed
		l.placed = ""
	}
}
