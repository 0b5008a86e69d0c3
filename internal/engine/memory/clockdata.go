package memory

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The vDSO reads the clocks from pages of the kernel's. In a time namespace the first has the namespace's offsets, and a
// later one, of the same layout, the host's time. Each begins a table with a sequence count and a mode.

const (
	vvarName = "[vvar]"
	// clockSize is that of a clock's entry in a table: seconds and nanoseconds.
	clockSize = 16
	// A table begins at a multiple of tableAlignment, with fewer bytes than that before its first clock.
	tableAlignment = 64
	// namespaceMode is the mode of a table of offsets, whose count is always odd.
	namespaceMode = math.MaxInt32
	// noGeneration is what a stand-in has for the generation of the kernel's random numbers. A restore wipes the state of a getrandom
	// that is under way, which notices only if the generation is not zero. Where a table's count lies there, it is even and has no mode.
	noGeneration = math.MaxUint32 - 1
)

// generationPlaces are where that lies in a page: at the start of its own from Linux 6.15, and behind the clocks before.
var generationPlaces = []int{0, 640}

// ClockData is what the vDSO's data held at a cut. With it, a stand-in finishes a call that was under way as the old host would have.
type ClockData struct {
	Layout clockLayout
	// Wall and Monotonic are as the actor saw them, and the offsets those of its time namespace.
	Wall, Monotonic, MonotonicOffset, BoottimeOffset time.Duration
}

// A clockLayout has the places in a page of the first clock, and of CLOCK_MONOTONIC_RAW, which has a table of its own. They differ between kernels.
type clockLayout struct{ First, Raw int }

// NewClockData returns nil on a kernel whose layout cannot be found.
func NewClockData(wall, monotonic, monotonicOffset, boottimeOffset time.Duration) *ClockData {
	if l := hostClockLayout(); l.First != 0 {
		return &ClockData{l, wall, monotonic, monotonicOffset, boottimeOffset}
	}
	return nil
}

// hostClockLayout looks for the present time in this process's own data.
var hostClockLayout = sync.OnceValue(func() clockLayout {
	const slack = 60 // Seconds that may pass meanwhile.
	vmas, _ := readMaps("/proc/self/maps")
	i := slices.IndexFunc(vmas, func(v vma) bool { return v.Name == vvarName })
	if i < 0 {
		return clockLayout{}
	}
	data, err := copyOwnPage(vmas[i].Start)
	shows := func(at int, clock int32) bool {
		var now unix.Timespec
		return unix.ClockGettime(clock, &now) == nil && uint64(now.Sec)-binary.LittleEndian.Uint64(data[at:]) <= slack
	}
	const clocks = unix.CLOCK_TAI + 1
	for first := 8; err == nil && first+clocks*clockSize < len(data); first += 8 {
		if !shows(first, unix.CLOCK_REALTIME) || !shows(first+unix.CLOCK_REALTIME_COARSE*clockSize, unix.CLOCK_REALTIME) {
			continue
		}
		raw := first + clocks*clockSize
		for raw+clockSize < len(data) && !shows(raw, unix.CLOCK_MONOTONIC_RAW) {
			raw += 8
		}
		return clockLayout{first, raw}
	}
	return clockLayout{}
})

// copyOwnPage reads one that /proc/self/mem refuses.
func copyOwnPage(address uint64) ([]byte, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, err
	}
	data := make([]byte, page.Size)
	_, _, _ = unix.Syscall(unix.SYS_WRITE, uintptr(ends[1]), uintptr(address), page.Size) // The read fails after a failure.
	_, err := unix.Read(ends[0], data)
	return data, errors.Join(err, unix.Close(ends[0]), unix.Close(ends[1]))
}

// pages returns size bytes of data for a stand-in. The host's tables have no mode and a count that no reading has seen, so a reading
// that has yet to check its count starts again. A fine one then makes the system call, and any other gets the time of the cut.
func (d *ClockData) pages(size uint64) []byte {
	offsets, host := make([]byte, page.Size), make([]byte, page.Size)
	set := func(data []byte, at int, value time.Duration) {
		if t := unix.NsecToTimespec(int64(value)); at >= 0 && at < len(data) {
			copy(data[at:], amd64.Words(uint64(t.Sec), uint64(t.Nsec)))
		}
	}
	at := func(clock int) int { return d.Layout.First + clock*clockSize }
	copy(offsets[uint(d.Layout.First)%page.Size&^(tableAlignment-1):], amd64.Words(namespaceMode<<32|1))
	for _, place := range []int{at(unix.CLOCK_MONOTONIC), at(unix.CLOCK_MONOTONIC_COARSE), at(unix.CLOCK_MONOTONIC_RAW), d.Layout.Raw} {
		set(offsets, place, d.MonotonicOffset)
	}
	set(offsets, at(unix.CLOCK_BOOTTIME), d.BoottimeOffset)
	for _, place := range generationPlaces {
		copy(host[place:], amd64.Words(noGeneration))
	}
	set(host, at(unix.CLOCK_REALTIME), d.Wall)
	set(host, at(unix.CLOCK_REALTIME_COARSE), d.Wall)
	set(host, at(unix.CLOCK_MONOTONIC_COARSE), d.Monotonic-d.MonotonicOffset)
	return append(offsets, slices.Repeat(host, int(max(size/page.Size, 1)-1))...) // Which of those it is differs too.
}
