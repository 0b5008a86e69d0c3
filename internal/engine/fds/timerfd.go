package fds

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Timerfd is the state of a timerfd.
type Timerfd struct {
	Clock int
	// Flags are those of the last timerfd_settime.
	Flags int `cbor:",omitempty"`
	// Ticks is the number of expiries that have not been read.
	Ticks uint64 `cbor:",omitempty"`
	// Next is when it expires, on the actor's clock that rules it, or zero if it is not armed.
	Next, Interval time.Duration `cbor:",omitempty"`
}

// farthest keeps sums of times from overflowing. It is more than a century.
const farthest = 1 << 62

// now reads the actor's clock that rules t. A span of real time is not
// affected by changes of the date, so the monotonic clock rules it.
func (t *Timerfd) now(sb *sandbox.Sandbox) time.Duration {
	monotonic, boottime := sb.Clocks()
	switch {
	case t.Clock == unix.CLOCK_BOOTTIME:
		return boottime
	case t.Clock == unix.CLOCK_REALTIME && t.Flags&unix.TFD_TIMER_ABSTIME != 0:
		return time.Duration(time.Now().UnixNano())
	}
	return monotonic
}

func parseTimerfd(text string) (t *Timerfd, left time.Duration, err error) {
	info := fields{text: text}
	span := func(key string) time.Duration {
		var sec, nsec int64
		for line := range linesOf(text, key) {
			_, err := fmt.Sscanf(line, "(%d, %d)", &sec, &nsec)
			info.fail(err)
		}
		return time.Duration(min(sec, farthest/int64(time.Second)))*time.Second + time.Duration(nsec)
	}
	t = &Timerfd{
		Clock: int(info.number("clockid:", 10)), Flags: int(info.number("flags:", 8)),
		Ticks: info.number("ticks:", 10), Interval: span("it_interval:"),
	}
	left = span("it_value:")
	return t, left, info.err
}

// captureTimerfd saves the timer fd. earlier is its fdinfo from the start of the pause.
func (c *capture) captureTimerfd(fd int, earlier string) (*Timerfd, error) {
	// A periodic timer counts its expiries only when someone asks.
	if err := unix.TimerfdGettime(fd, new(unix.ItimerSpec)); err != nil {
		return nil, fmt.Errorf("timerfd_gettime: %w", err)
	}
	info, err := ownFdinfo(fd)
	if err != nil {
		return nil, err
	}
	t, left, err := parseTimerfd(info.rest)
	if err != nil {
		return nil, err
	}
	before, leftBefore, err := parseTimerfd(earlier)
	switch {
	case left > 0:
	case t.Ticks > 0 && t.Interval > 0: // it has expired since we asked
		left = t.Interval
	case leftBefore > 0 && t.Ticks == before.Ticks: // it is due, and its interrupt is late
		left = 1
	default:
		return t, err
	}
	t.Next = t.now(c.sb) + left
	return t, err
}

func (t *Timerfd) start(fd int, sb *sandbox.Sandbox) error {
	value, ticks := time.Duration(0), t.Ticks
	if t.Next != 0 {
		value = t.Next - t.now(sb)
		if t.Flags&unix.TFD_TIMER_ABSTIME != 0 {
			var ours unix.Timespec
			if err := unix.ClockGettime(int32(t.Clock), &ours); err != nil {
				return err
			}
			value += time.Duration(ours.Nano())
		} else if value <= 0 && t.Interval > 0 { // The kernel counts past periods only from a time, not from a span.
			missed := -value/t.Interval + 1
			value, ticks = value+missed*t.Interval, ticks+uint64(missed)
		}
		value = max(value, 1)
	}
	spec := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(t.Interval)), Value: unix.NsecToTimespec(int64(value))}
	if err := unix.TimerfdSettime(fd, t.Flags, &spec, nil); err != nil || ticks == 0 {
		return err
	}
	return setTicks(fd, ticks)
}
