package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// restoreUnix makes, names and connects the Unix sockets.
func (r *Restored) restoreUnix() error {
	names := map[string]int{}
	for _, u := range r.state.Unix {
		r.unix[u.ID] = u
		names[string(u.Name)]++
	}
	// A closed socket does not hold its abstract name against the next owner.
	nameOf := func(u *Unix) []byte {
		if u.Closed && abstract(u.Name) && names[string(u.Name)] > 1 {
			return nil
		}
		return u.Name
	}
	r.unpairThirds(nameOf)
	// Connections come first, while their listeners' names are still free.
	accepted, err := r.connectUnixPairs(nameOf, names)
	if err != nil {
		return err
	}
	for _, u := range r.state.Unix {
		if r.FD(u.ID) < 0 {
			if err := r.createUnix(u); err != nil {
				return err
			}
		}
		_, bound := r.files[u.ID] // See Prepare.
		if name := nameOf(u); name != nil && !accepted[u.ID] && !bound {
			file, err := r.bindUnix(r.fds[u.ID], name, u.File)
			if err != nil {
				return err
			}
			if file >= 0 {
				r.files[u.ID] = file
			}
		}
	}
	for _, u := range r.state.Unix {
		if u.Listening {
			if err := r.restoreUnixListener(u); err != nil {
				return fmt.Errorf("listen at %q: %w", u.Name, err)
			}
		}
	}
	return nil
}

// unpairThirds changes each closed socket to which one half of a pair of datagram sockets has turned.
// That half has no name and is taken, so the closed one cannot be its pair too, and must be reached by a name.
func (r *Restored) unpairThirds(nameOf func(*Unix) []byte) {
	for _, u := range r.state.Unix {
		half := r.unix[u.Peer]
		if u.Type != unix.SOCK_DGRAM || half == nil || nameOf(half) != nil || half.Peer == u.ID {
			continue
		}
		if third := r.unix[half.Peer]; third != nil && third.Closed {
			if third.Peer = 0; nameOf(third) == nil {
				third.Name = fmt.Appendf(nil, "\x00stet-%d", third.ID)
			}
		}
	}
}

// A unixLink is two sockets that a restore connects. For a socketpair, the server is the peer.
type unixLink struct{ client, server *Unix }

// connectUnixPairs makes the connected sockets, many in each stop of a process, and returns the accepted ones.
func (r *Restored) connectUnixPairs(nameOf func(*Unix) []byte, names map[string]int) (accepted map[uint64]bool, err error) {
	// The links of one group are made by the same calls. Socketpairs have no name.
	type group struct {
		typ            int
		name           string
		client, server Creds
		net            nest.ID
		queueLimit     int32
	}
	var groups []group
	links, seen := map[group][]unixLink{}, map[uint64]bool{}
	accepted = map[uint64]bool{}
	for _, u := range r.state.Unix {
		peer := r.unix[u.Peer]
		if peer == nil || seen[u.ID] || u.Type == unix.SOCK_DGRAM && nameOf(peer) != nil { // Fill connects the last
			continue
		}
		if seen[peer.ID] {
			return nil, errors.New("two Unix sockets are connected to one that has no name")
		}
		seen[u.ID], seen[peer.ID] = true, true
		l := unixLink{u, peer}
		g := group{typ: u.Type, server: peer.Creds, net: u.Net, queueLimit: r.pairsQueueLimit(l)}
		if u.Type != unix.SOCK_DGRAM && (u.Name != nil || peer.Name != nil) {
			l.client, l.server = roles(u, peer, names)
			g, accepted[l.server.ID] = group{u.Type, string(l.server.Name), l.client.Creds, l.server.Creds, l.client.Net, 0}, true
		}
		if links[g] = append(links[g], l); len(links[g]) == 1 {
			groups = append(groups, g)
		}
	}
	for _, g := range groups {
		connect := r.acceptPairs
		if g.name == "" {
			connect = r.socketPairsIn
		}
		for batch := range slices.Chunk(links[g], atOnce) {
			if err := connect(batch); err != nil {
				return nil, fmt.Errorf("connect Unix socket %q: %w", g.name, err)
			}
		}
	}
	return accepted, nil
}

// roles guesses which end was accepted: the one that shares its name, or has one, or is younger.
func roles(a, b *Unix, names map[string]int) (client, server *Unix) {
	score := func(u *Unix) int { return count(u.Name != nil) * names[string(u.Name)] }
	if score(a) > score(b) || score(a) == score(b) && a.ID > b.ID {
		return b, a
	}
	return a, b
}

// process returns the process that creds name, or init if that has gone.
func (r *Restored) process(creds Creds) *tracee.Process {
	if p := r.procs[creds.Pid]; p != nil {
		return p
	}
	return r.init()
}

// as makes calls that record their caller for SO_PEERCRED and SO_PEERGROUPS.
func (r *Restored) as(creds Creds, calls ...inject.Call) error {
	const keep = -1
	if p := r.process(creds); p.Confined { // It has its ids already.
		return p.Run(calls...)
	}
	if creds.UID != 0 || creds.GID != 0 {
		calls = slices.Concat([]inject.Call{
			inject.NewCall(unix.SYS_SETRESGID, keep, creds.GID, keep),
			inject.NewCall(unix.SYS_SETRESUID, keep, creds.UID, keep),
			inject.NewCall(unix.SYS_SETFSUID, 0), // brings back the right to any file
		}, calls, []inject.Call{
			inject.NewCall(unix.SYS_SETRESUID, keep, 0, keep),
			inject.NewCall(unix.SYS_SETRESGID, keep, 0, keep),
		})
	}
	if creds.Groups != "" {
		calls = slices.Concat(
			[]inject.Call{inject.NewCall(unix.SYS_SETGROUPS, len(creds.Groups)/gidSize, []byte(creds.Groups))},
			calls, []inject.Call{inject.NewCall(unix.SYS_SETGROUPS, 0, nil)})
	}
	return r.process(creds).Run(calls...)
}

func (r *Restored) socketPairs(creds Creds, links []unixLink) error {
	numbers := make([]byte, 8*len(links))
	var calls []inject.Call
	for i, l := range links {
		calls = append(calls, inject.NewCall(unix.SYS_SOCKETPAIR, unix.AF_UNIX, l.client.Type, 0, numbers[8*i:][:8]))
	}
	if err := r.as(creds, calls...); err != nil {
		return err
	}
	var inner []int
	for number := range slices.Chunk(numbers, 4) {
		inner = append(inner, int(native.Uint32(number)))
	}
	fds, err := take(r.process(creds), inner...)
	if err != nil {
		closeAll(fds)
		return err
	}
	for i, l := range links {
		a, b := l.client, l.server
		r.fds[a.ID], r.fds[b.ID], r.peers[a.ID] = fds[2*i], fds[2*i+1], b.ID
		if b.Peer == a.ID {
			r.peers[b.ID] = a.ID
		} else {
			err = cmp.Or(err, disconnect(r.fds[b.ID]))
		}
	}
	return err
}

// acceptPairs connects sockets through a listener that lasts for just that.
func (r *Restored) acceptPairs(links []unixLink) error {
	server := links[0].server
	listener, err := r.socketIn(links[0].client.Net, server.kind())
	if err != nil {
		return err
	}
	defer unix.Close(listener)
	file, err := r.bindUnix(listener, server.Name, nil)
	if err != nil {
		return err
	}
	if file >= 0 {
		defer unix.Close(file)
	}
	if err := r.listen(listener, server.Creds, math.MaxInt32); err != nil {
		return err
	}
	var clients []*Unix
	for _, l := range links {
		if _, err := r.create(&l.client.Common); err != nil {
			return err
		}
		clients = append(clients, l.client)
	}
	if err := r.connectUnix(clients, server.Name, file); err != nil {
		return err
	}
	fds, err := r.accept(listener, len(links))
	for i, fd := range fds {
		l := links[i]
		r.fds[l.server.ID], r.peers[l.client.ID], r.peers[l.server.ID] = fd, l.server.ID, l.client.ID
	}
	return err
}

func (r *Restored) listen(fd int, creds Creds, backlog int) error {
	return lend(r.process(creds), []int{fd}, func(given []int) error {
		return r.as(creds, inject.NewCall(unix.SYS_LISTEN, given[0], backlog))
	})
}

// connectUnix connects streams, in order, to an abstract name or else to a file.
func (r *Restored) connectUnix(clients []*Unix, name []byte, file int) error {
	for len(clients) > 0 {
		creds := clients[0].Creds
		var fds []int
		for ; len(clients) > 0 && clients[0].Creds == creds && len(fds) < atOnce; clients = clients[1:] {
			fds = append(fds, r.fds[clients[0].ID])
		}
		if r.process(creds).Landlocked { // Its domain may not let it reach a listener that the restore has made.
			creds.Pid = 0
		}
		n := len(fds)
		if !abstract(name) {
			fds = append(fds, file)
		}
		err := lend(r.process(creds), fds, func(given []int) error {
			var calls []inject.Call
			for _, fd := range given[:n] {
				address := reach(name, given[len(given)-1])
				calls = append(calls, inject.NewCall(unix.SYS_CONNECT, fd, address, len(address)))
			}
			return r.as(creds, calls...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// reach returns the address of a socket for a process that holds its file.
func reach(name []byte, file int) []byte {
	if abstract(name) {
		return encodeUnix(name)
	}
	return encodeUnix([]byte(fdPath(file)))
}

func (r *Restored) restoreUnixListener(l *Unix) error {
	if len(l.Waiting) > 0 {
		// A connection inherits these when it is made.
		for _, o := range localOptions {
			if on, set := l.option(o.level, o.name); set && (o.name != soPassRights || !l.awaitsRights(r.unix)) {
				if err := setInt(r.fds[l.ID], o.name, on); err != nil {
					return err
				}
			}
		}
		if err := r.listen(r.fds[l.ID], l.Creds, math.MaxInt32); err != nil {
			return err
		}
	}
	var clients []*Unix
	for _, id := range l.Waiting {
		clients = append(clients, r.unix[id])
	}
	connect := func() error { return r.connectUnix(clients, l.Name, r.files[l.ID]) }
	if l.File != nil && slices.ContainsFunc(clients, func(u *Unix) bool { return r.process(u.Creds).Confined }) {
		// A process in a sandbox has no capability over the file, and may have lost the right to it since it connected.
		file := fdPath(r.files[l.ID])
		if err := errors.Join(unix.Chmod(file, 0o777), connect(), unix.Chmod(file, l.File.Mode)); err != nil {
			return err
		}
	} else if err := connect(); err != nil {
		return err
	}
	return r.listen(r.fds[l.ID], l.Creds, l.Backlog)
}

// awaitsRights reports whether descriptors wait in a connection of a listener's, which was then made while that took them.
func (u *Unix) awaitsRights(byID map[uint64]*Unix) bool {
	return slices.ContainsFunc(u.Waiting, func(id uint64) bool {
		return slices.ContainsFunc(byID[id].Outbound, func(m Message) bool { return len(m.Passed) > 0 })
	})
}

// fillUnix refills the queues, and then makes the changes that would have stood in the way.
func (r *Restored) fillUnix(passed func(int) int) error {
	followers := map[uint64][]*Unix{}
	for _, u := range r.state.Unix {
		followers[u.Peer] = append(followers[u.Peer], u)
		if err := setInt(r.fds[u.ID], unix.SO_SNDBUFFORCE, roomy); err != nil {
			return err
		}
	}
	// A connected datagram socket turns away all but its peer, so those who follow it go first.
	settled := map[uint64]bool{}
	var settle func(*Unix) error
	settle = func(u *Unix) error {
		if settled[u.ID] {
			return nil
		}
		settled[u.ID] = true
		for _, f := range followers[u.ID] {
			if err := settle(f); err != nil {
				return err
			}
		}
		if err := r.refill(u, passed); err != nil {
			return fmt.Errorf("fill Unix socket %q: %w", u.Name, err)
		}
		return nil
	}
	for _, u := range r.state.Unix {
		if err := settle(u); err != nil {
			return err
		}
	}
	for _, u := range r.state.Unix {
		for _, m := range u.Outbound {
			if err := r.sendMessage(u.ID, nil, m, passed); err != nil {
				return fmt.Errorf("fill a connection that is not yet accepted: %w", err)
			}
		}
		if u.Reset { // as happens when a peer is closed with bytes unread
			if err := send(r.fds[u.ID], nil, []byte{0}, nil); err != nil {
				return err
			}
		}
	}
	for _, u := range r.state.Unix {
		if u.Closed {
			unix.Close(r.fds[u.ID])
			delete(r.fds, u.ID)
		} else if err := r.complete(&u.Common); err != nil {
			return fmt.Errorf("complete Unix socket %q: %w", u.Name, err)
		}
	}
	return r.awaitResets()
}

// awaitResets waits for the errors that closing the peers brings. A child that the worker
// has just started may hold a peer open for a moment longer.
func (r *Restored) awaitResets() error {
	errLate := errors.New("a closed peer's reset does not arrive")
	return until(errLate, func() error {
		for _, u := range r.state.Unix {
			if !u.Reset {
				continue
			}
			if ready, err := events(r.fds[u.ID]); err != nil || ready&unix.POLLERR == 0 {
				return cmp.Or(err, errLate)
			}
		}
		return nil
	})
}

// refill queues u's messages, and connects it once only its peer's are left.
func (r *Restored) refill(u *Unix, passed func(int) int) error {
	others := len(u.Queue)
	for others > 0 && u.Queue[others-1].From == u.Peer {
		others--
	}
	if err := r.queue(u, u.Queue[:others], passed); err != nil {
		return err
	}
	if peer := r.unix[u.Peer]; peer != nil && r.peers[u.ID] != peer.ID {
		if err := putAddress(unix.SYS_CONNECT, r.fds[u.ID], reach(peer.Name, r.files[peer.ID])); err != nil {
			return fmt.Errorf("connect: %w", err)
		}
		r.peers[u.ID] = peer.ID
	}
	return r.queue(u, u.Queue[others:], passed)
}

func (r *Restored) queue(u *Unix, messages []Message, passed func(int) int) error {
	for _, m := range messages {
		var to []byte
		if r.peers[m.From] != u.ID {
			to = reach(u.Name, r.files[u.ID])
		}
		if err := r.sendMessage(m.From, to, m, passed); err != nil {
			return err
		}
	}
	return nil
}

func (r *Restored) sendMessage(from uint64, to []byte, m Message, passed func(int) int) error {
	var control []byte
	if m.Creds != nil {
		control = unix.UnixCredentials(&unix.Ucred{
			Pid: int32(r.process(*m.Creds).Tgid),
			Uid: r.sb.IDMap().Outer(uint32(m.Creds.UID)), Gid: r.sb.IDMap().Outer(uint32(m.Creds.GID)),
		})
	}
	var fds []int
	for _, p := range m.Passed {
		if p.Socket != 0 {
			fds = append(fds, r.FD(p.Socket))
		} else {
			fds = append(fds, passed(p.Ref))
		}
	}
	if fds != nil {
		control = append(control, unix.UnixRights(fds...)...)
	}
	if m.Urgent {
		return unix.Sendmsg(r.fds[from], m.Data, control, nil, unix.MSG_OOB|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	}
	return send(r.fds[from], to, m.Data, control)
}
