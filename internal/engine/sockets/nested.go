package sockets

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A network namespace that a program has made has only loopback, so its TCP, UDP and netlink sockets are a
// state of their own. Unix sockets reach across namespaces, and so stay in the actor's state, each with its namespace.

// networks are those other than the actor's, during a capture.
type networks struct {
	mu       sync.Mutex
	own      uint64 // The actor's cookie.
	byCookie map[uint64]nest.ID
	byID     map[nest.ID]*network
}

type network struct {
	member  int // A descriptor for one of its sockets.
	dumped  bool
	sockets []Socket
}

// Namespace makes n a [nscall.Holder].
func (n *network) Namespace(string) (*os.File, error) { return OpenNamespace(n.member) }

// OpenNamespace opens the network namespace of a socket.
func OpenNamespace(socket int) (*os.File, error) {
	fd, err := unix.IoctlRetInt(socket, unix.SIOCGSKNS)
	if err != nil {
		return nil, fmt.Errorf("open a socket's namespace: %w", err)
	}
	return os.NewFile(uintptr(fd), "net"), nil
}

// networkOf returns the namespace of a socket.
func (c *capture) networkOf(fd int) (nest.ID, error) {
	if c.files.Namespaces == nil {
		return 0, nil
	}
	n := &c.networks
	cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own == 0 && err == nil {
		n.own, err = unix.GetsockoptUint64(c.diag.fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
		n.byCookie, n.byID = map[uint64]nest.ID{n.own: 0}, map[nest.ID]*network{}
	}
	if id, known := n.byCookie[cookie]; known || err != nil {
		return id, err
	}
	var r kernel.Reader
	address := r.Field("sock", r.Field("socket", r.Field("file", r.File(fd), "private_data"), "sk"), "__sk_common.skc_net")
	id, err := c.files.Namespaces.Add(nest.Net, address)
	n.byCookie[cookie], n.byID[id] = id, &network{member: fd}
	return id, errors.Join(r.Err, err)
}

// addNested adds a socket of another namespace than the actor's, or leaves it for saveNested.
func (c *capture) addNested(s *sighting) (err error) {
	n := c.networks.byID[s.com.Net]
	if s.com.Family != unix.AF_UNIX {
		n.sockets = append(n.sockets, s.Socket)
		return nil
	}
	if c.unixTable == nil {
		c.unixTable, err = c.dumpUnix()
	}
	if !n.dumped && err == nil {
		n.dumped, err = true, nscall.InNamespace(n, "net", func() error {
			var there capture
			if err := there.openDiag(); err != nil {
				return err
			}
			defer unix.Close(there.diag.fd)
			table, err := there.dumpUnix()
			maps.Copy(c.unixTable, table)
			return err
		})
	}
	if err != nil {
		return err
	}
	return c.addUnix(s.Socket, s.com, s.names)
}

// readQueueLimit returns the copy of net.unix.max_dgram_qlen that a socket took when it was made.
func readQueueLimit(fd int) (*int32, error) {
	var r kernel.Reader
	limit := int32(r.Field("sock", r.Field("socket", r.Field("file", r.File(fd), "private_data"), "sk"), "sk_max_ack_backlog"))
	return &limit, r.Err
}

// queueLimit returns the limit under which a datagram socket of a sandbox's network is made again.
func (r *Restored) queueLimit(u *Unix) int32 {
	switch {
	case u.Net == 0 || u.Type != unix.SOCK_DGRAM:
		return 0
	case u.QueueLimit != nil:
		return *u.QueueLimit
	}
	return max(r.state.namespaces.QueueLimit(u.Net), int32(len(u.Queue))-1) // The kernel takes one more than the limit.
}

// withQueueLimit calls f, which makes sockets like u, while those get that limit.
func (r *Restored) withQueueLimit(u *Unix, limit int32, f func() error) error {
	if u.Net == 0 || u.Type != unix.SOCK_DGRAM {
		return f()
	}
	return r.state.namespaces.VisitWithQueueLimit(u.Net, limit, f)
}

// saveNested follows linkUnix.
func (c *capture) saveNested() error {
	if len(c.networks.byID) == 0 {
		return nil
	}
	of := map[uint64]nest.ID{} // A socket that has gone must find the abstract name of the one that it is tied to.
	for _, u := range c.unix {
		for _, id := range append(u.Waiting, u.ID) { //nolint:gocritic // The result is not kept.
			of[id] = u.Net
		}
	}
	for _, u := range c.state.Unix {
		if u.Closed {
			u.Net = max(of[u.ID], of[u.Peer])
		}
	}
	c.state.Nested = map[nest.ID]*State{}
	for id, n := range c.networks.byID {
		there := Tracker{failingSince: c.failingSince, fresh: c.fresh, holder: n}
		st, err := there.Capture(c.sb, c.procs, n.sockets, Files{})
		if c.state.Nested[id] = st; err != nil {
			return err
		}
		for _, t := range st.TCP {
			err = errors.Join(err, c.count(len(t.Inbound)+len(t.Outbound)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Prepare must come before [Restore] if the actor has made namespaces. It binds the sockets that have files,
// which replaces those: a mount of the old one would be stale, and one on it would fall off. The caller closes the result.
func Prepare(sb *sandbox.Sandbox, st *State, init *tracee.Process, namespaces *nest.Restorer) (*Restored, error) {
	st.namespaces = namespaces
	r := newRestored(sb, st, map[pidns.ActorPID]*tracee.Process{1: init})
	defer r.closeSpares()
	for _, u := range st.Unix {
		if u.File == nil {
			continue
		}
		err := r.createUnix(u)
		if err == nil {
			r.files[u.ID], err = r.bindUnix(r.fds[u.ID], u.Name, u.File)
		}
		if err != nil {
			r.Close()
			return nil, err
		}
	}
	st.begun = r
	return r, nil
}

// socketIn is like actorSocket, in any namespace.
func (r *Restored) socketIn(net nest.ID, k kind) (fd int, _ error) {
	if net == 0 {
		return r.actorSocket(k)
	}
	err := r.state.namespaces.Visit(net, func() error {
		fds, err := collect(r.init(), []inject.Call{inject.NewCall(unix.SYS_SOCKET, k.family, k.typ, k.protocol)})
		if err == nil {
			fd = fds[0]
		}
		return err
	})
	return fd, err
}

// socketPairsIn is like socketPairs, in the namespace of the links. Init makes them if their maker has left that.
func (r *Restored) socketPairsIn(links []unixLink) error {
	creds := links[0].server.Creds
	if r.state.namespaces == nil {
		return r.socketPairs(creds, links)
	}
	return r.withQueueLimit(links[0].client, r.pairsQueueLimit(links[0]), func() error {
		return r.asMaker(creds, links[0].client.Net, func(creds Creds) error { return r.socketPairs(creds, links) })
	})
}

// pairsQueueLimit is like queueLimit for two sockets that one call makes. A closed one has no limit of its own.
func (r *Restored) pairsQueueLimit(l unixLink) int32 {
	if l.client.Closed {
		return r.queueLimit(l.server)
	} else if l.server.Closed {
		return r.queueLimit(l.client)
	}
	return max(r.queueLimit(l.client), r.queueLimit(l.server))
}

// asMaker calls f with creds that name a process in a network namespace: the same one if it is there, and otherwise init.
func (r *Restored) asMaker(creds Creds, net nest.ID, f func(Creds) error) error {
	return r.state.namespaces.Visit(net, func() error {
		wanted, err := os.Readlink(r.init().Path("ns/net"))
		if its, _ := os.Readlink(r.process(creds).Path("ns/net")); its != wanted {
			creds.Pid = 0
		}
		return errors.Join(err, f(creds))
	})
}

// createUnix is like create.
func (r *Restored) createUnix(u *Unix) error {
	return r.withQueueLimit(u, r.queueLimit(u), func() error { return r.createInDomain(u) })
}

// createInDomain is like create. Landlock judges a connection by the domain in which its listener
// was made, so a socket from within its holder's domain that has yet to get a name is made by that holder.
func (r *Restored) createInDomain(u *Unix) error {
	if !u.InDomain || !r.process(u.Creds).Landlocked {
		_, err := r.create(&u.Common)
		return err
	}
	return r.asMaker(u.Creds, u.Net, func(creds Creds) error {
		fds, err := collect(r.process(creds), []inject.Call{inject.NewCall(unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0)})
		if err != nil {
			return err
		}
		r.fds[u.ID] = fds[0]
		return u.setOptions(fds[0], true)
	})
}

// needsLoopback reports whether any socket of a sandbox's network has an address of its own, or has got a datagram.
func (s *State) needsLoopback() bool {
	specific := func(a netip.AddrPort) bool { return a.IsValid() && !a.Addr().IsUnspecified() }
	return slices.ContainsFunc(s.TCP, func(t *TCP) bool { return specific(t.Local) || t.Phase != Idle && t.Phase != Listening }) ||
		slices.ContainsFunc(s.UDP, func(u *UDP) bool { return specific(u.Local) || u.Failed || len(u.Queue)+len(u.Bounces) > 0 })
}

func (r *Restored) restoreNested() error {
	for id, st := range r.state.Nested {
		visit := r.state.namespaces.Visit
		if st.needsLoopback() {
			visit = r.state.namespaces.VisitWithLoopback
		}
		if err := visit(id, func() error {
			there, err := Restore(r.sb, st, r.procs, nil)
			if err == nil {
				for id, fd := range there.fds {
					if id >= firstCapturedID { // Each state has its own of those.
						r.lastID++
						id = r.lastID
					}
					r.fds[id] = fd
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
