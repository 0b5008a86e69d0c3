package fds

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds/notify"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Tracker captures one actor's descriptors, cut after cut. It serves one cut at a time.
type Tracker struct {
	// LeaveOut lists the descriptors of init's that are the engine's own.
	LeaveOut []int

	sb         *sandbox.Sandbox
	patience   patience
	mountIDs   mountIDWait
	watchLists watchLists
	watched    map[watchKey]notify.Inode
	long       longFiles // the garbage collector closes the last ones
	network    sockets.Tracker
	ranks      ranks
	cursors    cursors
	lastCount  int // of descriptions
}

// Warm does the work that is too slow for a pause, and is needed once in a process.
func Warm() {
	growOwnTable()
	_, _ = lockOffsets()
	_, _ = directView()
	sockets.Warm()
}

// Network returns the tracker of the sockets.
func (t *Tracker) Network() *sockets.Tracker { return &t.network }

// NewTracker returns a tracker for the actor in sb.
func NewTracker(sb *sandbox.Sandbox) *Tracker {
	Warm()
	return &Tracker{sb: sb}
}

// HoldForks keeps this process from forking until release is called, which may be done
// more than once. A child forked during a Capture would inherit its copies of the actor's
// descriptors, and hold the actor's locks and pipes open until it executes. HoldForks waits
// for forks that are under way, so call it before the stop, and release after Capture.
func HoldForks() (release func()) {
	syscall.ForkLock.RLock()
	return sync.OnceFunc(syscall.ForkLock.RUnlock)
}

// A description is a Desc while it is being captured.
type description struct {
	Desc
	index int
	slot  *slot // one of its descriptors
	inode inode
	// address is the kernel's for the description, if the host shows it.
	address uint64
	// unread is the size of an inotify queue, and hidden the same if it could not be read.
	unread, hidden int
	adders         []Adder
	showsMountIDs  bool
}

type inode struct{ dev, ino uint64 }

// A capture is the work of one cut.
type capture struct {
	*Tracker
	procs    []*tracee.Process
	files    *fileref.Table
	families map[likeness]*family
	descs    []*description
	// byAddress and epollRoots are nil unless the kernel's memory is read.
	byAddress  map[uint64]*description
	epollRoots map[*description]uint64
	byHandlers map[uint64]pidns.ActorPID // pids, by the kernel's address of their signal handlers

	mu        sync.Mutex // guards the rest while descriptions are read in parallel
	kept      []int      // copies of the actor's descriptors, to close at the end
	pipes     map[inode]*livePipe
	terminals map[terminalName]*liveTerminal
	sockets   []sockets.Socket
	orphans   map[inode]uint64 // a socket that is bound to each deleted file
	state     State
}

// Capture saves the descriptors of procs, the whole stopped tree with init first, and
// adds the files behind them to files. It holds nothing of the actor's when it returns.
// An error with an obstacle passes once the actor has run on.
func (t *Tracker) Capture(procs []*tracee.Process, files *fileref.Table) (*State, error) {
	c := &capture{
		Tracker: t, procs: procs, files: files,
		pipes: map[inode]*livePipe{}, terminals: map[terminalName]*liveTerminal{}, orphans: map[inode]uint64{},
	}
	defer func() { closeAll(c.kept) }()
	c.cursors.beginCut()
	tables, err := distinctTables(procs)
	if err != nil {
		return nil, err
	}
	if err := c.checkSlots(tables); err != nil {
		return nil, err
	}
	var rest []*description
	view, _ := directView()
	if view != nil {
		rest, err = c.readDirectly(view, tables)
	} else {
		err = c.readProc(tables)
		rest = c.descs
	}
	if err != nil {
		return nil, err
	}
	describeRest := func() error { return parallel.Each(rest, 32, c.describe) }
	if err := script.Steps(c.checkCount, describeRest, c.awaitMountIDs, c.checkCount, c.captureSocketsAndEpolls); err != nil {
		return nil, err
	}
	if view != nil && CrossCheck {
		if err := c.crossCheck(tables, rest); err != nil {
			return nil, err
		}
	}
	if err := script.Steps(c.captureInotifies, c.capturePipes, c.captureTerminals, c.captureLandlock); err != nil {
		return nil, err
	}
	c.tieHandles()
	for _, t := range tables {
		saved := Table{Pid: t.proc.NSPid, Thread: t.thread, Others: t.others, Slots: make([]Slot, 0, len(t.slots))}
		for _, s := range t.slots {
			locks, err := parseLocks(s.info.rest, true)
			if err != nil {
				return nil, fmt.Errorf("%v: %w", s, err)
			}
			saved.Slots = append(saved.Slots, Slot{s.fd, s.desc.index, s.closesOnExec(), locks})
		}
		c.state.Tables = append(c.state.Tables, saved)
	}
	c.state.Descs = make([]Desc, len(c.descs))
	c.state.volume, c.state.sockets = c.sb.Devices().Root, len(c.sockets)
	for i, d := range c.descs {
		d.Adders = d.adders
		if c.state.Descs[i] = d.Desc; d.Kind == KindFile {
			c.state.files = append(c.state.files, d)
		}
	}
	return &c.state, nil
}

func (c *capture) checkCount() error { return checkCount(len(c.descs), len(c.sockets)) }

// checkCount refuses a cut that this process could not restore. That takes one of
// its descriptors for each description, and more: one for each socket, and for some files.
func checkCount(descs, more int) error {
	const otherWork = 1024
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if need := descs + more; uint64(need) > max(limit.Cur/2, limit.Cur-min(limit.Cur, otherWork)) {
		return tracee.Unsupported("%d open files, too many for the worker's RLIMIT_NOFILE of %d", descs, limit.Cur)
	}
	return nil
}

// checkSlots bounds what a cut takes of this process's memory for descriptors, which cost the actor next to nothing.
func (c *capture) checkSlots(tables []*table) error {
	const slotSize, least = 256, 1 << 18
	limit := max(c.sb.MemoryLimit()/slotSize, least)
	var count atomic.Int64
	_ = parallel.Each(tables, 64, func(t *table) error {
		var st unix.Stat_t
		_ = unix.Stat(t.proc.Path("fd"), &st) // Its size is the number of descriptors. The capture reports a failure.
		count.Add(st.Size)
		return nil
	})
	if c.sb.MemoryLimit() != 0 && count.Load() > limit {
		return tracee.Unsupported("%d descriptors, which is over the %d that the actor's memory limit allows", count.Load(), limit)
	}
	return nil
}

func (c *capture) number(d *description) {
	d.index = len(c.descs)
	c.descs = append(c.descs, d)
}

// inFlight saves the description of fd, which came from a socket's queue, and returns its index.
func (c *capture) inFlight(fd int) (index int, err error) {
	c.mu.Lock()
	c.kept = append(c.kept, fd)
	c.mu.Unlock()
	s := &slot{tid: pidns.Self(), fd: fd}
	if s.info, err = ownFdinfo(fd); err != nil {
		return 0, err
	}
	fresh, err := c.adopt(s)
	if err == nil && fresh {
		c.number(s.desc)
		err = c.describe(s.desc)
	}
	return s.desc.index, err
}

// adopt sets s.desc for a descriptor of this process, and reports whether that description is new.
func (c *capture) adopt(s *slot) (fresh bool, err error) {
	if c.byAddress == nil {
		return c.familyOf(s).adopt(s)
	}
	var r kernel.Reader
	address := r.File(s.fd)
	if s.desc = c.byAddress[address]; s.desc == nil {
		s.desc, fresh = &description{slot: s, address: address}, true
		c.byAddress[address] = s.desc
	}
	return fresh, r.Err
}

// describe saves as much of d as does not depend on other descriptions.
func (c *capture) describe(d *description) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%v: %w", d.slot, err)
		}
	}()
	fd, err := d.slot.take()
	if err != nil {
		return err
	}
	defer func() {
		if d.Kind != KindSocket {
			unix.Close(fd)
		}
	}()
	var st unix.Stat_t
	if err := fileref.Stat(fd, &st); err != nil {
		return err
	}
	d.inode = inode{st.Dev, st.Ino}
	d.Flags, d.Pos = d.slot.info.flags&^unix.O_CLOEXEC, d.slot.info.pos
	if d.Flags&unix.O_PATH != 0 {
		return c.describePath(d, fd, &st)
	}
	if d.Owner, err = c.ownerOf(fd); err != nil {
		return err
	}
	if d.Locks, err = parseLocks(d.slot.info.rest, false); err != nil {
		return err
	}
	for i := range d.Locks {
		if d.Locks[i].Class == classLease {
			d.Locks[i].FileOwner = c.innerID(st.Uid)
		}
	}
	if err := c.describeKind(d, fd, &st); err != nil {
		return err
	}
	d.Node, err = c.nodeOf(d, fd, &st)
	return err
}

func (c *capture) describeKind(d *description, fd int, st *unix.Stat_t) error {
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFSOCK:
		c.addSocket(d, fd)
		return nil
	case unix.S_IFIFO:
		return c.addPipeEnd(d, fd, st)
	case unix.S_IFCHR:
		if isTerminal(st.Rdev) {
			return c.addTerminalEnd(d, fd, st)
		}
		if unix.Major(st.Rdev) != memoryDevices {
			return tracee.Unsupported("device %d:%d", unix.Major(st.Rdev), unix.Minor(st.Rdev))
		}
	}
	if strings.HasPrefix(d.slot.info.rest, "eventfd-count:") {
		return c.describeAnonymous(d, fd, "eventfd") // without the cost of its link
	}
	link, err := c.files.Readlink(fd)
	if err != nil {
		return err
	}
	if kind, ok := strings.CutPrefix(link.Text, "anon_inode:"); ok {
		return c.describeAnonymous(d, fd, strings.Trim(kind, "[]"))
	}
	return c.describeFile(d, fd, st, link)
}

// memoryDevices is the major number of null, zero, random and their like, which keep no state.
const memoryDevices = 1

func (c *capture) describeFile(d *description, fd int, st *unix.Stat_t, found fileref.Link) (err error) {
	link := found.Text
	if d.Flags&unix.O_ACCMODE != unix.O_RDONLY && c.files.Namespaces.LacksIDs() && idMapName.MatchString(cmp.Or(found.At.Entry, link)) {
		return fmt.Errorf("the ids of a user namespace are being mapped: %w", obstacle.Busy)
	}
	if strings.HasPrefix(link, "/dev/mqueue/") || strings.Count(link, "/") == 1 {
		var fs unix.Statfs_t
		if err := unix.Fstatfs(fd, &fs); err != nil {
			return fmt.Errorf("statfs: %w", err)
		}
		if fs.Type == mqueueMagic && st.Mode&unix.S_IFMT == unix.S_IFREG {
			return c.describeQueue(d, fd)
		}
	}
	if st.Mode&unix.S_IFMT == unix.S_IFREG && d.address == 0 && kernel.Load() == nil {
		var r kernel.Reader
		if d.address = r.File(fd); r.Err != nil {
			return r.Err
		}
	}
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		d.Cursor = c.cursorOf(d, fd, link)
	}
	d.Kind = KindFile
	if found.At.Entry != "" {
		link = "/proc" + found.At.Entry
	}
	d.notePlace(fd, link)
	d.showsMountIDs = showsMountIDs.MatchString(link)
	if err := c.checkMountList(d, link); err != nil {
		return err
	}
	d.File, err = c.files.AddKnown(fd, st, found)
	return err
}

// idMapName matches the files whose writes the kernel judges by who opened them.
var idMapName = regexp.MustCompile(`^(/proc)?/\d+/(task/\d+/)?([ug]id_map|setgroups)$`)

const mqueueMagic = 0x19800202

func (c *capture) describeAnonymous(d *description, fd int, kind string) (err error) {
	info := fields{text: d.slot.info.rest}
	switch kind {
	case "eventpoll":
		d.Kind = KindEpoll
	case "inotify":
		err = d.describeInotify(fd)
	case "eventfd":
		d.Kind, d.Eventfd = KindEventfd, parseEventfd(&info)
	case "userfaultfd": // No program can make one. A cut that was interrupted has left it there, unused.
		d.Kind, d.Eventfd = KindEventfd, &Eventfd{}
	case "timerfd":
		d.Kind = KindTimerfd
		d.Timerfd, err = c.captureTimerfd(fd, info.text)
	case "signalfd":
		d.Kind, d.Signals = KindSignalfd, info.number("sigmask:", 16)
	case "landlock-ruleset":
		d.Kind = KindRuleset
		d.Ruleset, err = c.files.Landlock.Ruleset(fd)
	case "pidfd":
		d.Kind, d.Pid = KindPidfd, innerPid(info.text, "NSpid:")
		if d.Pid == 0 {
			d.Reaped = d.inode.ino
		}
	default:
		return tracee.Unsupported("%s", kind)
	}
	info.fail(err)
	return info.err
}

// addSocket takes over fd.
func (c *capture) addSocket(d *description, fd int) {
	d.Kind, d.Socket = KindSocket, d.inode.ino
	holder := pidns.ActorPID(1)
	if d.slot.table != nil {
		holder = d.slot.table.proc.NSPid
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = append(c.kept, fd)
	c.sockets = append(c.sockets, sockets.Socket{Inode: d.inode.ino, FD: fd, NSPid: holder})
}

// captureSocketsAndEpolls does the two slow kinds at once. Sockets bring the
// descriptions that are in flight, so if there are any, epoll has to start again.
func (c *capture) captureSocketsAndEpolls() (err error) {
	var one sync.Mutex
	orphan := func(fd int, st *unix.Stat_t, id uint64, connected bool) error {
		one.Lock()
		if c.orphans[inode{st.Dev, st.Ino}] == 0 || !connected { // After a restore, a listener's connections have other files.
			c.orphans[inode{st.Dev, st.Ino}] = id
		}
		one.Unlock()
		return c.files.AddOrphan(fd)
	}
	captureSockets := func() (err error) {
		c.state.Sockets, err = c.network.Capture(c.sb, c.procs, c.sockets, sockets.Files{Namespaces: c.files.Namespaces, Orphan: orphan, Names: c.files.Names, Passed: func(fd int) (int, error) {
			one.Lock()
			defer one.Unlock()
			return c.inFlight(fd)
		}})
		return err
	}
	inTables := c.descs
	if view, _ := directView(); view != nil {
		if err := captureSockets(); err != nil {
			return err
		}
		return errors.Join(c.readEpolls(view), captureEpolls(c.descs[len(inTables):], c.descs))
	}
	var epolls errgroup.Group
	epolls.Go(func() error { return captureEpolls(inTables, inTables) })
	err = captureSockets()
	if first := epolls.Wait(); err != nil || len(c.descs) == len(inTables) {
		return cmp.Or(err, first)
	}
	return captureEpolls(c.descs, c.descs)
}

// ofKind returns the descriptions of one kind.
func ofKind(all []*description, kind Kind) (descs []*description) {
	for _, d := range all {
		if d.Kind == kind {
			descs = append(descs, d)
		}
	}
	return descs
}

// innerID turns a user or group of the host into the actor's. One from outside becomes root.
func (c *capture) innerID(id uint32) uint32 { return c.sb.IDMap().InnerOr(id, 0) }

func closeAll(fds []int) {
	_ = parallel.Each(fds, 256, func(fd int) error {
		if fd >= 0 {
			unix.Close(fd)
		}
		return nil
	})
}
