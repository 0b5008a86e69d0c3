package share

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// MaxTerminals is the most that an actor can open, and what its restore may.
const MaxTerminals = 1024

// TerminalOptions returns those of a devpts mount for so many terminals. The kernel takes a group's number
// as the caller's, so rootID is what the actor's group 0 is to the caller.
func TerminalOptions(most, rootID int) string {
	const tty = 5
	return fmt.Sprintf("ptmxmode=0666,mode=0620,gid=%d,max=%d", rootID+tty, most)
}

// terminalLimit returns how many terminals one of so many actors may have, when the host has free ones for them all.
// It leaves twice as many as it has. The last ones are kept for actors that have few. Of the
// others, any 24 actors can take half until the next look, and all together no more than there are.
func terminalLimit(has, free, actors int) int {
	const few, kept = 8, 256
	step := max(free-kept, 0) / max(2*min(actors, 24), actors)
	return max(min(MaxTerminals, (has+free)/3, max(has+step, few)), 1)
}

// freeTerminals returns how many more the kernel gives to mounts other than the host's own.
func freeTerminals() int {
	free := 0
	for name, sign := range map[string]int{"max": 1, "reserve": -1, "nr": -1} {
		text, _ := os.ReadFile("/proc/sys/kernel/pty/" + name)
		n, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			return 1 << 20 // It is not known, so nobody is held back.
		}
		free += sign * n
	}
	return max(free, 0)
}

// limitTerminals holds the actor to its share. It keeps those that it has.
func (m *Member) limitTerminals(free, actors int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.gone || m.Terminals == nil {
		return nil
	}
	dir, err := m.Terminals()
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	limit := terminalLimit(len(names)-1, free, actors) // One is ptmx.
	if err != nil || limit == m.terminals {
		return err
	}
	if err = reconfigure(dir, TerminalOptions(limit, m.HostID)); err == nil {
		m.terminals = limit
	}
	return err
}

// reconfigure replaces the options of the file system whose root is dir, in any mount namespace.
func reconfigure(dir *os.File, options string) error {
	fs, err := unix.Fspick(int(dir.Fd()), "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer unix.Close(fs)
	for option := range strings.SplitSeq(options, ",") {
		key, value, _ := strings.Cut(option, "=")
		err = errors.Join(err, unix.FsconfigSetString(fs, key, value))
	}
	if err == nil {
		err = unix.FsconfigReconfigure(fs)
	}
	return os.NewSyscallError("fsconfig", err)
}
