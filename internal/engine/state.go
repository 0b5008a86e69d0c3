package engine

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// state is everything in a cut but its pages.
type state struct {
	Version             int
	Monotonic, Boottime time.Duration
	Wall                time.Duration `cbor:",omitempty"` // Since 1970, by most of the cluster's clocks.
	CPU                 Features
	Numbers             sandbox.Devices
	BootID              string `cbor:",omitempty"` // A sandbox with another is a fork's.
	Sessions            []slot
	ClockData           *memory.ClockData `cbor:",omitempty"`
	// Histories and Limited are as the last restore left them. Tasks has the processor time since.
	Histories []procstat.History `cbor:",omitempty"`
	Limited   []processorLimit   `cbor:",omitempty"`
	// FlagPointers saves a restore the search of some files.
	FlagPointers flagPointers `cbor:",omitempty"`

	Tasks       *task.State
	Memory      *memory.State
	Shared      *shmem.State
	Files       *fileref.State
	Descriptors *fds.State
	IPC         *sysv.State
	Mounts      *mounts.State           `cbor:",omitempty"`
	NestedIPC   map[nest.ID]*sysv.State `cbor:",omitempty"`
}

// An actor's names may hold any bytes, and its lists may be long.
var decoder, _ = cbor.DecOptions{
	UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
}.DecMode()

func decodeState(data []byte) (*state, error) {
	var header struct{ Version int }
	if err := decoder.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("decode the saved state: %w", err)
	}
	if err := version.State.Check(header.Version); err != nil {
		return nil, fmt.Errorf("decode the saved state: %w", err)
	}
	s := &state{Tasks: &task.State{}, Memory: &memory.State{}, Shared: &shmem.State{}, Files: &fileref.State{}, Descriptors: &fds.State{}}
	if err := decoder.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("decode the saved state: %w", err)
	}
	return s, nil
}

// Features describes a processor's instruction sets and register layout, and a kernel's vDSO. It encodes as JSON.
type Features = task.Features

// LocalCPU returns this machine's features. The caller must not change them.
func LocalCPU() Features { return localFeatures() }

var localFeatures = sync.OnceValue(func() Features {
	f := task.LocalCPU()
	f.VDSO, f.Build = memory.DescribeVDSO()
	if memory.HasGuards() {
		f.VDSO = append(f.VDSO, guardRegions)
	}
	// Generations of formats 3 and 4 list these among their needs, so every host must have them.
	f.Flags, f.VDSO = append(slices.Clip(f.Flags), "stet_format_3"), append(f.VDSO, "stet_format_4")
	if CanNest() == nil {
		f.VDSO = append(f.VDSO, nesting)
	}
	slices.Sort(f.Flags)
	return f
})

// guardRegions is listed with the vDSO's functions, as one more thing that only some kernels have.
const guardRegions = "MADV_GUARD_INSTALL"

// neededFeatures returns s.CPU with only those of the rarer features that the rest of s needs.
func (s *state) neededFeatures() Features {
	f := s.CPU
	if !s.nests() {
		f = WithoutNesting(f)
	}
	f.VDSO = slices.DeleteFunc(slices.Clone(f.VDSO), func(name string) bool {
		return name == guardRegions && !s.Memory.NeedsGuards()
	})
	f.Faults, f.SignalStack = s.Tasks.FaultsCPUID(), s.Tasks.LeastSignalStack(f)
	return f
}

// insideVDSO returns a thread that was stopped inside the vDSO, or nil.
func insideVDSO(procs []*tracee.Process) *tracee.Thread {
	for _, p := range procs {
		if i := slices.IndexFunc(p.Threads, func(t *tracee.Thread) bool { return t.InVDSO }); i >= 0 {
			return p.Threads[i]
		}
	}
	return nil
}

// Needs is what a restore requires of its host, sandbox and volume.
type Needs struct {
	// Monotonic and Boottime are what the sandbox's clocks must start from. As on a machine
	// that was suspended, only the second includes Away, so the time of the boot stays.
	Monotonic, Boottime time.Duration
	// Away is how long ago the cut was.
	Away time.Duration
	// Revive lists the deleted inodes that the volume must link back in.
	Revive    []uint64
	HostFiles []fileref.HostFile
	CPU       Features
	// Devices and HostInodes are for the volume and the sandbox.
	Devices    sandbox.Devices
	HostInodes map[string]uint32
	// Held lists the files that are open, for [Needs.CheckDevices].
	Held []fds.Held
	// LockedTmpfs has the device of each sandbox's tmpfs in which a file has a POSIX lock.
	LockedTmpfs []uint64
	// Leased says that a file has a lease, so nothing else may open the volume's files until the restore has ended.
	Leased bool
}

// Later returns the needs of an actor that ran on after its cut, and was lost. Its clocks and
// timers keep the time that has passed, however long ago the cut was.
func (n Needs) Later() Needs {
	n.Monotonic += n.Away
	return n
}

// Describe returns what it takes to restore the state of a cut.
func Describe(state []byte) (Needs, error) {
	s, err := decodeState(state)
	if err != nil {
		return Needs{}, err
	}
	var away time.Duration
	if s.Wall != 0 {
		away = max(wallclock.Now().Sub(time.Unix(0, int64(s.Wall))), 0)
	}
	s.Numbers.Copies, s.Numbers.Listings = s.Descriptors.Copies(s.Files), s.Descriptors.Listings(s.Files)
	return Needs{
		Monotonic: s.Monotonic, Boottime: s.Boottime + away, Away: away, Revive: s.Files.Revive(), HostFiles: s.Files.HostFiles(), CPU: s.CPU,
		Devices: s.Numbers, HostInodes: s.Files.HostInodes(), Held: s.Descriptors.Held(s.Files), LockedTmpfs: s.lockedTmpfs(),
		Leased: s.Descriptors.HasLease(),
	}, nil
}
