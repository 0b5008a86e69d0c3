package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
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
	// Connections come first, while their listeners' names are still free.
	accepted := map[uint64]bool{}
	for _, u := range r.state.Unix {
		peer := r.unix[u.Peer]
		if peer == nil || r.FD(u.ID) >= 0 {
			continue
		}
		var err error
		switch {
		case u.Type == unix.SOCK_DGRAM && nameOf(peer) != nil:
			continue // Fill connects it
		case u.Type == unix.SOCK_DGRAM || u.Name == nil && peer.Name == nil:
			err = r.socketPair(u, peer)
		default:
			client, server := roles(u, peer, names)
			accepted[server.ID] = true
			err = r.acceptPair(client, server)
		}
		if err != nil {
			return fmt.Errorf("connect Unix socket %q: %w", u.Name, err)
		}
	}
	for _, u := range r.state.Unix {
		if r.FD(u.ID) < 0 {
			if _, err := r.create(&u.Common); err != nil {
				return err
			}
		}
		if name := nameOf(u); name != nil && !accepted[u.ID] {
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

// as makes a call that records its caller for SO_PEERCRED.
func (r *Restored) as(creds Creds, nr uintptr, args ...any) error {
	const keep = -1
	if creds.UID == 0 && creds.GID == 0 {
		_, err := r.process(creds).Call(nr, args...)
		return err
	}
	return r.process(creds).Run(
		tracee.NewCall(unix.SYS_SETRESGID, keep, creds.GID, keep),
		tracee.NewCall(unix.SYS_SETRESUID, keep, creds.UID, keep),
		tracee.NewCall(unix.SYS_SETFSUID, 0), // brings back the right to any file
		tracee.NewCall(nr, args...),
		tracee.NewCall(unix.SYS_SETRESUID, keep, 0, keep),
		tracee.NewCall(unix.SYS_SETRESGID, keep, 0, keep))
}

func (r *Restored) socketPair(a, b *Unix) error {
	if r.FD(b.ID) >= 0 {
		return errors.New("two sockets are connected to one that has no name")
	}
	inner := make([]byte, 8)
	if err := r.as(b.Creds, unix.SYS_SOCKETPAIR, unix.AF_UNIX, a.Type, 0, inner); err != nil {
		return err
	}
	for i, u := range []*Unix{a, b} {
		fd, err := take(r.process(b.Creds), int(native.Uint32(inner[4*i:])))
		if err != nil {
			return err
		}
		r.fds[u.ID] = fd
	}
	r.peers[a.ID] = b.ID
	if b.Peer != a.ID {
		return disconnect(r.fds[b.ID])
	}
	r.peers[b.ID] = a.ID
	return nil
}

// acceptPair connects two sockets through a listener that lasts for just that.
func (r *Restored) acceptPair(client, server *Unix) error {
	listener, err := newSocket(server.kind())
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
	if err := r.listen(listener, server.Creds, 1); err != nil {
		return err
	}
	if _, err := r.create(&client.Common); err != nil {
		return err
	}
	if err := r.connectUnix(client, server.Name, file); err != nil {
		return err
	}
	fd, err := r.accept(listener)
	if err != nil {
		return err
	}
	r.fds[server.ID], r.peers[client.ID], r.peers[server.ID] = fd, server.ID, client.ID
	return nil
}

func (r *Restored) listen(fd int, creds Creds, backlog int) error {
	_, err := lend(r.process(creds), []int{fd}, func(given []int) (uint64, error) {
		return 0, r.as(creds, unix.SYS_LISTEN, given[0], backlog)
	})
	return err
}

// connectUnix connects a stream to an abstract name, or else to a file.
func (r *Restored) connectUnix(client *Unix, name []byte, file int) error {
	fds := []int{r.fds[client.ID]}
	if !abstract(name) {
		fds = append(fds, file)
	}
	_, err := lend(r.process(client.Creds), fds, func(given []int) (uint64, error) {
		address := reach(name, given[len(given)-1])
		return 0, r.as(client.Creds, unix.SYS_CONNECT, given[0], address, len(address))
	})
	return err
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
		if err := r.listen(r.fds[l.ID], l.Creds, math.MaxInt32); err != nil {
			return err
		}
	}
	for _, id := range l.Waiting {
		if err := r.connectUnix(r.unix[id], l.Name, r.files[l.ID]); err != nil {
			return err
		}
	}
	return r.listen(r.fds[l.ID], l.Creds, l.Backlog)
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
		var to, control []byte
		if r.peers[m.From] != u.ID {
			to = reach(u.Name, r.files[u.ID])
		}
		if m.Creds != nil {
			control = unix.UnixCredentials(&unix.Ucred{
				Pid: int32(r.process(*m.Creds).Tgid),
				Uid: uint32(r.sb.HostID() + m.Creds.UID), Gid: uint32(r.sb.HostID() + m.Creds.GID),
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
		if err := send(r.fds[m.From], to, m.Data, control); err != nil {
			return err
		}
	}
	return nil
}
