package sockets

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// A client that is closed before a full backlog takes it is an orphan: it has neither a descriptor nor a place in
// the accept queue. The kernel goes on sending its bytes, and only the kernel's memory shows them.

// saveOrphans saves those of the actor's listeners as waiting clients. held has the connections that have descriptors.
func (c *capture) saveOrphans(held map[tuple]*tcpSocket) error {
	drops, unsettled, err := c.countDrops()
	if err != nil || !unsettled || newQueueReader() == nil || !kernel.Has("inet_bind2_bucket", "bhash_node") {
		return err
	}
	saved, waiting := map[tuple]bool{}, map[uint16]int{}
	for _, t := range c.tcp {
		if t.Phase == Waiting {
			saved[t.tuple()] = true
			waiting[t.Remote.Port()]++
		}
	}
	for _, family := range []int{unix.AF_INET, unix.AF_INET6} {
		entries, err := c.dumpInet(family, unix.IPPROTO_TCP)
		if err != nil {
			return err
		}
		for _, e := range entries {
			l := c.listenerFor(e.remote)
			if l == nil || e.foreign() || e.state != finWait1 || !e.inside() || saved[e.tuple] || held[e.reverse()] != nil {
				continue
			}
			if waiting[e.remote.Port()]++; waiting[e.remote.Port()] > mostWaiting {
				return c.backlog(l.ID, "over %d clients wait for %v", mostWaiting, l.Local)
			}
			if err := c.saveOrphan(l, e); err != nil {
				return err
			}
		}
	}
	for port := range waiting {
		for _, l := range c.listeners[port] {
			delete(drops, l.ID) // Any of its clients may yet be closed.
		}
	}
	c.settled = drops
	return nil
}

// countDrops returns how many packets each listener has dropped, and whether any has since it was last found without orphans.
func (c *capture) countDrops() (drops map[uint64]uint32, unsettled bool, err error) {
	drops = map[uint64]uint32{}
	for _, t := range c.tcp {
		if t.Phase != Listening {
			continue
		}
		var info [4 * unix.SK_MEMINFO_VARS]byte
		if _, err := getOption(t.fd, unix.SOL_SOCKET, unix.SO_MEMINFO, info[:]); err != nil {
			return nil, false, err
		}
		drops[t.ID] = native.Uint32(info[4*unix.SK_MEMINFO_DROPS:])
		unsettled = unsettled || drops[t.ID] != c.settled[t.ID]
	}
	return drops, unsettled, nil
}

func (c *capture) saveOrphan(l *tcpSocket, e inetEntry) error {
	server, err := c.findTCP(e.reverse())
	if err != nil || server.foreign() || wroteFIN(server.state) {
		return err
	}
	if err := c.chargeTCP(e.out); err != nil {
		return err
	}
	// Its timer may send the bytes at any moment, and an answer frees them. So they count only if they are still there afterwards.
	q := newQueueReader()
	sock := q.findBound(q.sock(l.fd), e)
	data := q.unacknowledged(sock, e.out)
	again, urgent := q.unacknowledged(sock, e.out), q.sentMark(sock)
	acked := q.Field("tcp_sock", sock, "bytes_acked")
	if q.Field("sock_common", sock, "skc_cookie") != e.cookie || q.Err != nil {
		return busy("a closed client of %v has just changed", l.Local)
	}
	if acked > 1 && server.state == 0 { // The one is its SYN.
		return nil // It was served, and the other end has gone.
	}
	if acked > 1 || len(data) != e.out-1 || !bytes.Equal(data, again) {
		return busy("a closed client has just got into the queue at %v", l.Local)
	}
	t := c.addClosedClient(e.tuple, e.out)
	t.Outbound, t.Urgent = data, urgent
	return nil
}

// findBound returns the address of the TCP socket e, which is in the namespace of the one at neighbour, or zero.
func (q *queueReader) findBound(neighbour uint64, e inetEntry) uint64 {
	net := q.Field("sock_common", neighbour, "skc_net")
	table := q.Field("net", net, "ipv4.tcp_death_row.hashinfo")
	slot := (uint64(e.local.Port()) + q.Field("net", net, "hash_mix")) & (q.Field("inet_hashinfo", table, "bhash_size") - 1)
	first := q.Struct("inet_bind_hashbucket", q.Field("inet_hashinfo", table, "bhash"))
	size := first.At("chain") + 8 - first.Address // That is its last member.
	for _, port := range q.Struct("inet_bind_hashbucket", first.Address+slot*size).List("chain", "inet_bind_bucket", "node") {
		if port.Number("ib_net") != net || port.Number("port") != uint64(e.local.Port()) {
			continue
		}
		for _, address := range port.List("bhash2", "inet_bind2_bucket", "bhash_node") {
			for _, sock := range address.List("owners", "sock_common", "skc_bind_node") {
				if sock.Number("skc_cookie") == e.cookie {
					return sock.Address
				}
			}
		}
	}
	return 0
}

// unacknowledged returns what a TCP socket has yet to deliver, if that has no gap and is under limit bytes.
func (q *queueReader) unacknowledged(sock uint64, limit int) (data []byte) {
	var sent []uint64 // A packet begins with its node in this tree.
	for nodes := []uint64{q.Field("sock", sock, "tcp_rtx_queue")}; len(nodes) > 0 && len(sent) <= limit; nodes = nodes[1:] {
		if skb := nodes[0]; skb != 0 {
			sent, nodes = append(sent, skb), append(nodes, q.Field("rb_node", skb, "rb_left"), q.Field("rb_node", skb, "rb_right"))
		}
	}
	for _, skb := range q.Struct("sock", sock).List("sk_write_queue.next", "sk_buff", "next") {
		sent = append(sent, skb.Address)
	}
	first, at := uint32(q.Number(sock+q.unacked, 4)), map[uint64]int{}
	for _, skb := range sent {
		at[skb] = int(uint32(q.Number(skb+q.control+q.sequence, 4)) - first)
	}
	slices.SortFunc(sent, func(a, b uint64) int { return at[a] - at[b] })
	for _, skb := range sent {
		if at[skb] != len(data) || len(data)+int(q.Number(skb+q.length, 4)) >= limit {
			return nil
		}
		data = append(data, q.payload(skb)...)
	}
	return data
}
