package task

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Credentials are a thread's ids and capabilities in the actor's user namespace.
type Credentials struct {
	// UIDs and GIDs are the real, effective, saved and file system ids.
	UIDs, GIDs [4]uint32
	// Groups is the kernel's array of supplementary groups.
	Groups []byte `cbor:",omitempty"`

	Inheritable, Permitted, Effective, Bounding, Ambient uint64
	SecureBits                                           uint64 `cbor:",omitempty"`
}

// query adds the calls that fill c. Those that do not fit go to more.
func (c *Credentials) query(s, more *script.Script, status hostproc.Status) {
	c.Inheritable, c.Permitted, c.Effective = status.CapInheritable, status.CapPermitted, status.CapEffective
	c.Bounding, c.Ambient = status.CapBounding, status.CapAmbient
	ids := func(into *[4]uint32, getAll, setFS uintptr) {
		b := make([]byte, 12)
		s.Add("ids", getAll, b[:4], b[4:8], b[8:])
		// Asking for an invalid id changes nothing, and returns the present one.
		s.Get("ids", func(fs uint64) {
			*into = [4]uint32{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:]), uint32(fs)}
		}, setFS, -1)
	}
	ids(&c.UIDs, unix.SYS_GETRESUID, unix.SYS_SETFSUID)
	ids(&c.GIDs, unix.SYS_GETRESGID, unix.SYS_SETFSGID)
	s.Get("secure bits", func(v uint64) { c.SecureBits = v }, unix.SYS_PRCTL, unix.PR_GET_SECUREBITS)

	const usual, most = 16, 65536
	few := make([]byte, 4*usual)
	s.Try("groups", func(r inject.Result) error {
		if errors.Is(r.Err, unix.EINVAL) {
			all := make([]byte, 4*most)
			more.Get("groups", func(n uint64) { c.Groups = bytes.Clone(all[:4*n]) }, unix.SYS_GETGROUPS, most, all)
			return nil
		}
		if r.Err == nil {
			c.Groups = few[:4*r.Value]
		}
		return r.Err
	}, unix.SYS_GETGROUPS, usual, few)
}

// readIDs returns the ids of a thread that cannot be asked.
func readIDs(tid pidns.HostPID, ids sandbox.IDMap) (*Credentials, error) {
	user, group, err := hostproc.ReadIDs(tid)
	if err != nil {
		return nil, err
	}
	inside := func(i hostproc.IDs) [4]uint32 {
		return [4]uint32{ids.Inner(i.Real), ids.Inner(i.Effective), ids.Inner(i.Saved), ids.Inner(i.Files)}
	}
	return &Credentials{UIDs: inside(user), GIDs: inside(group)}, nil
}

// readOuterIDs replaces the ids that a thread has given, if they are those of a user namespace below the actor's.
func (c *capturer) readOuterIDs(t *tracee.Thread, saved *Credentials) error {
	if !readable() {
		return nil
	}
	var r kernel.Reader
	_, own := c.init.Threads[0].Namespaces(&r)
	if _, user := t.Namespaces(&r); user == own && r.Err == nil {
		return nil
	}
	cred, ids := r.Struct("cred", r.Field("task_struct", r.FindTask(t.Tid), "real_cred")), c.sb.IDMap()
	for i, prefix := range []string{"", "e", "s", "fs"} {
		saved.UIDs[i], saved.GIDs[i] = ids.Inner(uint32(cred.Number(prefix+"uid"))), ids.Inner(uint32(cred.Number(prefix+"gid")))
	}
	groups := cred.Follow("group_info", "group_info")
	saved.Groups = nil
	for group := range slices.Chunk(r.Block(groups.At("gid"), 4*int(groups.Number("ngroups"))), 4) {
		saved.Groups = le.AppendUint32(saved.Groups, ids.Inner(le.Uint32(group)))
	}
	if r.Err != nil {
		return errors.Join(r.Err, hostproc.ErrGone)
	}
	return nil
}

// apply adds the calls that give c to a thread which has every capability in all.
func (c *Credentials) apply(s *script.Script, all uint64) {
	c.setIDs(s, new(nest.State).Users(0), &Credentials{})
	c.setCapabilities(s, all)
}

// setIDs adds the calls by which a thread among those users, with the ids in from, takes c's and keeps its capabilities.
// Precondition: mayBecome.
func (c *Credentials) setIDs(s *script.Script, users *nest.Users, from *Credentials) {
	keep := nest.KeepCapabilities()
	s.Add("secure bits", keep.Nr, keep.Args...)
	if groups, _ := translateGroups(users.GIDs, c.Groups); !bytes.Equal(c.Groups, from.Groups) {
		s.Add("groups", unix.SYS_SETGROUPS, len(groups)/4, groups)
	}
	set := func(label string, setAll, setFiles uintptr, m nest.IDMap, from, to [4]uint32) {
		if stranded(m, to) { // Then mayBecome has found that they all stay.
			return
		}
		ids, _ := translate(m, from, to)
		s.Add(label, setAll, ids[realID], ids[effectiveID], ids[savedID])
		s.Add(label, setFiles, ids[filesID])
	}
	set("group ids", unix.SYS_SETRESGID, unix.SYS_SETFSGID, users.GIDs, from.GIDs, c.GIDs)
	set("user ids", unix.SYS_SETRESUID, unix.SYS_SETFSUID, users.UIDs, from.UIDs, c.UIDs)
}

// stranded reports whether the id for files would be lost for good under m to any change of the others,
// or to an exec. Those make it the effective one, and no call can name an id that has no mapping.
func stranded(m nest.IDMap, ids [4]uint32) bool {
	_, mapped := m.Inner(ids[filesID])
	return !mapped && ids[filesID] != ids[effectiveID]
}

func (c *Credentials) setCapabilities(s *script.Script, all uint64) {
	capset := func(effective, permitted uint64) {
		nest.SetCapabilities(s, effective&all, permitted&all, c.Inheritable&all)
	}
	capset(all, all)
	raiseAmbient(s, c.Ambient&all)
	for n := range 64 {
		if (all&^c.Bounding)>>n&1 != 0 {
			s.Add("bounding set", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, n)
		}
	}
	s.Add("secure bits", unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, c.SecureBits)
	capset(c.Effective, c.Permitted)
}

func raiseAmbient(s *script.Script, set uint64) {
	for n := range 64 {
		if set>>n&1 != 0 {
			s.Add("ambient capabilities", unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, n)
		}
	}
}

// rootCapabilities are what a new command holds in the actor's user namespace: Docker's
// default set, less raw sockets and device nodes.
const rootCapabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER | 1<<unix.CAP_FSETID |
	1<<unix.CAP_KILL | 1<<unix.CAP_SETGID | 1<<unix.CAP_SETUID | 1<<unix.CAP_SETPCAP | 1<<unix.CAP_NET_BIND_SERVICE |
	1<<unix.CAP_SYS_CHROOT | 1<<unix.CAP_AUDIT_WRITE | 1<<unix.CAP_SETFCAP

// A User is the ids that a new command starts with.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// DropPrivilege makes a new child of init that user. Only root keeps capabilities.
func DropPrivilege(child, init *tracee.Process, u User) error {
	var s script.Script
	c := Credentials{UIDs: [4]uint32{u.UID, u.UID, u.UID, u.UID}, GIDs: [4]uint32{u.GID, u.GID, u.GID, u.GID}, Bounding: rootCapabilities}
	if u.UID == 0 {
		c.Permitted, c.Effective = rootCapabilities, rootCapabilities
	}
	for _, group := range u.Groups {
		c.Groups = le.AppendUint32(c.Groups, group)
	}
	c.apply(&s, init.Threads[0].Status.CapPermitted)
	return run(&s, child.Threads[0])
}

// captureFilters returns the seccomp filters that t has beyond the sandbox's own.
func captureFilters(t *tracee.Thread, inherited int) (filters []Filter, err error) {
	for n := inherited; n < t.Status.SeccompFilters; n++ {
		var f Filter
		if f.Program, f.Flags, err = t.SeccompFilter(n); err != nil {
			return nil, err
		}
		filters = append(filters, f)
	}
	return filters, nil
}

// commonFilters counts the oldest filters that all threads have. They must be added to
// all at once, or the program could never add another one to all.
func commonFilters(threads []*Thread) (n int) {
	for i, f := range threads[0].Filters {
		for _, t := range threads {
			if len(t.Filters) <= i || !bytes.Equal(t.Filters[i].Program, f.Program) {
				return i
			}
		}
	}
	return len(threads[0].Filters)
}

func addFilters(s *script.Script, filters []Filter, flags uint64) {
	for _, f := range filters {
		program := inject.Struct{Data: amd64.Words(uint64(len(f.Program)/8), 0), Pointers: map[int]any{8: f.Program}}
		s.Add("seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, f.Flags|flags, program)
	}
}
