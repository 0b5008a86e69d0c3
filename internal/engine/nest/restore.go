package nest

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Restorer holds the namespaces of a [State] until processes are in them.
type Restorer struct {
	*State
	init    *tracee.Process
	files   map[ID]int // A pid namespace has none until it has an init.
	cursors map[ID]cursor
	used    map[int32]bool // The ids that saved tasks have in any pid namespace.
}

// A cursor sets the id that a pid namespace hands out next, which only a member can.
type cursor struct {
	*Helper
	fd int
}

// Restore makes all but the pid namespaces, of which each begins with its init: see [Restorer.Found].
// Mount namespaces are copies of the actor's. used has the ids of the saved tasks in the actor's pid namespace.
// The caller must close the result.
func Restore(s *State, init *tracee.Process, used map[int32]bool) (*Restorer, error) {
	r := &Restorer{State: s, init: init, files: map[ID]int{}, cursors: map[ID]cursor{}, used: used}
	for _, pid := range s.Pids {
		for _, id := range pid.IDs {
			used[id] = true
		}
	}
	// A restore needs more than the actor had: the kernel counts each mount that waits to be attached as a namespace.
	err := r.limitActor(func(string) string { return strconv.Itoa(math.MaxInt32) })
	if err == nil {
		err = r.makeOwnedBy(0)
	}
	for i, n := range s.Namespaces {
		if id := ID(i + 1); n.Kind == User && err == nil {
			err = WithHelper(init, 0, func(h *tracee.Process) error { return r.makeUsers(h, id) })
			if err == nil {
				err = r.makeOwnedBy(id)
			}
		}
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// makeUsers has a helper make a user namespace as its maker did, and write its maps from outside.
func (r *Restorer) makeUsers(h *tracee.Process, id ID) error {
	n, all := r.Get(id), r.init.Threads[0].Status.CapPermitted
	u, parent := n.Users, r.Users(n.Owner)
	err := h.Run(inject.NewCall(unix.SYS_SETRESGID, u.GID, u.GID, u.GID), inject.NewCall(unix.SYS_SETRESUID, u.UID, u.UID, u.UID))
	if err := errors.Join(err, r.Join(h.Caller(), n.Owner)); err != nil {
		return err
	}
	var s script.Script
	if !u.MayMapRoot {
		SetCapabilities(&s, all&^(1<<unix.CAP_SETFCAP), all, 0)
	}
	s.Add("own its files in /proc", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
	if _, err := s.Run(h); err != nil {
		return err
	}
	first, err := h.Threads[0].Clone(unix.CLONE_NEWUSER, 0)
	if err != nil {
		return err
	}
	write := func(name, text string) {
		writeFile(&s, fmt.Sprintf("/proc/%d/%s", first.NSTid, name), text)
	}
	if SetCapabilities(&s, all, all, 0); u.DenyGroups {
		write("setgroups", "deny")
	}
	write("uid_map", u.UIDs.text(parent.UIDs))
	write("gid_map", u.GIDs.text(parent.GIDs))
	if _, err = s.Run(h); err == nil {
		r.files[id], err = Open(first.Process, User)
	}
	return errors.Join(err, Reap(h.Threads[0], first.Process))
}

// text returns m as it is written from a namespace with the map parent.
func (m IDMap) text(parent IDMap) string {
	var b strings.Builder
	for _, e := range m {
		outer, _ := parent.Inner(e.Outer) // The kernel takes no other.
		fmt.Fprintln(&b, e.Inner, outer, e.Count)
	}
	return b.String()
}

func (r *Restorer) makeOwnedBy(owner ID) error {
	var s script.Script
	return r.As(owner, func(h *tracee.Process) (err error) {
		for i, n := range r.Namespaces {
			if n.Owner != owner || n.Kind == User || n.Kind == Pid {
				continue
			}
			s.Add("make a "+n.Kind.String()+" namespace", unix.SYS_UNSHARE, kinds[n.Kind].flag)
			if n.Kind == UTS {
				s.Add("host name", unix.SYS_SETHOSTNAME, string(n.Hostname), len(n.Hostname))
				s.Add("domain name", unix.SYS_SETDOMAINNAME, string(n.Domain), len(n.Domain))
			}
			if n.Kind == Net {
				n.setUpNetwork(&s)
			}
			if _, err = s.Run(h); err == nil {
				r.files[ID(i+1)], err = Open(h, n.Kind)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// As calls f with a helper that has every capability in a user namespace.
func (r *Restorer) As(user ID, f func(*tracee.Process) error) error {
	return WithHelper(r.init, 0, func(h *tracee.Process) error {
		if err := r.Join(h.Caller(), user); err != nil {
			return err
		}
		return f(h)
	})
}

// File returns the caller's descriptor for a namespace. It stays open until Close.
func (r *Restorer) File(id ID) int { return r.files[id] }

// Has reports whether a thread is in a namespace.
func (r *Restorer) Has(id ID, t *tracee.Thread) bool {
	var want, got unix.Stat_t
	return unix.Fstat(r.files[id], &want) == nil && unix.Stat(t.Path("ns/"+r.Get(id).Kind.String()), &got) == nil && got.Ino == want.Ino
}

// Join has a thread enter a namespace. It does nothing for the actor's own.
func (r *Restorer) Join(t *tracee.Thread, id ID) error {
	if id == 0 {
		return nil
	}
	t.Process.Confined = t.Process.Confined || r.Get(id).Kind == User
	return Join(t, r.files[id])
}

// Visit calls f while a network or IPC namespace is init's, and so the sandbox's. r may be nil if id is 0.
func (r *Restorer) Visit(id ID, f func() error) error {
	if id == 0 {
		return f()
	}
	own, err := Open(r.init, r.Get(id).Kind)
	if err != nil {
		return err
	}
	defer unix.Close(own)
	if err := r.Join(r.init.Caller(), id); err != nil {
		return err
	}
	return errors.Join(f(), Join(r.init.Caller(), own))
}

// Found takes note of a pid namespace that has just begun with first. It returns a helper in it that has init's capabilities.
func (r *Restorer) Found(id ID, first *tracee.Process) (_ *tracee.Process, err error) {
	if r.files[id], err = Open(first, Pid); err != nil {
		return nil, err
	}
	c, err := r.cursor(id)
	if err != nil {
		return nil, err
	}
	return c.Process, nil
}

func (r *Restorer) cursor(id ID) (c cursor, err error) {
	if c, ok := r.cursors[id]; ok {
		return c, nil
	}
	file, err := os.OpenFile("/proc/sys/kernel/ns_last_pid", os.O_WRONLY, 0)
	if err != nil {
		return c, err
	}
	defer file.Close()
	if err := r.Visit(id, func() (err error) {
		c.Helper, err = NewHelper(r.init, len(r.Chain(id)), r.used)
		return err
	}); err != nil {
		return c, err
	}
	given, err := c.GiveFDs([]int{int(file.Fd())})
	if err != nil {
		return c, errors.Join(err, c.End())
	}
	c.fd = given[0]
	r.cursors[id] = c
	return c, nil
}

// Reserve has the next task that is made in a pid namespace get these ids, the actor's first.
// It is for a parent that lacks the capabilities to choose them.
func (r *Restorer) Reserve(in ID, ids []int32) error {
	for i, id := range append([]ID{0}, r.Chain(in)...) {
		if _, exists := r.files[id]; id == 0 || exists {
			if err := r.setLastPid(id, int(ids[i])-1); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Restorer) setLastPid(id ID, last int) error {
	c, err := r.cursor(id)
	if err != nil {
		return err
	}
	text := strconv.Itoa(last)
	return c.Run(inject.NewCall(unix.SYS_PWRITE64, c.fd, text, len(text), 0))
}

// Spare returns an id that no task has or will have in any pid namespace, and that it has not returned before.
func (r *Restorer) Spare() int32 {
	id := int32(2)
	for r.used[id] {
		id++
	}
	r.used[id] = true
	return id
}

// Finish has each pid namespace go on from its last id, and sets the limits on namespaces and sockets. No task or namespace may be made afterwards.
func (r *Restorer) Finish() error {
	for i, n := range r.Namespaces {
		if n.Kind == Net {
			if err := r.finishNetwork(ID(i + 1)); err != nil {
				return err
			}
		}
		if n.Kind == User && len(n.Users.Limits) > 0 {
			if err := r.As(ID(i+1), n.Users.setLimits); err != nil {
				return err
			}
		}
	}
	for id := range r.cursors {
		if id == 0 {
			continue
		}
		if err := r.setLastPid(id, r.Get(id).LastPid); err != nil && !errors.Is(err, unix.EINVAL) { // This host's pids may end sooner.
			return err
		}
	}
	return r.limitActor(func(usual string) string { return usual })
}

// limitActor sets how many namespaces of each kind the whole actor may have.
func (r *Restorer) limitActor(most func(usual string) string) error {
	var s script.Script
	for kind, usual := range sandbox.NamespaceLimits {
		writeFile(&s, "/proc/sys/user/max_"+kind+"_namespaces", most(usual))
	}
	_, err := s.Run(r.init)
	return err
}

func (u *Users) setLimits(member *tracee.Process) error {
	var s script.Script
	for name, most := range u.Limits {
		writeFile(&s, "/proc/sys/user/"+name, strconv.FormatUint(most, 10))
	}
	_, err := s.Run(member)
	return err
}

// writeFile adds the calls by which a process writes a file, unless text is empty.
func writeFile(s *script.Script, path, text string) {
	if text != "" {
		fd := s.Add("open "+path, unix.SYS_OPEN, path, unix.O_WRONLY)
		s.Add("write "+path, unix.SYS_WRITE, fd, text, len(text))
		s.Add("close "+path, unix.SYS_CLOSE, fd)
	}
}

// Close ends the helpers, and lets go of the namespaces.
func (r *Restorer) Close() (err error) {
	for _, c := range r.cursors {
		err = errors.Join(err, c.End())
	}
	for _, fd := range r.files {
		unix.Close(fd)
	}
	clear(r.cursors)
	clear(r.files)
	return err
}

// Abandon takes the helper out of a pid namespace, whose init could not end otherwise.
func (r *Restorer) Abandon(id ID) error {
	defer delete(r.cursors, id)
	return r.cursors[id].End()
}
