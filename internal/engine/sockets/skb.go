package sockets

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// Some queues cannot be read by any system call, or only once. They are read from the kernel's
// memory, and only while nothing can take a packet out of them: see package kernel.

// A layout holds the offsets of the fields that lead to a queued packet and its bytes.
type layout struct {
	fileSocket, socketSock, receiveQueue, peerPid, peerCred      uint64
	owner, control, length, paged, head, data, end, network, udp uint64 // in sk_buff
	fragmentCount, fragments, chained                            uint64 // in skb_shared_info
	senderPid, senderUID, senderGID, senderFiles                 uint64 // in unix_skb_parms
	fileCount, files, pidNumbers, euid, egid                     uint64
	groups, groupCount, groupIDs                                 uint64
	unixPeer, unixAddress, addressLength, addressName            uint64
	unixUrgent                                                   uint64 // 0 if the kernel has no such bytes
	acceptQueue, nextRequest, requestSock                        uint64
	remotePort, remote4, remote6, sequence, unread, urgent       uint64
	urgentAt, urgentEnd, unacked, consumed                       uint64
	dumping, dumpRequest, netlinkGroup                           uint64
	fileInode, fileFlags                                         uint64
	readerQueue, shutdown                                        uint64
	ownLevel                                                     uint64 // how deep this process's pid namespace lies
}

var kernelLayout = sync.OnceValues(func() (*layout, error) {
	l := &layout{}
	if err := errors.Join(kernel.Load(), kernel.LoadPages()); err != nil {
		return nil, err
	}
	var err error
	if l.ownLevel, err = ownPidLevel(); err != nil {
		return nil, err
	}
	_ = kernel.Offsets(map[string]*uint64{"unix_sock.oob_skb": &l.unixUrgent})
	return l, kernel.Offsets(map[string]*uint64{
		"file.private_data": &l.fileSocket, "socket.sk": &l.socketSock, "sock.sk_receive_queue": &l.receiveQueue,
		"sock.sk_peer_pid": &l.peerPid, "sock.sk_peer_cred": &l.peerCred,
		"sk_buff.sk": &l.owner, "sk_buff.cb": &l.control, "sk_buff.len": &l.length, "sk_buff.data_len": &l.paged,
		"sk_buff.head": &l.head, "sk_buff.data": &l.data, "sk_buff.end": &l.end,
		"sk_buff.network_header": &l.network, "sk_buff.transport_header": &l.udp,
		"skb_shared_info.nr_frags": &l.fragmentCount, "skb_shared_info.frags": &l.fragments, "skb_shared_info.frag_list": &l.chained,
		"unix_skb_parms.pid": &l.senderPid, "unix_skb_parms.uid": &l.senderUID, "unix_skb_parms.gid": &l.senderGID,
		"unix_skb_parms.fp": &l.senderFiles, "scm_fp_list.count": &l.fileCount, "scm_fp_list.fp": &l.files,
		"pid.numbers": &l.pidNumbers, "cred.euid": &l.euid, "cred.egid": &l.egid,
		"cred.group_info": &l.groups, "group_info.ngroups": &l.groupCount, "group_info.gid": &l.groupIDs,
		"unix_sock.peer": &l.unixPeer, "unix_sock.addr": &l.unixAddress,
		"unix_address.len": &l.addressLength, "unix_address.name": &l.addressName,
		"inet_connection_sock.icsk_accept_queue.rskq_accept_head": &l.acceptQueue,
		"request_sock.dl_next": &l.nextRequest, "request_sock.sk": &l.requestSock,
		"sock_common.skc_dport": &l.remotePort, "sock_common.skc_daddr": &l.remote4, "sock_common.skc_v6_daddr": &l.remote6,
		"tcp_skb_cb.seq": &l.sequence, "tcp_sock.copied_seq": &l.unread, "tcp_sock.urg_data": &l.urgent,
		"tcp_sock.urg_seq": &l.urgentAt, "tcp_sock.snd_up": &l.urgentEnd, "tcp_sock.snd_una": &l.unacked,
		"unix_skb_parms.consumed": &l.consumed, "netlink_skb_parms.dst_group": &l.netlinkGroup,
		"netlink_sock.cb_running": &l.dumping, "netlink_sock.cb.nlh": &l.dumpRequest,
		"file.f_inode": &l.fileInode, "file.f_flags": &l.fileFlags,
		"udp_sock.reader_queue": &l.readerQueue, "sock.sk_shutdown": &l.shutdown,
	})
})

// ownPidLevel reads the level from a socket pair, which records who made it.
func ownPidLevel() (uint64, error) {
	var socket, sock, maker, level uint64
	err := kernel.Offsets(map[string]*uint64{"file.private_data": &socket, "socket.sk": &sock, "sock.sk_peer_pid": &maker, "pid.level": &level})
	if err != nil {
		return 0, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer closeAll(pair[:])
	var r kernel.Reader
	level = r.Number(r.Pointer(r.Pointer(r.Pointer(r.File(pair[0])+socket)+sock)+maker)+level, 4)
	return level, r.Err
}

// Warm does the work that is too slow for a pause, and is needed once in a process.
func Warm() { _, _ = kernelLayout() }

// A queueReader reads sockets in the kernel's memory, and keeps its first error.
type queueReader struct {
	kernel.Reader
	*layout
}

// unreadable lets a test play a host whose kernel cannot be read.
var unreadable bool

// newQueueReader returns nil if this host's kernel cannot be read.
func newQueueReader() *queueReader {
	l, err := kernelLayout()
	if err != nil || unreadable {
		return nil
	}
	return &queueReader{layout: l}
}

// sock returns the address of the struct sock behind a descriptor.
func (q *queueReader) sock(fd int) uint64 {
	return q.Pointer(q.Pointer(q.File(fd)+q.fileSocket) + q.socketSock)
}

// packets lists the sk_buffs of the queue at an address, oldest first.
func (q *queueReader) packets(queue uint64) (list []uint64) {
	for skb := q.Pointer(queue); skb != queue && q.Err == nil; skb = q.Pointer(skb) {
		list = append(list, skb)
	}
	return list
}

// payload returns a packet's bytes, which lie in its head, in pages and in further packets.
func (q *queueReader) payload(skb uint64) []byte {
	const fragmentSize = 16 // a page, a length and an offset
	length := int(q.Number(skb+q.length, 4))
	data := q.Bytes(q.Pointer(skb+q.data), max(length-int(q.Number(skb+q.paged, 4)), 0))
	shared := q.Pointer(skb+q.head) + q.Number(skb+q.end, 4)
	for i := range q.Number(shared+q.fragmentCount, 1) {
		f := q.Bytes(shared+q.fragments+i*fragmentSize, fragmentSize)
		size := int(native.Uint32(f[8:]))
		if len(data)+size > length {
			break // It has been freed meanwhile.
		}
		data = append(data, q.Bytes(q.Page(native.Uint64(f))+uint64(native.Uint32(f[12:])), size)...)
	}
	for next := q.Pointer(shared + q.chained); next != 0 && len(data) < length; next = q.Pointer(next) {
		data = append(data, q.payload(next)...)
	}
	if len(data) != length && q.Err == nil {
		q.Err = errors.New("a packet's parts do not add up")
	}
	return data
}
