// Package hostproc reads what the host shows of a thread, mostly under /proc, without stopping it.
// If the thread is gone, an error wraps [ErrGone].
package hostproc

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/kernfile"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

// Status is part of a thread's status file under /proc. Ids named NS are as the actor sees them.
type Status struct {
	State                        byte
	Tgid, PPid, TracerPid        pidns.HostPID
	NSTgid, NSTid, NSPgid, NSSid pidns.ActorPID
	// Depth counts the pid namespaces between the thread and the actor's.
	Depth                  int
	InnerTgid, InnerTid    Inner
	Threads                int
	Umask                  uint32
	Caught, Ignored        uint64
	Pending, SharedPending uint64
	// Blocked is the mask in force, which inside a call like ppoll is that call's.
	Blocked                                    uint64
	CapInheritable, CapPermitted, CapEffective uint64
	CapBounding, CapAmbient                    uint64
	NoNewPrivs                                 bool
	SeccompFilters, VoluntarySwitches          int
}

// ReadFile reads a file under /proc with as few system calls as it can, for use in a
// pause. If the file's thread is gone, the error wraps [obstacle.Busy].
func ReadFile(path string) ([]byte, error) {
	text, err := kernfile.Read(path)
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		failed.Err = Gone(failed.Err)
	}
	return text, err
}

// ReadStatus returns the status of the thread with the host's id tid.
func ReadStatus(tid pidns.HostPID) (s Status, err error) {
	b, err := ReadFile(Path(tid, "status"))
	if err != nil {
		return s, err
	}
	for line := range bytes.Lines(b) {
		key, values, _ := bytes.Cut(line, []byte(":"))
		last := bytes.TrimSpace(line[bytes.LastIndexByte(line, '\t')+1:])
		number := func(base int) uint64 {
			n, _ := strconv.ParseUint(string(last), base, 64) // The kernel wrote it.
			return n
		}
		switch string(key) {
		case "State":
			s.State = last[0]
		case "Umask":
			s.Umask = uint32(number(8))
		case "Tgid":
			s.Tgid = pidns.HostPID(number(10))
		case "PPid":
			s.PPid = pidns.HostPID(number(10))
		case "TracerPid":
			s.TracerPid = pidns.HostPID(number(10))
		case "NStgid":
			s.NSTgid, s.InnerTgid, _ = parseIDs(values)
		case "NSpid":
			s.NSTid, s.InnerTid, s.Depth = parseIDs(values)
		case "NSpgid":
			s.NSPgid, _, _ = parseIDs(values)
		case "NSsid":
			s.NSSid, _, _ = parseIDs(values)
		case "Threads":
			s.Threads = int(number(10))
		case "SigPnd":
			s.Pending = number(16)
		case "ShdPnd":
			s.SharedPending = number(16)
		case "SigCgt":
			s.Caught = number(16)
		case "SigIgn":
			s.Ignored = number(16)
		case "SigBlk":
			s.Blocked = number(16)
		case "CapInh":
			s.CapInheritable = number(16)
		case "CapPrm":
			s.CapPermitted = number(16)
		case "CapEff":
			s.CapEffective = number(16)
		case "CapBnd":
			s.CapBounding = number(16)
		case "CapAmb":
			s.CapAmbient = number(16)
		case "NoNewPrivs":
			s.NoNewPrivs = number(10) != 0
		case "Seccomp_filters":
			s.SeccompFilters = int(number(10))
		case "voluntary_ctxt_switches":
			s.VoluntarySwitches = int(number(10))
		}
	}
	return s, nil
}

// IDs are a thread's user or group ids, as the host sees them.
type IDs struct{ Real, Effective, Saved, Files uint32 }

// Uniform reports whether the real, effective and saved ids are the same.
func (i IDs) Uniform() bool { return i.Real == i.Effective && i.Real == i.Saved }

// ReadIDs returns those of the thread with the host's id tid.
func ReadIDs(tid pidns.HostPID) (user, group IDs, err error) {
	text, err := ReadFile(Path(tid, "status"))
	if err != nil {
		return user, group, err
	}
	for key, ids := range map[string]*IDs{"\nUid:": &user, "\nGid:": &group} {
		_, line, _ := bytes.Cut(text, []byte(key))
		if _, err := fmt.Fscan(bytes.NewReader(line), &ids.Real, &ids.Effective, &ids.Saved, &ids.Files); err != nil {
			return user, group, fmt.Errorf("parse the ids of pid %d: %w", tid, err)
		}
	}
	return user, group, nil
}

// Stat is what only a thread's stat file under /proc tells.
type Stat struct {
	Name                                          []byte
	State                                         byte
	Start, ExitSignal, Processor, ExitCode, Flags int
}

// ReadStat returns the stat of the thread with the host's id tid.
func ReadStat(tid pidns.HostPID) (Stat, error) {
	b, err := ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", tid))
	if err != nil {
		return Stat{}, err
	}
	open, end := bytes.IndexByte(b, '('), bytes.LastIndexByte(b, ')')
	fields := bytes.Fields(b[end+1:])
	field := func(number int) int { // As proc_pid_stat(5) counts.
		n, _ := strconv.Atoi(string(fields[number-3])) // The kernel wrote it.
		return n
	}
	return Stat{b[open+1 : end], fields[0][0], field(22), field(38), field(39), field(52), field(9)}, nil
}

// Children returns the host's ids of a thread's children. The list is sure to be
// whole only while none of them exits.
func Children(tid pidns.HostPID) ([]pidns.HostPID, error) {
	b, err := ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", tid))
	var pids []pidns.HostPID
	for field := range bytes.FieldsSeq(b) {
		pid, _ := pidns.Parse[pidns.HostPID](string(field)) // The kernel wrote it.
		pids = append(pids, pid)
	}
	return pids, err
}

// ListThreads returns the ids of a process's threads, or none if it is gone.
func ListThreads(pid pidns.HostPID) []pidns.HostPID {
	dir, err := os.Open(Path(pid, "task"))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0) // A short list is caught by the count of threads.
	tids := make([]pidns.HostPID, len(names))
	for i, name := range names {
		tids[i], _ = pidns.Parse[pidns.HostPID](name)
	}
	return tids
}

// A Resource is something that threads may share.
type Resource int

// The resources that [Compare] knows, by their numbers in kcmp.
const (
	AddressSpace Resource = 1
	Descriptors  Resource = 2
	Directories  Resource = 3
	Handlers     Resource = 4
)

// Compare orders two threads by their resource r, and returns 0 if they share it.
// A thread that is gone shares nothing.
func Compare(r Resource, a, b pidns.HostPID) int {
	order, _, errno := unix.RawSyscall6(unix.SYS_KCMP, uintptr(a), uintptr(b), uintptr(r), 0, 0, 0)
	switch {
	case errno == 0 && order == 0:
		return 0
	case errno == 0 && order == 1:
		return -1
	}
	return 1
}

// Monotonic reads the caller's monotonic clock.
func Monotonic() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // It cannot fail.
	return time.Duration(ts.Nano())
}

// SleepingCall returns the call that the thread sleeps in, and its first arguments.
func SleepingCall(tid pidns.HostPID) (nr uint32, arg [4]uint64, ok bool) {
	nr, all, ok := WholeSleepingCall(tid)
	return nr, [4]uint64(all[:]), ok
}

// WholeSleepingCall is [SleepingCall] with all the arguments.
func WholeSleepingCall(tid pidns.HostPID) (nr uint32, arg [6]uint64, ok bool) {
	b, _ := ReadFile(Path(tid, "syscall"))
	_, err := fmt.Sscan(string(b), &nr, &arg[0], &arg[1], &arg[2], &arg[3], &arg[4], &arg[5])
	return nr, arg, err == nil
}

// AsleepOutside reports whether the thread sleeps in a system call other than nr.
func AsleepOutside(tid pidns.HostPID, nr uint32) bool {
	call, _, ok := SleepingCall(tid)
	return ok && call != nr
}

// Path returns that of an entry in a thread's directory under /proc.
func Path(tid pidns.HostPID, name string) string {
	return "/proc/" + strconv.Itoa(int(tid)) + "/" + name
}

// Gone turns the errors that /proc and ptrace give for a dead thread into [ErrGone].
func Gone(err error) error {
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOENT) {
		return ErrGone
	}
	return err
}

// ReadMem and WriteMem use a mem file from a thread that is not the tracer, for which some kernels obey
// the protection of a page, and fail with EIO. Tests replace them to act as such a kernel.
var ReadMem, WriteMem = unix.Pread, unix.Pwrite

// ReadMemory fills b from a thread's memory, if that allows reading, and reports whether it could.
func ReadMemory(tid pidns.HostPID, b []byte, addr uint64) bool {
	n, err := unix.ProcessVMReadv(int(tid), []unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: uintptr(addr), Len: len(b)}}, 0)
	return err == nil && n == len(b)
}

// ErrGone is the error for a thread that was killed while it was held.
var ErrGone = fmt.Errorf("thread was killed: %w", obstacle.Busy)
