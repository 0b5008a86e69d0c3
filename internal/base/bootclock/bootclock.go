// Package bootclock times a span that begins in one process and ends in a later one on the same machine, without its wall clock.
package bootclock

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Stamp is an instant on this machine.
type Stamp struct {
	Boot   string        `json:"boot"`
	Uptime time.Duration `json:"uptime"`
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it no stamp has an age.
	return string(id)
})

// Now returns the present.
func Now() Stamp {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts) // Every supported kernel has this clock.
	return Stamp{bootID(), time.Duration(ts.Nano())}
}

// Age returns the time that has passed at least. That is exact unless the machine has been booted since.
func (s Stamp) Age() (_ time.Duration, exact bool) {
	switch now := Now(); {
	case s.Boot == "" || now.Boot == "":
		return 0, false
	case s.Boot != now.Boot:
		return now.Uptime, false
	default:
		return max(now.Uptime-s.Uptime, 0), now.Uptime >= s.Uptime
	}
}
