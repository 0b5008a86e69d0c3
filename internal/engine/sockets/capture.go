package sockets

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Tracker takes one actor's cuts, one at a time. The zero value is ready for use.
type Tracker struct {
	// Carry, if not nil, applies to the cuts that follow.
	Carry *Carry
	// Relay, if not nil, applies to all cuts.
	Relay Relay
	// Arrive, if not nil, is for a restore: see [Restore].
	Arrive *Arrival
	// Arrivals is where its caller keeps what has arrived.
	Arrivals chan []End
	// Stranded goes into every cut.
	Stranded Stranded

	holder       nscall.Holder     // of the namespace, unless that is the sandbox's
	failingSince time.Time         // zero after a success
	fresh        map[kind][][]byte // the options of new sockets
	settled      map[uint64]uint32 // by listener, how many packets it had dropped when no client was left waiting
}

// A capture is one call of Capture.
type capture struct {
	*Tracker
	sb      *sandbox.Sandbox
	procs   []*tracee.Process
	diag    diagSocket
	nsPids  map[pidns.HostPID]pidns.ActorPID // by host pid
	files   Files
	shield  nscall.Shield
	carry   *Carry
	relayed map[uint64]End // by inode

	census   census // empty if closed sockets are the caller's to look after
	networks networks
	state    State
	todo     []Socket
	holders  map[uint64]pidns.ActorPID // by inode
	inFlight map[uint64]int            // our descriptors for sockets that were found in queues
	queued   atomic.Int64              // bytes saved so far
	charged  atomic.Int64              // those of them that count against the memory limit
	lastID   uint64
	scratch  []byte

	described map[uint64]func() (int, error) // how to get a descriptor, by the address of its description
	pipes     map[uint64]func() (int, error) // the same for an end of a pipe, by the address of its inode
	reopened  []int
	unixTable map[uint64]*unixEntry
	unix      []*unixSocket
	tcp       []*tcpSocket
	listeners map[uint16][]*tcpSocket              // by port
	queues    map[uint16]map[netip.AddrPort]uint64 // for queueOf
	dumps     map[kind][]inetEntry
}

// Files takes the files that a capture comes upon.
type Files struct {
	// Namespaces is nil if the actor can make none.
	Namespaces *nest.Survey
	// Passed takes over a descriptor in flight that is not a socket, and returns a reference for Restored.Fill.
	Passed func(fd int) (ref int, err error)
	// Orphan is shown the deleted file that a socket is bound to, and that socket. A restore makes another.
	Orphan func(fd int, st *unix.Stat_t, id uint64, connected bool) error
	// Names returns every path of a socket's file.
	Names func(fd int, st *unix.Stat_t) ([]string, error)
}

// Capture saves socks, and the sockets in flight between them. Every process of
// the actor must be stopped and in procs.
func (t *Tracker) Capture(sb *sandbox.Sandbox, procs []*tracee.Process, socks []Socket, files Files) (*State, error) {
	carry := t.Carry
	if carry != nil {
		carry.Close() // those of an attempt that failed later on
	}
	var counts census
	if t.Relay != nil && (carry == nil || carry.Receipt != "") {
		var err error
		if counts, err = takeCensus(sb); err != nil {
			return nil, err
		}
	}
	relays := len(counts) > 0 || t.Relay != nil && !t.Relay.Empty() // Sockets that it has closed may have bytes to save.
	if len(socks) == 0 && !relays && (carry == nil || len(carry.Relayed) == 0) {
		t.failingSince = time.Time{}
		return new(t.Stranded.state()), nil
	}
	if t.fresh == nil {
		t.fresh = map[kind][][]byte{}
	}
	c := &capture{
		Tracker: t, sb: sb, procs: procs, files: files, lastID: firstCapturedID, shield: procs[0].Shield, carry: carry, relayed: map[uint64]End{},
		nsPids: map[pidns.HostPID]pidns.ActorPID{}, holders: map[uint64]pidns.ActorPID{}, inFlight: map[uint64]int{},
		dumps: map[kind][]inetEntry{}, census: counts, state: t.Stranded.state(),
	}
	for _, p := range procs {
		c.nsPids[p.Tgid] = p.NSPid
	}
	for _, s := range socks {
		c.enqueue(s)
	}
	defer func() {
		closeAll(c.reopened)
		for _, fd := range c.inFlight {
			unix.Close(fd)
		}
	}()
	if err := nscall.InNamespace(cmp.Or[nscall.Holder](t.holder, sb), "net", c.run); err != nil {
		t.failingSince = cmp.Or(t.failingSince, time.Now())
		return nil, fmt.Errorf("save sockets: %w", err)
	}
	t.failingSince = time.Time{}
	state := c.state
	return &state, nil
}

func (c *capture) openDiag() (err error) {
	c.diag.fd, err = newSocket(kind{unix.AF_NETLINK, unix.SOCK_DGRAM, unix.NETLINK_SOCK_DIAG})
	return err
}

func (c *capture) run() error {
	if err := c.openDiag(); err != nil {
		return err
	}
	defer unix.Close(c.diag.fd)
	if c.carry != nil {
		if err := c.enqueueRelayed(); err != nil {
			return err
		}
	}
	for len(c.todo) > 0 { // reading a queue may add more
		socks := c.todo
		c.todo = nil
		if err := c.addAll(socks); err != nil {
			return err
		}
	}
	c.linkUnix()
	if err := c.saveNested(); err != nil {
		return err
	}
	if err := c.linkTCP(); err != nil {
		return err
	}
	if err := c.saveStreams(); err != nil {
		return err
	}
	return c.takeDirect()
}

// enqueue adds s to the sockets to save, and reports whether it is new.
func (c *capture) enqueue(s Socket) bool {
	if _, ok := c.holders[s.Inode]; ok {
		return false
	}
	c.holders[s.Inode] = s.NSPid
	c.todo = append(c.todo, s)
	return true
}

// addAll adds sockets. Most of the work is reading options, which many threads can do at once.
func (c *capture) addAll(socks []Socket) error {
	all := make([]*sighting, len(socks))
	for i, s := range socks {
		all[i] = &sighting{Socket: s}
	}
	step := func(share int, do func(*sighting) error) func() error {
		return func() error {
			return parallel.Each(all, share, func(s *sighting) error {
				if err := do(s); err != nil {
					return fmt.Errorf("socket of pid %d: %w", s.NSPid, err)
				}
				return nil
			})
		}
	}
	here := len(all) + 1 // while this thread is in the namespace
	for _, next := range []func() error{
		step(socketsShare, func(s *sighting) (err error) {
			if s.com, err = c.identify(s.Socket); err == nil && s.com.Family == unix.AF_UNIX {
				s.names, err = readUnixNames(s.FD)
			}
			return err
		}),
		step(here, func(s *sighting) error { return c.learnKind(s.com.kind()) }),
		step(socketsShare, func(s *sighting) error {
			if s.com.Protocol == unix.IPPROTO_TCP { // Those that will only be reset need none.
				return nil
			}
			return c.saveOptions(s.FD, &s.com)
		}),
		step(here, c.add),
	} {
		if err := next(); err != nil {
			return err
		}
	}
	return nil
}

// socketsShare is how many sockets are worth another goroutine.
const socketsShare = 32

// A sighting is what has been read of a socket so far.
type sighting struct {
	Socket
	com   Common
	names unixNames
}

func (c *capture) add(s *sighting) error {
	com := s.com
	switch {
	case com.Net != 0:
		return c.addNested(s)
	case com.Family == unix.AF_UNIX:
		return c.addUnix(s.Socket, com, s.names)
	case com.Family == unix.AF_NETLINK:
		return c.addNetlink(s.FD, com)
	case com.Type == unix.SOCK_STREAM:
		return c.addTCP(s.FD, com)
	}
	return c.addUDP(s.FD, com)
}

// supported reports whether sockets of a kind can be saved.
func (k kind) supported() bool {
	inet := k.family == unix.AF_INET || k.family == unix.AF_INET6
	return k.family == unix.AF_UNIX || k.family == unix.AF_NETLINK ||
		inet && (k.typ == unix.SOCK_STREAM && k.protocol == unix.IPPROTO_TCP || k.typ == unix.SOCK_DGRAM && k.protocol == unix.IPPROTO_UDP)
}

func (c *capture) identify(s Socket) (Common, error) {
	var st unix.Stat_t
	if err := unix.Fstat(s.FD, &st); err != nil {
		return Common{}, err
	}
	r := optionReader{fd: s.FD}
	com := Common{
		ID:       s.Inode,
		Family:   r.int(unix.SOL_SOCKET, unix.SO_DOMAIN),
		Type:     r.int(unix.SOL_SOCKET, unix.SO_TYPE),
		Protocol: r.int(unix.SOL_SOCKET, unix.SO_PROTOCOL),
		UID:      c.innerID(st.Uid),
		GID:      c.innerID(st.Gid),
	}
	if _, workers := c.relayed[s.Inode]; r.err == nil && !workers { // The worker's may lie in its own namespace.
		com.Net, r.err = c.networkOf(s.FD)
	}
	if com.blind = isBlind(&st); com.blind && r.err == nil {
		r.err = com.forgetIfDrained(s.FD)
	}
	if _, ok := c.inFlight[s.Inode]; ok && r.err == nil {
		flags, err := unix.FcntlInt(uintptr(s.FD), unix.F_GETFL, 0)
		com.NonBlock = flags&unix.O_NONBLOCK != 0
		return com, err
	}
	return com, r.err
}

// maxQueued bounds the worker's memory for the queues of one cut. A move may take
// maxCarried, as it also saves what waits for peers outside that have stalled. A state must stay under 512 MiB.
const maxQueued, maxCarried = 256 << 20, 448 << 20

// charge counts queued bytes against those, and against the actor's memory limit.
// The kernel has done that too, so only the same pages many times over come to more.
func (c *capture) charge(n int) error {
	if memory := c.sb.MemoryLimit(); memory > 0 && c.carry == nil {
		if err := addWithin(&c.charged, n, max(2*memory, 64<<20)); err != nil {
			return err
		}
	}
	return c.count(n)
}

// chargeTCP is charge for the bytes of a connection.
func (c *capture) chargeTCP(n int) error {
	if c.sb.Cgroup().CountsTCPApart() {
		return c.count(n)
	}
	return c.charge(n)
}

func (c *capture) count(n int) error {
	if c.carry != nil {
		return addWithin(&c.queued, n, maxCarried)
	}
	return addWithin(&c.queued, n, maxQueued)
}

func addWithin(sum *atomic.Int64, n int, limit int64) error {
	if sum.Add(int64(n)) > limit {
		return tracee.Unsupported("over %d MiB of unread bytes in sockets", limit>>20)
	}
	return nil
}

// IDs above these are no inode's. A capture gives out the first range, and a restore the second.
const firstCapturedID, firstRestoredID = 1 << 62, 1 << 63

// newID returns an ID that is no inode's.
func (c *capture) newID() uint64 {
	c.lastID++
	return c.lastID
}

// innerID turns a user or group id of the host into the actor's.
func (c *capture) innerID(id uint32) int {
	const nobody = 65534
	return int(c.sb.IDMap().InnerOr(id, nobody))
}

func (c *capture) innerCreds(u *unix.Ucred) Creds {
	return Creds{Pid: c.nsPids[pidns.HostPID(u.Pid)], UID: c.innerID(u.Uid), GID: c.innerID(u.Gid)}
}

// backlog is like busy, for an obstacle that the holder of a socket will clear by accepting or reading.
func (c *capture) backlog(inode uint64, format string, args ...any) error {
	var holders []pidns.HostPID
	for pid, nsPid := range c.nsPids {
		if nsPid == c.holders[inode] {
			holders = append(holders, pid)
		}
	}
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), obstacle.Backlog.By(holders...))
}

func busy(format string, args ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), obstacle.Busy)
}
