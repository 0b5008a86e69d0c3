package sockets

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Where listeners share a port, the kernel chooses among them by a hash with a secret of the namespace, and by
// which of them there are at that moment. So a cut notes where each connection waits, and a restore steers it there.

// queueOf returns the ID of the listener at which a client waits. It is 0 if the port has only one, or no queue has that client.
func (c *capture) queueOf(client tuple) (uint64, error) {
	port := client.remote.Port()
	if len(c.listeners[port]) < 2 {
		return 0, nil
	}
	if q := newQueueReader(); q != nil && c.queues[port] == nil {
		found := map[netip.AddrPort]uint64{}
		for _, l := range c.listeners[port] {
			for _, server := range q.unaccepted(l.fd) {
				found[q.remote(server, l.Family)] = l.ID
			}
		}
		if c.queues[port] = found; q.Err != nil {
			return 0, q.Err
		}
	}
	return c.queues[port][client.local], nil
}

// fillQueues puts clients back in their listeners' queues. Those that were in none come last.
func (r *Restored) fillQueues(listeners, clients []*TCP) error {
	queues := map[uint64][]*TCP{}
	for _, t := range clients {
		queues[t.Listener] = append(queues[t.Listener], t)
	}
	for _, l := range listeners {
		if queues[l.ID] == nil {
			continue
		}
		undo, err := r.steerTo(l, listeners)
		if err == nil {
			err = each(r.wait)(queues[l.ID])
		}
		if err == nil && l.Filter == nil { // A filter may keep them out for good.
			err = each(r.awaitHandshake)(queues[l.ID])
		}
		if err = errors.Join(err, undo()); err != nil {
			return fmt.Errorf("fill the queue of one listener at %v: %w", l.Local, err)
		}
	}
	return each(r.wait)(queues[0])
}

func (r *Restored) awaitHandshake(t *TCP) error {
	if t.Closed {
		return nil
	}
	return await(r.fds[t.ID], unix.POLLOUT)
}

// steerTo has all new connections to its port go to one listener, until undo, which is never nil.
// A program picks it from its SO_REUSEPORT group, and the other groups are tied to a device that does not exist.
func (r *Restored) steerTo(l *TCP, listeners []*TCP) (undo func() error, err error) {
	var group []*TCP // in the order in which they began to listen
	var undos []func() error
	for _, other := range listeners {
		if fd := r.fds[other.ID]; other.groupsWith(l) {
			group = append(group, other)
		} else if other.Local.Port() == l.Local.Port() {
			device, errGet := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX)
			err = errors.Join(err, errGet, setInt(fd, unix.SO_BINDTOIFINDEX, math.MaxInt32))
			undos = append(undos, func() error { return setInt(fd, unix.SO_BINDTOIFINDEX, device) })
		}
	}
	unlocked := slices.IndexFunc(group, func(t *TCP) bool { return t.rawOption(unix.SOL_SOCKET, unix.SO_LOCK_FILTER) == nil })
	if unlocked >= 0 {
		fd, pick := r.fds[group[unlocked].ID], unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(slices.Index(group, l))}
		err = errors.Join(err, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: 1, Filter: &pick}))
		undos = append(undos, func() error { return setInt(fd, unix.SO_DETACH_REUSEPORT_BPF, 0) })
	}
	return func() (err error) {
		for _, undo := range undos {
			err = errors.Join(err, undo())
		}
		return err
	}, err
}

// groupsWith reports whether the kernel puts two restored listeners in one SO_REUSEPORT group.
func (t *TCP) groupsWith(other *TCP) bool {
	same := func(level, name int) bool { return bytes.Equal(t.rawOption(level, name), other.rawOption(level, name)) }
	return t.Family == other.Family && t.Local == other.Local && same(unix.SOL_IPV6, unix.IPV6_V6ONLY) && same(unix.SOL_SOCKET, unix.SO_BINDTODEVICE)
}
