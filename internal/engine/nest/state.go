// Package nest saves and restores the namespaces that an actor's programs have made inside its own,
// as bubblewrap and Chromium do for their sandboxes.
//
// A [Survey] reads them from the kernel's memory during a pause, and a [Restorer] makes them again, empty.
// What is in them belongs to other packages: task has the processes, mounts the mounts, and so on.
// All user, group and process ids are those of the actor's own namespaces. See journal/nested-sandboxes.md.
package nest

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// An ID names a namespace of one cut. Zero is the actor's own, of any kind.
type ID int

// A Kind is a kind of namespace. The values are part of the stored format.
type Kind int

// The kinds.
const (
	User Kind = iota
	Pid
	Mount
	Net
	IPC
	UTS
	Cgroup
	kindCount
)

// kinds has each one's name under /proc, its flag of clone, the kernel's structure, and its member of nsproxy.
var kinds = [kindCount]struct {
	name              string
	flag              int
	structure, member string
}{
	User:   {"user", unix.CLONE_NEWUSER, "user_namespace", ""},
	Pid:    {"pid", unix.CLONE_NEWPID, "pid_namespace", "pid_ns_for_children"},
	Mount:  {"mnt", unix.CLONE_NEWNS, "mnt_namespace", "mnt_ns"},
	Net:    {"net", unix.CLONE_NEWNET, "net", "net_ns"},
	IPC:    {"ipc", unix.CLONE_NEWIPC, "ipc_namespace", "ipc_ns"},
	UTS:    {"uts", unix.CLONE_NEWUTS, "uts_namespace", "uts_ns"},
	Cgroup: {"cgroup", unix.CLONE_NEWCGROUP, "cgroup_namespace", "cgroup_ns"},
}

func (k Kind) String() string { return kinds[k].name }

// A Set is the namespaces of a process.
type Set struct {
	In [kindCount]ID
	// Children is the pid namespace that it forks into.
	Children ID `cbor:",omitempty"`
}

// State is the saved form of a [Survey].
type State struct {
	// Namespaces[i] has the ID i+1, and comes after its owner and its parent.
	Namespaces []*Namespace
	// Pids has each thread, process group and session that began in one of them.
	Pids map[pidns.ActorPID]InnerPid `cbor:",omitempty"`
	// Threads has the namespaces of each thread that has left some of its process's.
	Threads map[pidns.ActorPID]Set `cbor:",omitempty"`
}

// An InnerPid is the further ids of a task.
type InnerPid struct {
	In ID
	// IDs has one for each pid namespace from below the actor's down to In.
	IDs []int32
}

// A Namespace has those of its fields set that its kind calls for.
type Namespace struct {
	Kind Kind
	// Owner is a user namespace. That of a user namespace is its parent.
	Owner ID     `cbor:",omitempty"`
	Users *Users `cbor:",omitempty"`

	// Parent is that of a pid namespace, and LastPid is 0 if it has never had an init.
	Parent  ID  `cbor:",omitempty"`
	LastPid int `cbor:",omitempty"`
	// Ended says that its init has exited, so that it takes no more processes.
	Ended bool `cbor:",omitempty"`

	Hostname, Domain []byte `cbor:",omitempty"`
	LoopbackUp       bool   `cbor:",omitempty"`
	// Settings has those of networkSettings that have been changed.
	Settings map[string]int32 `cbor:",omitempty"`
}

// Users is what only a user namespace has.
type Users struct {
	// UID and GID are those of its maker.
	UID, GID   uint32
	UIDs, GIDs IDMap `cbor:",omitempty"`
	DenyGroups bool  `cbor:",omitempty"`
	// Limits has the settings under /proc/sys/user that have been lowered, by which bubblewrap forbids further namespaces.
	Limits map[string]uint64 `cbor:",omitempty"`
	// MayMapRoot says that its maker had CAP_SETFCAP.
	MayMapRoot bool `cbor:",omitempty"`
}

// An IDMap is empty until it has been written.
type IDMap []Extent

// An Extent says that Count ids from Inner on are the actor's from Outer on.
type Extent struct {
	_                   struct{} `cbor:",toarray"`
	Inner, Outer, Count uint32
}

// Inner returns what one of the actor's ids is under the map, if anything.
func (m IDMap) Inner(id uint32) (uint32, bool) {
	for _, e := range m {
		if id-e.Outer < e.Count {
			return id - e.Outer + e.Inner, true
		}
	}
	return 0, false
}

// Get returns a namespace other than the actor's own.
func (s *State) Get(id ID) *Namespace { return s.Namespaces[id-1] }

// Users returns those of a user namespace, which may be the actor's.
func (s *State) Users(id ID) *Users {
	if id == 0 {
		all := IDMap{{Count: ^uint32(0)}}
		return &Users{UIDs: all, GIDs: all}
	}
	return s.Get(id).Users
}

// Governs reports whether capabilities in the user namespace a count in the user namespace b.
func (s *State) Governs(a, b ID) bool {
	for b != a && b != 0 {
		b = s.Get(b).Owner
	}
	return b == a
}

// Chain returns the pid namespaces from below the actor's down to id.
func (s *State) Chain(id ID) []ID {
	if id == 0 {
		return nil
	}
	return append(s.Chain(s.Get(id).Parent), id)
}

// IDIn returns the id that a task has in a pid namespace, or 0 if it has none there.
func (s *State) IDIn(namespace ID, id pidns.ActorPID) int32 {
	if namespace == 0 {
		return int32(id)
	} else if i := slices.Index(s.Chain(s.Pids[id].In), namespace); i >= 0 {
		return s.Pids[id].IDs[i]
	}
	return 0
}

// IDFor returns what a process knows a task, group or session by, or 0 if it cannot see that. s may be nil.
func (s *State) IDFor(viewer *tracee.Process, id pidns.ActorPID) int32 {
	depth := viewer.Threads[0].Status.Depth
	if depth == 0 {
		return int32(id)
	} else if ids := s.Pids[id].IDs; depth <= len(ids) {
		return ids[depth-1]
	}
	return 0
}
