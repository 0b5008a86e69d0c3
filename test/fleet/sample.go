package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sampleStep = 200 * time.Millisecond

// A reading is a machine's counters at one time. All count seconds or bytes.
type reading struct {
	At time.Time
	// Its processors worked, had nothing to do, or were withheld by their host.
	Busy, Idle, Stolen float64
	// Some task waited for a processor, or for a block device.
	WaitedForProcessor, WaitedForDisk float64
	DiskBusy, Read, Written           float64
	Sent, Received                    float64
	// Programs has the processor time of each program since the last reading, by its name.
	Programs map[string]float64
}

// sample prints a reading of this machine at each step, until it is killed.
func sample(link, disk string) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	block, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	var used map[int]float64
	for range time.Tick(sampleStep) {
		r, err := read(proc, block, link, disk)
		if err != nil {
			return err
		}
		r.Programs, used = programs(proc, used)
		if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func read(proc procfs.FS, block blockdevice.FS, link, disk string) (reading, error) {
	stat, statErr := proc.Stat()
	links, linksErr := proc.NetDev()
	disks, disksErr := block.ProcDiskstats()
	processor, processorErr := proc.PSIStatsForResource("cpu")
	io, ioErr := proc.PSIStatsForResource("io")
	if err := errors.Join(statErr, linksErr, disksErr, processorErr, ioErr); err != nil {
		return reading{}, err
	}
	i := slices.IndexFunc(disks, func(d blockdevice.Diskstats) bool { return d.DeviceName == disk })
	if _, found := links[link]; i < 0 || !found {
		return reading{}, fmt.Errorf("this machine lacks the link %s or the disk %s", link, disk)
	}
	cpu := stat.CPUTotal
	return reading{
		At: time.Now(), Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Idle: cpu.Idle + cpu.Iowait, Stolen: cpu.Steal,
		WaitedForProcessor: float64(processor.Some.Total) / 1e6, WaitedForDisk: float64(io.Some.Total) / 1e6,
		DiskBusy: float64(disks[i].IOsTotalTicks) / 1e3, Read: 512 * float64(disks[i].ReadSectors), Written: 512 * float64(disks[i].WriteSectors),
		Sent: float64(links[link].TxBytes), Received: float64(links[link].RxBytes),
	}, nil
}

// programs returns each program's processor time beyond what its processes had used before, and what they have used now.
func programs(proc procfs.FS, before map[int]float64) (byName map[string]float64, now map[int]float64) {
	byName, now = map[string]float64{}, map[int]float64{}
	all, _ := proc.AllProcs() // Processes come and go.
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue
		}
		now[p.PID] = stat.CPUTime()
		if more := now[p.PID] - before[p.PID]; before != nil && more > 0 {
			name, _, _ := strings.Cut(stat.Comm, "/") // A kernel thread's number follows that.
			byName[name] += more
		}
	}
	return byName, now
}
