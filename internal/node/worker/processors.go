package worker

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/control/placement"
)

// A processorWatch averages the share of time in which the worker's processors are not idle. That includes what its host withholds.
// Only one goroutine may take samples.
type processorWatch struct {
	// taken and all are the seconds that had been counted at the last sample.
	taken, all float64
	samples    int
	average    atomic.Uint32
}

func (p *processorWatch) load() float32 { return math.Float32frombits(p.average.Load()) }

func (p *processorWatch) saturated() bool { return p.load() > placement.Saturation }

func (p *processorWatch) sample() error {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(unix.Getpid(), &own); err != nil {
		return fmt.Errorf("list the worker's processors: %w", err)
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, err := fs.Stat()
	if err != nil {
		return err
	}
	p.add(stat.CPU, own.IsSet)
	return nil
}

// add takes the counters of all the machine's processors, of which only the worker's own count.
func (p *processorWatch) add(counters map[int64]procfs.CPUStat, own func(int) bool) {
	var taken, idle float64
	for number, c := range counters {
		if own(int(number)) {
			taken += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			idle += c.Idle + c.Iowait
		}
	}
	if all := taken + idle; p.all > 0 && all > p.all && taken >= p.taken {
		p.samples = min(p.samples+1, paceSamples)
		share := min(1, float32((taken-p.taken)/(all-p.all)))
		p.average.Store(math.Float32bits(p.load() + (share-p.load())/float32(p.samples)))
	}
	p.taken, p.all = taken, taken+idle
}
