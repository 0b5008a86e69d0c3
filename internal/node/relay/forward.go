package relay

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	// keptPrefix begins the name of a link that an instance has left behind.
	keptPrefix = "forwarding/"
	// lostFor is how long a connection that was reset stays in the list.
	lostFor = time.Minute
	// flushStep is how often sockets that the actor had closed are asked whether they have sent all.
	flushStep = 100 * time.Millisecond
)

// Forwarded describes a connection that an actor made on this worker, and that has outlasted its stay.
type Forwarded struct {
	Actor  string
	Remote netip.AddrPort
	// Lost is why it had to be reset, or empty while it lasts.
	Lost string
	// Serial tells a connection that was lost from any other.
	Serial uint64
}

// A reason resets a connection against the will of both its ends.
type reason string

func (r reason) Error() string { return string(r) }
func (r reason) Is(target error) bool {
	return target == tunnel.ErrReset || target == tunnel.ErrDropped
}

const (
	errDeadline reason = "it was still open at the drain's deadline"
	errOrphaned reason = "the actor was lost or stopped while it moved"
	errLapsed   reason = "the worker that forwarded it lost its lease"
)

// A keptLink is the link and the namespace of an instance that has left. Node.mu guards it.
type keptLink struct {
	name, actor string
	link        *network.Link
	conns       map[string]*forwardedConn
	// closing lists the sockets that the actor had closed, and that have yet to send some bytes.
	closing []netip.AddrPort
	// netns is the namespace, or nil. While any of those is left, the holder has it under netnsKey.
	netns    *os.File
	netnsKey string
	// abandoned says that those are not waited for.
	abandoned bool
	// receipt is for them. Only the goroutine that looks after the link uses it.
	receipt receipt
}

type forwardedConn struct {
	*conn
	// caller is the highest epoch that has called.
	caller uint64
}

func keptName(id string, epoch uint64) string { return fmt.Sprint(keptPrefix, id, "/", epoch) }

// forward takes over a link, its namespace and the sockets in it.
func (n *Node) forward(s *Set, netns *os.File, carry *sockets.Carry, moved bool) error {
	id, epoch := s.id, s.epoch
	k := &keptLink{name: keptName(id, epoch), actor: id, conns: map[string]*forwardedConn{}}
	var err error
	k.link, err = n.config.Network.Rename(id, k.name)
	n.mu.Lock()
	defer n.mu.Unlock()
	if k.closing = s.closing; len(k.closing) == 0 {
		k.closing = carry.Behind
	}
	if len(carry.Behind) > 0 {
		k.receipt = receipt{key: carry.Receipt, timedOut: s.timedOut}
	}
	if s.left = true; err == nil {
		err = n.config.Fence.AdmitLink(k.name, k.link, n.lease)
	}
	for _, e := range carry.Direct {
		var r record
		if !moved || err != nil || cbor.Unmarshal(e.Note, &r) != nil {
			_ = sockets.Reset(e.FD) // One that has ended needs no reset.
			unix.Close(e.FD)
			continue
		}
		r.Role, r.Epoch = forwarded, epoch
		if c, err := n.newConn(r, e.FD); err == nil {
			k.conns[c.Stream] = &forwardedConn{c, epoch + 1}
		} else {
			n.loseLocked(id, r.Remote, err.Error())
		}
	}
	if k.link == nil {
		netns.Close()
		return err
	}
	if k.netns = netns; len(k.closing) > 0 {
		k.netnsKey = cryptorand.Text()
		n.holder.hold(k.netnsKey, record{Role: namespace, Actor: id, Epoch: epoch, Remote: k.closing[0], Receipt: k.receipt.key, TimedOut: s.timedOut}.encode(), int(netns.Fd()))
	}
	n.keepLocked(k, longPatience)
	return err
}

// recoverLinks carries on what the last worker forwarded. Namespaces are by their links' names.
func (n *Node) recoverLinks(conns []*conn, namespaces map[string]held) {
	n.mu.Lock()
	defer n.mu.Unlock()
	found := map[string]*keptLink{}
	if n.config.Network != nil {
		for name, link := range n.config.Network.Links(keptPrefix) {
			id, _, _ := strings.Cut(strings.TrimPrefix(name, keptPrefix), "/")
			found[name] = &keptLink{name: name, actor: id, link: link, conns: map[string]*forwardedConn{}}
		}
	}
	for _, c := range conns {
		if k := found[keptName(c.Actor, c.Epoch)]; k != nil {
			k.conns[c.Stream] = &forwardedConn{c, c.Epoch + 1}
		} else {
			c.close(false)
		}
	}
	for name, h := range namespaces {
		netns := os.NewFile(uintptr(h.fd), name)
		if k := found[name]; k != nil {
			r, _ := decode(h.message[keySize:]) // Open has read it.
			k.netns, k.netnsKey, k.receipt = netns, h.key(), receipt{key: r.Receipt, timedOut: r.TimedOut}
			k.closing, _ = network.Unsent(netns) // The next look logs a failure.
			if !k.receipt.noneTimedOut(netns) {
				k.receipt.abandon(n)
			}
			if len(k.closing) == 0 && k.receipt.key != "" {
				k.closing = []netip.AddrPort{r.Remote}
			}
		} else {
			n.holder.drop(h.key())
			netns.Close()
		}
	}
	for _, k := range found {
		n.keepLocked(k, 2*patience) // The first lease is still to come.
	}
}

// keepLocked forwards a link's connections, and removes it once nothing needs it.
func (n *Node) keepLocked(k *keptLink, wait time.Duration) {
	n.links[k.name] = k
	var serving sync.WaitGroup
	for _, c := range k.conns {
		serving.Add(1)
		c.end = gated{c.socket, n.live, func(context.Context) {}}
		c.start(tunnel.WithBacklogs(n.ctx, n.backlogs, fair.Lone(k.actor)), wait, nil, func(err error) {
			defer serving.Done()
			n.ended(k, c, err)
		})
	}
	closing := k.netnsKey != ""
	n.watching.Go(func() {
		defer k.netns.Close()
		for closing && timers.Sleep(n.ctx, flushStep) == nil {
			if closing = n.stillClosing(k); !closing {
				n.holder.drop(k.netnsKey)
			}
		}
		served, done := context.WithCancel(n.ctx)
		go n.watchOrphans(served, k)
		serving.Wait()
		done()
		n.mu.Lock()
		unused := len(k.conns) == 0 && !closing
		if unused {
			delete(n.links, k.name)
		}
		n.mu.Unlock()
		if !unused {
			return // They are the next worker's.
		}
		if err := errors.Join(n.config.Network.Disconnect(k.name), n.config.Fence.Release(k.name)); err != nil {
			slog.Error("remove the link of a moved actor", "actor", k.actor, "error", err)
		}
	})
}

// watchOrphans resets the connections that wait for an instance which will never come.
func (n *Node) watchOrphans(ctx context.Context, k *keptLink) {
	for timers.Sleep(ctx, silence) == nil {
		waiting := map[uint64][]*conn{}
		n.mu.Lock()
		for _, c := range k.conns {
			if c.waiting.Load() {
				waiting[c.caller] = append(waiting[c.caller], c.conn)
			}
		}
		n.mu.Unlock()
		for epoch, conns := range waiting {
			if n.config.Lost(ctx, k.actor, epoch) {
				for _, c := range conns {
					c.stop(errOrphaned)
				}
			}
		}
	}
}

// stillClosing looks at the sockets that the actor had closed, and reports whether any is left.
// They count until their receipt is stored, so that a drain waits for that too.
func (n *Node) stillClosing(k *keptLink) bool {
	closing, _, err := network.Queued(k.netns)
	if err != nil {
		slog.Warn("look for the closed sockets of a moved actor", "actor", k.actor, "error", err)
	}
	var now []netip.AddrPort
	for ends := range closing {
		now = append(now, ends[1])
	}
	sound := err == nil && n.live() // Behind a closed fence a socket may have timed out.
	n.mu.Lock()
	abandoned := k.abandoned
	n.mu.Unlock()
	if abandoned {
		k.receipt.sent = k.receipt.sent || err == nil && unsentOf(closing) == 0 && k.receipt.noneTimedOut(k.netns)
		k.receipt.abandon(n)
	} else if sound {
		k.receipt.update(n, unsentOf(closing))
	}
	n.mu.Lock()
	if k.abandoned {
		now = nil
	} else if now == nil && k.receipt.key != "" {
		now = k.closing
	}
	changed := len(now) != len(k.closing)
	k.closing = now
	n.mu.Unlock()
	if changed {
		n.config.Changed()
	}
	return len(now) > 0 || k.receipt.key != ""
}

func (n *Node) ended(k *keptLink, c *forwardedConn, err error) {
	if errors.Is(err, tunnel.ErrPaused) {
		return
	}
	c.close(err == nil)
	n.mu.Lock()
	delete(k.conns, c.Stream)
	if why, ok := errors.AsType[reason](err); ok {
		n.loseLocked(k.actor, c.Remote, string(why))
	} else if errors.Is(err, errAbandoned) {
		n.loseLocked(k.actor, c.Remote, "the actor's new worker was not heard any more")
	}
	n.mu.Unlock()
	n.config.Changed()
}

// loseEgress reports a connection that has gone with its egress node. Nobody else knows of it.
func (n *Node) loseEgress(c *conn) {
	n.egress.shun(c.Forwarder, errForwarderDead)
	n.mu.Lock()
	n.loseLocked(c.Actor, c.Remote, "its egress node at "+c.Forwarder+" is gone")
	n.mu.Unlock()
	n.config.Changed()
}

func (n *Node) loseLocked(actor string, remote netip.AddrPort, why string) {
	f := Forwarded{actor, remote, why, rand.Uint64()}
	slog.Warn("reset a forwarded connection", "actor", f.Actor, "remote", f.Remote, "cause", f.Lost)
	n.lost = append(n.lost, f)
	time.AfterFunc(lostFor, func() {
		n.mu.Lock()
		n.lost = n.lost[1:]
		n.mu.Unlock()
		n.config.Changed()
	})
}

// Forwarded lists the connections that this worker forwards, and those that it has had to reset in the last minute.
func (n *Node) Forwarded() []Forwarded {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := slices.Clone(n.lost)
	for _, k := range n.links {
		for _, c := range k.conns {
			all = append(all, Forwarded{Actor: k.actor, Remote: c.Remote})
		}
		for _, remote := range k.closing {
			all = append(all, Forwarded{Actor: k.actor, Remote: remote})
		}
	}
	slices.SortFunc(all, func(a, b Forwarded) int { return cmp.Or(cmp.Compare(a.Actor, b.Actor), a.Remote.Compare(b.Remote)) })
	return all
}

// ResumeForwarded carries a forwarded stream on, for an instance of its actor.
// The error is tunnel.ErrReset if it is gone or a later instance has called, or ErrLater.
func (n *Node) ResumeForwarded(id string, epoch uint64, stream string, accept tunnel.Accepter) error {
	c, err := n.findForwarded(id, epoch, stream)
	if err != nil {
		return err
	}
	return c.answer(c.stopped, accept)
}

func (n *Node) findForwarded(id string, epoch uint64, stream string) (*forwardedConn, error) {
	live := n.live()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, k := range n.links {
		if c := k.conns[stream]; c != nil && k.actor == id && epoch >= c.caller {
			if c.caller = epoch; !live {
				return nil, ErrLater
			}
			return c, nil
		}
	}
	for s := range n.sets {
		if s.id == id && s.epoch == epoch-1 && !s.left {
			return nil, ErrLater // The new instance has been quicker than this worker.
		}
	}
	return nil, tunnel.ErrReset
}

// ResetForwarded resets every forwarded connection, and tells both its ends.
func (n *Node) ResetForwarded() { n.resetForwarded(errDeadline) }

func (n *Node) resetForwarded(why reason) {
	n.mu.Lock()
	var stopping []chan struct{}
	for _, k := range n.links {
		for _, c := range k.conns {
			c.stop(why)
			stopping = append(stopping, c.stopped)
		}
		for _, remote := range k.closing {
			n.loseLocked(k.actor, remote, string(why))
		}
		k.closing, k.abandoned = nil, true
	}
	n.mu.Unlock()
	for _, stopped := range stopping {
		<-stopped
	}
}

// SetLease lets forwarded connections pass under the worker's lease, which is empty while it has none.
// Those of an earlier lease are reset first if that has lapsed: the bytes that have waited in them may be an instance's that has been replaced.
func (n *Node) SetLease(lease string, lapsed bool) {
	n.mu.Lock()
	earlier := n.lease
	n.mu.Unlock()
	if lease == earlier {
		return
	}
	if earlier != "" && lapsed {
		n.resetForwarded(errLapsed)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lease = lease
	for _, k := range n.links {
		if err := n.config.Fence.AdmitLink(k.name, k.link, lease); err != nil {
			slog.Warn("open the link of a moved actor", "actor", k.actor, "error", err)
		}
	}
}
