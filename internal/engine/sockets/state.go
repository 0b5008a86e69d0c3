// Package sockets saves and restores an actor's Unix, TCP, UDP and netlink sockets.
//
// A connection with both ends in the actor comes back with its unread bytes. A
// connection to anything else comes back reset, but see [Carry] and [Relay]. A restore replays ordinary
// calls (bind, connect, write, shutdown), so sequence numbers are not kept.
//
// A cut leaves every queue as it was and clears no error. The few reads that
// need an option changed for a moment run in a process of their own, which
// changes it back even if the worker dies meanwhile, before the actor runs again.
//
// No system call shows the bytes in a connection that has not been accepted, so they are read
// from the kernel's memory: see skb.go. Those that stay hidden fail a cut with obstacle.Backlog
// for a while, and TCP's are then brought out: see tcp_hidden.go.
package sockets

import (
	"net/netip"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/xattr"
)

// OutsideMark is the SO_MARK of every socket that the worker opens in an
// actor's network namespace. The accepted end inherits it (tcp_fwmark_accept),
// and so tells a cut that the connection leads outside.
const OutsideMark = 0x57e7

// A Socket is one of the actor's sockets, as its descriptor tables show it.
type Socket struct {
	Inode uint64
	// FD is the worker's copy. It remains the caller's.
	FD int
	// NSPid is a process that holds the socket.
	NSPid pidns.ActorPID
}

// State is every socket of an actor at one cut.
type State struct {
	Unix    []*Unix    `cbor:",omitempty"`
	TCP     []*TCP     `cbor:",omitempty"`
	UDP     []*UDP     `cbor:",omitempty"`
	Netlink []*Netlink `cbor:",omitempty"`
	// Relayed has both ends of each [Stream], and the sockets that were connecting to another host.
	// In a restore that keeps connections, they replace those in TCP that have their IDs.
	Relayed   []*TCP `cbor:",omitempty"`
	RelayNote []byte `cbor:",omitempty"`
	// Spilled is more of Relayed. The Inbound of the worker's ends, of Delivered bytes each, is in [OutputSpace].
	Spilled []*TCP `cbor:",omitempty"`
	// Stranded has the far ends of bytes that are stranded, or would be if the actor had to go on from this cut.
	Stranded []netip.AddrPort `cbor:",omitempty"`
	// Owed has those of bytes that only some restores from this cut would strand.
	Owed []Owed `cbor:",omitempty"`
	// Behind has the bytes that handovers have left on their workers, and that are not known to have arrived.
	Behind []Behind `cbor:",omitempty"`
	// Nested has all but the Unix sockets of each network namespace that a program has made.
	Nested map[nest.ID]*State `cbor:",omitempty"`

	// Prepare sets these.
	namespaces *nest.Restorer
	begun      *Restored
}

// Common is what sockets of all families have.
type Common struct {
	// ID is the inode number at the cut.
	ID                     uint64
	Family, Type, Protocol int
	UID, GID               int `cbor:",omitempty"`
	// Net is the network namespace of a Unix socket.
	Net nest.ID `cbor:",omitempty"`
	// NonBlock is set only for a socket that is nowhere but in flight.
	NonBlock bool `cbor:",omitempty"`
	// Options lists those that differ from a new socket's.
	Options []Option `cbor:",omitempty"`
	// SendBuffer is zero if the buffers were not saved.
	SendBuffer, ReceiveBuffer, BufferLock int `cbor:",omitempty"`
	// Filter is a classic BPF program.
	Filter              []byte `cbor:",omitempty"`
	ShutRead, ShutWrite bool   `cbor:",omitempty"`

	blind bool // during a capture: it bears blindMark
	// deviceLast, during a restore, says that its connection is made over loopback, whatever device it is tied to.
	deviceLast bool
}

// An Option is a value for setsockopt.
type Option struct {
	Level, Name int
	Value       []byte
}

// Creds are a process's ids as the actor sees them. Pid is 0 if it has gone.
type Creds struct {
	Pid      pidns.ActorPID
	UID, GID int
	// Groups are the supplementary ones that SO_PEERGROUPS gives, as an array of gid_t.
	Groups cbor.ByteString `cbor:",omitempty"`
}

// Unix is a Unix domain socket.
type Unix struct {
	Common
	// Name is sun_path, with a leading zero byte if it is abstract.
	Name []byte `cbor:",omitempty"`
	// File is where a path name leads now. It is nil if that was deleted.
	File *File `cbor:",omitempty"`
	// Peer is the ID of the socket that this one is connected to.
	Peer uint64 `cbor:",omitempty"`
	// Closed marks the remains of a peer or sender, which a restore closes again.
	Closed bool `cbor:",omitempty"`
	// Creds is what the peer, or a client of a listener, gets from SO_PEERCRED.
	Creds     Creds
	Listening bool `cbor:",omitempty"`
	Backlog   int  `cbor:",omitempty"`
	// InDomain says that one without a name was made within the Landlock domain of the process in Creds.
	InDomain bool `cbor:",omitempty"`
	// Waiting lists the clients that a listener has yet to accept, oldest first.
	Waiting []uint64  `cbor:",omitempty"`
	Queue   []Message `cbor:",omitempty"`
	// QueueLimit is how many datagrams the queue of one in a sandbox's network takes. It is nil from versions before 7.
	QueueLimit *int32 `cbor:",omitempty"`
	// Outbound is what a waiting client has sent.
	Outbound []Message `cbor:",omitempty"`
	// Reset is a pending ECONNRESET.
	Reset bool `cbor:",omitempty"`
}

// A File is the file that a Unix socket is bound to.
type File struct {
	Path     []byte
	Mode     uint32
	UID, GID int
	// Links are its other paths.
	Links [][]byte `cbor:",omitempty"`
	// Times are those of its last access and modification.
	Times  []unix.Timespec `cbor:",omitempty"`
	Xattrs xattr.List      `cbor:",omitempty"`
}

// A Message is a datagram, or a run of stream bytes, queued at a Unix socket.
type Message struct {
	Data []byte
	// From is the sender's ID.
	From   uint64
	Creds  *Creds   `cbor:",omitempty"`
	Passed []Passed `cbor:",omitempty"`
	// Urgent marks a byte that was sent with MSG_OOB.
	Urgent bool `cbor:",omitempty"`
}

// Passed is a descriptor in flight: a socket's ID, or else the caller's reference.
type Passed struct {
	Socket uint64 `cbor:",omitempty"`
	Ref    int    `cbor:",omitempty"`
}

// A Phase says how a TCP socket is brought back.
type Phase string

// The phases.
const (
	Idle      Phase = "idle"      // new, or only bound
	Listening Phase = "listening" //
	Paired    Phase = "paired"    // connected to Peer
	Waiting   Phase = "waiting"   // connected or connecting to a listener that has yet to accept it
	Widowed   Phase = "widowed"   // its peer was closed in good order
	Ended     Phase = "ended"     // the connection is over, or led outside
	Refused   Phase = "refused"   // connect failed, or was trying to reach outside
	// Only a cut with a Carry has these.
	Direct     Phase = "direct"     // connected to another host
	Connecting Phase = "connecting" // trying to reach another host
)

// TCP is a TCP socket. Addresses of IPv4 traffic are IPv4 addresses in either family.
type TCP struct {
	Common
	Phase         Phase
	Local, Remote netip.AddrPort
	Backlog       int    `cbor:",omitempty"`
	Peer          uint64 `cbor:",omitempty"`
	// Listener is the ID of the one in whose queue a client waits, if several have that port.
	Listener uint64 `cbor:",omitempty"`
	// Client marks the end that called connect.
	Client bool `cbor:",omitempty"`
	// Closed marks a waiting client that has been closed.
	Closed bool `cbor:",omitempty"`
	// Inbound is every byte that was written to this end and has not been read.
	Inbound []byte `cbor:",omitempty"`
	// Outbound is every byte that a waiting client has written.
	Outbound []byte `cbor:",omitempty"`
	// Urgent marks one of the bytes in Inbound, or for a waiting client in Outbound.
	Urgent *Mark `cbor:",omitempty"`
	// Delivered is how many of those could be read without waiting.
	Delivered int `cbor:",omitempty"`
	// Failed is a pending error.
	Failed bool `cbor:",omitempty"`
	// Marked says that it bears OutsideMark.
	Marked bool `cbor:",omitempty"`
	// Note is set on the worker's end of a connection, and on a direct one: see End.
	Note []byte `cbor:",omitempty"`
	// Exhausted says that a direct connection has nothing left to read but its end.
	Exhausted bool `cbor:",omitempty"`
	// Automatic is set for a refused socket, from format 5 on.
	Automatic *Automatic `cbor:",omitempty"`

	standIn bool // during a restore: it plays a peer that is gone
}

// A Mark is the place of an urgent byte.
type Mark struct {
	At int
	// Taken says that the program has read it with MSG_OOB.
	Taken bool `cbor:",omitempty"`
}

// UDP is a UDP socket.
type UDP struct {
	Common
	Local, Remote netip.AddrPort
	Groups        []Group    `cbor:",omitempty"`
	Queue         []Datagram `cbor:",omitempty"`
	// Failed is a pending ECONNREFUSED, or the error of the last of Bounces.
	Failed  bool     `cbor:",omitempty"`
	Bounces []Bounce `cbor:",omitempty"`
	// Automatic is set from format 5 on.
	Automatic *Automatic `cbor:",omitempty"`
}

// A Bounce is an ICMP error in a socket's queue of errors.
type Bounce struct {
	Type, Code uint8
	Info       uint32 `cbor:",omitempty"`
	// From has reported it, for a datagram to To that began with Data.
	From netip.Addr
	To   netip.AddrPort
	Data []byte
}

// A Group is a multicast membership.
type Group struct {
	Interface int
	Addr      netip.Addr
}

// A Datagram is queued at a UDP socket.
type Datagram struct {
	From netip.AddrPort
	Data []byte
}

// Netlink is a netlink socket.
type Netlink struct {
	Common
	Port   uint32
	Groups []int `cbor:",omitempty"`
	// Answers are those of the kernel that have not been read to their end.
	Answers []Answer `cbor:",omitempty"`
	// Overrun is a pending ENOBUFS.
	Overrun bool `cbor:",omitempty"`
}

// An Answer is what the kernel says to Request, from the message that First describes.
type Answer struct{ Request, First []byte }
