// Package task saves and restores what the kernel keeps for processes and threads,
// apart from their memory and descriptors: ids and family, registers, signals, timers,
// credentials, limits and directories.
package task

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

var le = binary.LittleEndian

// initPid is the pid of the actor's init, which is never saved.
const initPid = 1

// State is the saved form of a process tree. All ids are as the actor sees them.
type State struct {
	// Processes has each parent before its children.
	Processes []*Process
	// LastPid is the last id that the namespace handed out.
	LastPid pidns.ActorPID
	// InitLimits has, by resource, the limits of init that are not its host's. New commands inherit them.
	InitLimits map[int]unix.Rlimit `cbor:",omitempty"`
	// Nested is set if the actor has made namespaces.
	Nested *nest.State `cbor:",omitempty"`
	// Landlock is set if it has a domain or a ruleset.
	Landlock *landlock.State `cbor:",omitempty"`

	order Order // As given to Arrange.
	// These are as given to Within.
	sb         *sandbox.Sandbox
	namespaces *nest.Restorer
	founded    func(nest.ID, *tracee.Process) error
}

// A Process is a live process, or a zombie if it has no threads.
type Process struct {
	Pid, Session, Group pidns.ActorPID
	// Parent is the parent process, and ParentThread its thread that has the child.
	Parent, ParentThread pidns.ActorPID
	ExitSignal           int
	// Shares holds clone's flags for what it shares with its parent.
	Shares uint64 `cbor:",omitempty"`
	// Namespaces is nil if they are all the actor's own. A zombie has only that of its pid.
	Namespaces *nest.Set `cbor:",omitempty"`
	// Executed says that it has executed a program since its fork.
	Executed bool `cbor:",omitempty"`
	// Start is the time of its start, in ticks since the boot.
	Start uint64 `cbor:",omitempty"`
	// Past is the processor time that it has used.
	Past *cputime.Past `cbor:",omitempty"`
	// Exited is set if the first thread has exited.
	Exited *Exited `cbor:",omitempty"`
	// Threads are the live threads, the first one first.
	Threads []*Thread `cbor:",omitempty"`
	// Scratch is an address at which the tracer's scratch memory fits among the mappings.
	Scratch uint64 `cbor:",omitempty"`

	// Actions holds the kernel's sigaction for each signal that has any field set.
	Actions map[int][]byte `cbor:",omitempty"`
	// Pending holds the siginfo of each signal that waits for any thread, in order.
	Pending [][]byte `cbor:",omitempty"`
	// Stopped is the signal that has stopped the process, or 0.
	Stopped int `cbor:",omitempty"`
	// Unreported says that the parent can still wait for the last stop or continuation.
	Unreported bool `cbor:",omitempty"`

	// Intervals holds the itimerval of each running interval timer.
	Intervals map[int][]byte `cbor:",omitempty"`
	Timers    []Timer        `cbor:",omitempty"`
	// NextTimerID is where the search for a new timer's id begins.
	NextTimerID int32 `cbor:",omitempty"`

	Limits    []unix.Rlimit `cbor:",omitempty"`
	Subreaper bool          `cbor:",omitempty"`
	Dumpable  bool          `cbor:",omitempty"`
	// OpenToItsRoot says that it is undumpable, and has executed a program in the sandbox's user namespace that it is in.
	// Whoever has CAP_SYS_PTRACE there may then inspect it.
	OpenToItsRoot bool `cbor:",omitempty"`
	// Merges says that it has asked for all its memory to be merged with equal pages.
	Merges bool `cbor:",omitempty"`
	// Membarrier holds the commands by which the process has registered, as bits.
	Membarrier uint64 `cbor:",omitempty"`
	// Tiles says that the process has been allowed to use the AMX registers, under an earlier release.
	Tiles bool `cbor:",omitempty"`
	// LoginUID is set if it differs from init's.
	LoginUID *int `cbor:",omitempty"`
	// OOMScoreAdjust is set if it differs from init's.
	OOMScoreAdjust *int `cbor:",omitempty"`
}

// Exited is what remains of a thread that has exited.
type Exited struct {
	Status unix.WaitStatus
	Name   []byte
	// Credentials decide who may signal it. They have only ids.
	Credentials *Credentials `cbor:",omitempty"`
	// Debugger, if not 0, is the thread that was tracing it when it was killed, and has yet to hear of that.
	Debugger pidns.ActorPID `cbor:",omitempty"`
}

// A Thread is a live thread.
type Thread struct {
	Tid  pidns.ActorPID
	Name []byte
	Regs unix.PtraceRegs
	// Extended holds the other registers, whatever this processor's layout.
	Extended Extended
	// Vforked is the child for whose exec or exit it waits before it goes on with Regs, or 0.
	Vforked pidns.ActorPID `cbor:",omitempty"`
	// Debug is set if a program traces it.
	Debug *tracee.Debugging `cbor:",omitempty"`

	Mask    uint64
	Pending [][]byte `cbor:",omitempty"`
	// AltStack is the kernel's stack_t, if the thread has one.
	AltStack    []byte `cbor:",omitempty"`
	ParentDeath int    `cbor:",omitempty"`

	ClearTid      uint64 `cbor:",omitempty"`
	RobustList    uint64 `cbor:",omitempty"`
	Rseq          uint64 `cbor:",omitempty"`
	RseqSize      uint32 `cbor:",omitempty"`
	RseqSignature uint32 `cbor:",omitempty"`

	Credentials Credentials
	NoNewPrivs  bool `cbor:",omitempty"`
	// Filters are the seccomp filters that the actor has added, the oldest first.
	Filters []Filter `cbor:",omitempty"`

	Scheduling  Scheduling
	Personality uint64 `cbor:",omitempty"`
	// TSC and MachineCheck are the modes that prctl has set.
	TSC, MachineCheck uint64
	// FaultsCPUID says that it has asked for SIGSEGV at each CPUID instruction.
	FaultsCPUID bool `cbor:",omitempty"`

	// Directories is nil if the thread shares them: with the earlier thread
	// DirectoriesOf if that is set, or else with its parent.
	Directories   *Directories   `cbor:",omitempty"`
	DirectoriesOf pidns.ActorPID `cbor:",omitempty"`
}

// Directories are a thread's place in the file system.
type Directories struct {
	Work fileref.ID
	// Root is zero unless the thread has changed it.
	Root  fileref.ID `cbor:",omitempty"`
	Umask uint32
}

// Uses returns how a restore opens each working directory and root.
func (s *State) Uses() (uses []fileref.Request) {
	for _, p := range s.Processes {
		for _, t := range p.Threads {
			if d := t.Directories; d != nil {
				uses = append(uses, fileref.Request{ID: d.Work, Flags: unix.O_PATH | unix.O_DIRECTORY}, fileref.Request{ID: d.Root, Flags: unix.O_PATH | unix.O_DIRECTORY})
			}
		}
	}
	return uses
}

// A Filter is a seccomp program and the flags that it was added with.
type Filter struct {
	Program []byte
	Flags   uint64 `cbor:",omitempty"`
}

// Debugged reports whether a program traces any thread.
func (s *State) Debugged() bool { return s.anyThread(func(t *Thread) bool { return t.Debug != nil }) }

func (s *State) anyThread(is func(*Thread) bool) bool {
	return slices.ContainsFunc(s.Processes, func(p *Process) bool { return slices.ContainsFunc(p.Threads, is) })
}
