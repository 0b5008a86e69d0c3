package nest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Survey collects the namespaces of one cut. Goroutines may share it.
type Survey struct {
	// These are fixed once it has been made.
	users   sandbox.IDMap
	own     [kindCount]uint64 // The kernel's addresses of the actor's namespaces.
	sets    map[pidns.ActorPID]Set
	members map[ID]Members

	mu    sync.Mutex
	r     kernel.Reader
	ids   map[uint64]ID // By the kernel's address.
	state State
}

// NewSurvey finds the namespaces of a stopped tree.
// It reads next to nothing of a tree that has made none.
func NewSurvey(g *tracee.Group, users sandbox.IDMap) (*Survey, error) {
	s := &Survey{users: users, sets: map[pidns.ActorPID]Set{}, members: map[ID]Members{}, ids: map[uint64]ID{}}
	s.state.Pids, s.state.Threads = map[pidns.ActorPID]InnerPid{}, map[pidns.ActorPID]Set{}
	proxy, user := g.Procs[0].Threads[0].Namespaces(&s.r)
	s.own = s.addresses(proxy, user)
	known := map[[2]uint64]Set{{proxy, user}: {}}
	var sets []Set
	for _, p := range g.Procs[1:] {
		sets = sets[:0]
		for _, t := range p.Threads {
			proxy, user := t.Namespaces(&s.r)
			its, ok := known[[2]uint64{proxy, user}]
			if !ok {
				for kind, address := range s.addresses(proxy, user) {
					its.In[kind] = s.addLocked(Kind(kind), address)
				}
				its.Children, its.In[Pid] = its.In[Pid], 0
				known[[2]uint64{proxy, user}] = its
			}
			sets = append(sets, its)
		}
		if err := s.addProcess(p, sets); err != nil {
			return nil, err
		}
	}
	for _, z := range g.Zombies {
		if z.Depth > 0 {
			in := s.addPids(z.Tgid)
			s.sets[z.NSTgid] = Set{In: [kindCount]ID{Pid: in}, Children: in}
		}
	}
	return s, s.errLocked()
}

func (s *Survey) addresses(proxy, user uint64) (all [kindCount]uint64) {
	members := s.r.Struct("nsproxy", proxy)
	for kind := Pid; kind < kindCount; kind++ {
		all[kind] = members.Number(kinds[kind].member)
	}
	all[User] = user
	return all
}

// addProcess takes the namespaces of each thread, apart from that of its pid.
func (s *Survey) addProcess(p *tracee.Process, sets []Set) error {
	var pids ID
	if depth := p.Threads[0].Status.Depth; depth > hostproc.MaxDepth {
		return tracee.Unsupported("pid %d, which is over %d pid namespaces deep", p.NSPid, hostproc.MaxDepth)
	} else if depth > 0 {
		pids = s.addPids(p.Pid)
		for i, t := range p.Threads {
			sets[i].In[Pid], s.state.Pids[t.NSTid] = pids, InnerPid{pids, slices.Clone(t.Status.InnerTid[:depth])}
		}
	}
	if s.r.Err != nil {
		return s.errLocked()
	}
	// Threads share their user namespace, which owns all that any of them has made since. So those of the process are the others.
	common := sets[0]
	for _, its := range sets[1:] {
		for kind := Mount; kind < kindCount; kind++ {
			if id := its.In[kind]; id == 0 || s.state.Get(id).Owner != its.In[User] {
				common.In[kind] = id
			}
		}
		if its.Children != common.Children {
			common.Children = pids
		}
	}
	if common == (Set{}) {
		return nil
	}
	s.sets[p.NSPid] = common
	split := false
	for i, t := range p.Threads {
		if sets[i].In[IPC] != common.In[IPC] {
			return tracee.Unsupported("pid %d, whose threads are in different IPC namespaces", p.NSPid)
		} else if sets[i] != common {
			s.state.Threads[t.NSTid], split = sets[i], true
		}
		for _, id := range sets[i].In {
			if m := s.members[id]; id != 0 && (len(m) == 0 || m[len(m)-1].Process != p) {
				s.members[id] = append(m, t)
			}
		}
	}
	if split && slices.ContainsFunc(p.Threads, func(t *tracee.Thread) bool { return !t.Shares(hostproc.Descriptors, p.Threads[0]) }) {
		return tracee.Unsupported("pid %d, whose threads differ both in namespaces and in descriptors", p.NSPid)
	}
	return nil
}

// addPids notes the ids of a thread's process, group and session, and returns its pid namespace.
func (s *Survey) addPids(tid pidns.HostPID) (in ID) {
	const upidSize = 16 // A number, and then a namespace.
	signal := s.r.Struct("signal_struct", s.r.Field("task_struct", s.r.FindTask(tid), "signal"))
	for address := range slices.Chunk(signal.Bytes("pids")[8:], 8) {
		pid := s.r.Struct("pid", native.Uint64(address))
		var ids []int32
		var namespace uint64
		for upid := range slices.Chunk(s.r.Block(pid.At("numbers")+upidSize, upidSize*int(pid.Number("level"))), upidSize) {
			ids, namespace = append(ids, int32(native.Uint32(upid))), native.Uint64(upid[8:])
		}
		if len(ids) > 1 {
			its := s.addLocked(Pid, namespace)
			s.state.Pids[pidns.ActorPID(ids[0])], in = InnerPid{its, ids[1:]}, cmp.Or(in, its)
		}
	}
	return in
}

var native = binary.NativeEndian

func (s *Survey) errLocked() error {
	if s.r.Err != nil { // A thread has been killed, most likely.
		return fmt.Errorf("read namespaces: %w: %w", s.r.Err, obstacle.Busy)
	}
	return nil
}

// Add returns the id of the namespace at that address in the kernel, which must be the actor's or lie within it.
func (s *Survey) Add(kind Kind, address uint64) (ID, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := s.addLocked(kind, address)
	return id, s.errLocked()
}

func (s *Survey) addLocked(kind Kind, address uint64) ID {
	if id, known := s.ids[address]; known || address == s.own[kind] || s.r.Err != nil {
		return id
	}
	field := func(name string) uint64 { return s.r.Field(kinds[kind].structure, address, name) }
	n := &Namespace{Kind: kind, Owner: s.addLocked(User, field("user_ns|parent"))}
	switch kind {
	case User:
		n.Users = s.readUsers(s.r.Struct("user_namespace", address))
	case Pid:
		const adding = 1 << 31 // PIDNS_ADDING
		n.Parent, n.LastPid, n.Ended = s.addLocked(Pid, field("parent")), max(int(field("idr.idr_next"))-1, 0), field("pid_allocated")&adding == 0
	case Net:
		n.readNetwork(&s.r, address)
	case UTS:
		names := s.r.Struct("uts_namespace", address)
		n.Hostname, n.Domain = bytes.TrimRight(names.Bytes("name.nodename"), "\x00"), bytes.TrimRight(names.Bytes("name.domainname"), "\x00")
	default:
	}
	s.state.Namespaces = append(s.state.Namespaces, n)
	s.ids[address] = ID(len(s.state.Namespaces))
	return s.ids[address]
}

func (s *Survey) readUsers(ns kernel.Struct) *Users {
	const groupsAllowed, inlineExtents, extentSize = 1, 5, 12
	readMap := func(name string) (m IDMap) {
		count, at := int(ns.Number(name+".nr_extents")), ns.At(name+".extent")
		if count > inlineExtents {
			at = ns.Number(name + ".forward")
		}
		for e := range slices.Chunk(s.r.Block(at, count*extentSize), extentSize) {
			m = append(m, Extent{Inner: native.Uint32(e), Outer: s.users.Inner(native.Uint32(e[4:])), Count: native.Uint32(e[8:])})
		}
		return m
	}
	limits := map[string]uint64{}
	for i, kind := range []Kind{User, Pid, UTS, IPC, Net, Mount, Cgroup} { // As in the kernel's enum ucount_type.
		if most := s.r.Pointer(ns.At("ucount_max") + 8*uint64(i)); most != math.MaxInt32 {
			limits["max_"+kind.String()+"_namespaces"] = most
		}
	}
	return &Users{
		Limits: limits,
		UID:    s.users.Inner(uint32(ns.Number("owner"))), GID: s.users.Inner(uint32(ns.Number("group"))), UIDs: readMap("uid_map"), GIDs: readMap("gid_map"),
		DenyGroups: ns.Number("flags")&groupsAllowed == 0, MayMapRoot: ns.Number("parent_could_setfcap") != 0,
	}
}

// Own returns the kernel's address of the actor's own namespace of a kind.
func (s *Survey) Own(kind Kind) uint64 { return s.own[kind] }

// Below reports whether the user namespace at that address in the kernel was made within the actor's.
func (s *Survey) Below(r *kernel.Reader, user uint64) bool {
	for user != 0 && r.Err == nil {
		if user = r.Field("user_namespace", user, "parent"); user == s.own[User] {
			return true
		}
	}
	return false
}

// SetOf returns the namespaces of a process, or nil if they are the actor's. s may be nil.
func (s *Survey) SetOf(pid pidns.ActorPID) *Set {
	if s == nil {
		return nil
	} else if set, ok := s.sets[pid]; ok {
		return &set
	}
	return nil
}

// Members has a thread of each process in a namespace.
type Members []*tracee.Thread

// Processes returns those.
func (m Members) Processes() (procs []*tracee.Process) {
	for _, t := range m {
		procs = append(procs, t.Process)
	}
	return procs
}

// Namespace opens theirs of the kind with that name.
func (m Members) Namespace(name string) (*os.File, error) { return os.Open(m[0].Path("ns/" + name)) }

// Occupied returns the namespaces of a kind that have processes. s may be nil.
func (s *Survey) Occupied(kind Kind) map[ID]Members {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[ID]Members{}
	for id, members := range s.members {
		if s.state.Get(id).Kind == kind {
			all[id] = members
		}
	}
	return all
}

// MemberOf returns a thread whose namespace of the kind with that name has that link in /proc, or nil. s may be nil.
func (s *Survey) MemberOf(name, link string) *tracee.Thread {
	if s == nil {
		return nil
	}
	for _, members := range s.members {
		if its, _ := os.Readlink(members[0].Path("ns/" + name)); its == link {
			return members[0]
		}
	}
	return nil
}

// LacksIDs reports whether a user namespace has a map that is yet to be written. s may be nil.
func (s *Survey) LacksIDs() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.state.Namespaces, func(n *Namespace) bool { return n.Kind == User && min(len(n.Users.UIDs), len(n.Users.GIDs)) == 0 })
}

// State returns nil if there is no namespace. Call it after every Add. s may be nil.
func (s *Survey) State() *State {
	if s == nil || len(s.state.Namespaces) == 0 {
		return nil
	}
	return &s.state
}
