package sandbox

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// freshUptime is what a new actor's clocks read. It is not zero, so that a program
// can subtract from the present.
const freshUptime = time.Hour

// Tick is the unit of the times in /proc.
const Tick = 10 * time.Millisecond

// BootOffset returns how far the sandbox's time since the boot is ahead of the caller's. It is
// a number of ticks, so that a time in /proc can be converted exactly.
func (s *Sandbox) BootOffset() time.Duration {
	return s.state.Offsets.Boottime - s.state.OwnOffsets.Boottime
}

// Offsets returns those of the sandbox's time namespace.
func (s *Sandbox) Offsets() (monotonic, boottime time.Duration) {
	return s.state.Offsets.Monotonic, s.state.Offsets.Boottime
}

// clocks are readings or offsets of the two clocks that a time namespace shifts.
type clocks struct{ Monotonic, Boottime time.Duration }

func (c clocks) add(d clocks) clocks {
	return clocks{c.Monotonic + d.Monotonic, c.Boottime + d.Boottime}
}
func (c clocks) sub(d clocks) clocks {
	return clocks{c.Monotonic - d.Monotonic, c.Boottime - d.Boottime}
}

func readClocks() clocks {
	var mono, boot unix.Timespec
	// These clocks always exist.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &mono)
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot)
	return clocks{time.Duration(mono.Nano()), time.Duration(boot.Nano())}
}

// ownOffsets returns the offsets of the caller's time namespace.
func ownOffsets() (clocks, error) {
	b, err := os.ReadFile("/proc/self/timens_offsets")
	if err != nil {
		return clocks{}, err
	}
	var sec, nsec [2]time.Duration
	if _, err := fmt.Sscanf(string(b), "monotonic %d %d\nboottime %d %d", &sec[0], &nsec[0], &sec[1], &nsec[1]); err != nil {
		return clocks{}, fmt.Errorf("read time offsets: %w", err)
	}
	return clocks{sec[0]*time.Second + nsec[0], sec[1]*time.Second + nsec[1]}, nil
}

// unshareClocks makes a time namespace that the calling thread enters at its exec.
func unshareClocks(offsets clocks) error {
	if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return fmt.Errorf("create time namespace: %w", err)
	}
	mono, boot := unix.NsecToTimespec(int64(offsets.Monotonic)), unix.NsecToTimespec(int64(offsets.Boottime))
	text := fmt.Appendf(nil, "monotonic %d %d\nboottime %d %d\n", mono.Sec, mono.Nsec, boot.Sec, boot.Nsec)
	return os.WriteFile(fmt.Sprintf("/proc/%d/timens_offsets", unix.Gettid()), text, 0)
}
