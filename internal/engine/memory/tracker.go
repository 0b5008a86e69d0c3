// Package memory saves and restores address spaces: their mappings, their
// private pages and what the kernel remembers about them.
//
// Each address space has one space in the stage, and a userfaultfd that
// write-protects its anonymous pages without ever blocking the actor. One rule ties them
// together: a private page that is protected holds what the last commit and the
// stage have for it, unless the tracker lists it as owed. Pages are protected
// only while the actor runs; a pause just reads. So a cut may fail at any step,
// and the next one carries on from there.
//
// The kernel can write to a page without a fault if it took hold of it before it was
// protected, as process_vm_writev and direct reads do. No such hold outlasts its system
// call. So a page is staged only if the whole tree has been stopped since its protection.
//
// A cut is held in one of two ways. Copy-ahead stages written pages while the
// actor runs, and the remainder in the pause. If the remainder is too large for
// that, the pause forks a stopped twin instead, which is read afterwards. Where no
// twin can help, the actor is slowed until copy-ahead has caught up.
//
// Regions that are rewritten between any two cuts are left unprotected, which spares the actor their faults.
//
// The private pages of file mappings are not protected, but compared by their hashes in each pause.
//
// Pages that relatives share are staged for one of them, and borrowed by the others.
//
// Shared mappings are only listed here. Their content is the volume's, or
// package shmem's.
package memory

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/stage"
)

// A Method is a way to hold a cut.
type Method int

// The methods. Only Auto is meant for production.
const (
	Auto      Method = iota // copy ahead, and use a twin where that makes the pause shorter
	CopyAhead               // never use a twin
	Twin                    // copy nothing ahead, and use a twin wherever one is possible
)

// A Tracker follows the address spaces of one actor from cut to cut.
// Its methods must not overlap, nor be called while a Pending is open.
type Tracker struct {
	// Method may be changed between cuts.
	Method Method
	// Leaving says that the actor stays stopped after the cut, which then matters more than its length.
	Leaving bool
	// Awaited says that it also stands still until it is restored elsewhere, so that a hint is not worth its time.
	Awaited bool
	// Insistent says that in the end the cut matters more than the length of its pause, as it does when Leaving.
	Insistent bool

	stage  *stage.Stage
	cgroup *cgroup.Group
	spaces map[pidns.HostPID]*space // by the host pid of one of its processes
	// ended names the spaces whose processes have exited since the last cut.
	ended []string
	// allowance is how much extra memory the present pause may take.
	allowance int64
	// hotCut is about what the next cut will stage of the spaces that have open pages.
	hotCut int64
	// changedFileBytes is how much the last cut found changed in private mappings of files, which no round can foresee.
	changedFileBytes uint64

	// seen is from the last Ahead, and recopied is what pauses have copied since.
	seen     cgroup.Resident
	recopied int64
	freed    dropper
	watch    *watch
	frames   framePages

	// room is from the pause of the last cut, and fits the last shape that TryRebuild has passed.
	room cgroup.Resident
	fits uint64
	// fleeting says that the family changes too soon after a pause to be weighed then. Each pause then reads pausedFrames, until a cut needs no weighing.
	fleeting     bool
	pausedFrames map[string]frameRuns

	attempts
}

// attempts tell of the time since the last cut.
type attempts struct {
	calm      time.Time     // when too little for a round was last found
	stalledAt uint64        // what it left when its rounds gained no more, unless that was the last time
	behind    bool          // Ready has been false.
	waited    time.Duration // for room in the stage
	givenUp   int           // pauses
}

// NewTracker returns a tracker that knows no address space yet.
func NewTracker(st *stage.Stage, group *cgroup.Group) *Tracker {
	return &Tracker{stage: st, cgroup: group, allowance: leastAllowance, spaces: map[pidns.HostPID]*space{}}
}

// Close ends the tracking. The actor runs on without it.
func (t *Tracker) Close() {
	t.Unwatch()
	for pid := range t.spaces {
		t.drop(pid)
	}
}

// keep makes s the space of its process.
func (t *Tracker) keep(s *space) {
	if t.spaces[s.pid] != s {
		t.drop(s.pid)
		t.spaces[s.pid] = s
	}
}

// succeed opens the address space of p, which is not tracked, as the successor of
// any that its pid had. It takes over that one's name, so that the pages which
// turn out unchanged need no upload. The caller must keep it or close it.
func (t *Tracker) succeed(p *tracee.Process) (*space, error) {
	s, err := openSpace(p)
	if err != nil {
		return nil, err
	}
	if old := t.spaces[p.Tgid]; old != nil {
		s.name, s.saved, s.recopied = old.name, old.saved, old.recopied
	} else {
		s.name = "mem/" + rand.Text()
		t.stage.Reset(s.name)
	}
	return s, nil
}

func (t *Tracker) drop(pid pidns.HostPID) {
	if s := t.spaces[pid]; s != nil {
		s.close()
		delete(t.spaces, pid)
	}
}

// A space is one address space. Its descriptors stay with that address space
// even if the process executes another program.
type space struct {
	name         string
	id           uint64 // as in a stamp
	pid          pidns.HostPID
	tid          pidns.HostPID // of a thread that was alive when last seen
	pidfd        int
	pagemap, mem int
	uffd         userfault // negative if it is not tracked

	saved page.Ranges // at least the pages that are present in the last commit or the stage
	owed  page.Ranges // protected, but not staged since
	// doubted may hold such pages too, among others that may be whole reservations.
	doubted page.Ranges
	// filePages are the private pages of file mappings at the last pause.
	filePages digests

	memo memo
	heat heat

	recent  WorkingSet
	sampled time.Time
	// swapped is as of swapSampled, when the whole actor had swapSize bytes there.
	swapSize    int64
	swapped     chunkRuns
	swapSampled time.Time

	twinless bool   // The last twin could not be made.
	recopied uint64 // the bytes that cuts have copied while it was not tracked
}

func openSpace(p *tracee.Process) (*space, error) {
	s := &space{id: stampOf(p).id, pid: p.Tgid, tid: p.Pid, pidfd: -1, pagemap: -1, mem: -1, uffd: -1}
	var errs [3]error
	s.pidfd, errs[0] = unix.PidfdOpen(int(p.Tgid), 0)
	s.pagemap, errs[1] = openProc(p.Path("pagemap"))
	s.mem, errs[2] = openProc(p.Path("mem"))
	if err := errors.Join(errs[:]...); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *space) close() {
	for _, fd := range [...]int{int(s.uffd), s.pidfd, s.pagemap, s.mem} {
		if fd >= 0 {
			unix.Close(fd)
		}
	}
}

func (s *space) ownerExited() bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(s.pidfd), Events: unix.POLLIN}}, 0)
		if err != unix.EINTR {
			return err != nil || n > 0
		}
	}
}

func openProc(path string) (int, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", path, err)
	}
	return fd, nil
}

func pidDir(pid pidns.HostPID) string { return "/proc/" + strconv.Itoa(int(pid)) }

// tracked reports whether any mapping of a process is registered. The actor can
// have no userfaultfd of its own, and fork and exec leave nothing registered.
func tracked(dir string) (bool, error) {
	pagemap, err := openProc(dir + "/pagemap")
	if err != nil {
		return false, err
	}
	defer unix.Close(pagemap)
	return anyTracked(pagemap)
}

func anyTracked(pagemap int) (bool, error) {
	found, err := matches(pagemap, everywhere, query{all: isTracked, report: isTracked, limit: page.Size})
	return len(found) > 0, err
}

// armAbove is how much copying is worth a stop to avoid.
const armAbove = 4 << 20

// WorthArming returns the running processes whose writes are not tracked yet, if they are worth
// a stop for Arm. Without it, each cut copies all their memory in the pause.
func (t *Tracker) WorthArming(pids []pidns.HostPID) []pidns.HostPID {
	var sum uint64
	pids = t.unarmed(pids)
	for _, pid := range pids {
		sum += privateSize(pid)
		if s := t.spaces[pid]; s != nil {
			sum += s.recopied
		}
		if sum > armAbove {
			return pids
		}
	}
	return nil
}

// unarmed returns those of the running processes for which Arm would do something.
func (t *Tracker) unarmed(pids []pidns.HostPID) []pidns.HostPID {
	t.dropExited()
	armed := map[uint64]bool{}
	for _, s := range t.spaces {
		armed[s.id] = armed[s.id] || s.uffd >= 0
	}
	return slices.DeleteFunc(slices.Clone(pids), func(pid pidns.HostPID) bool {
		if s, id := t.spaces[pid], spaceID(pid); id != 0 && (s == nil || s.id != 0) {
			return armed[id]
		}
		is, err := tracked(pidDir(pid)) // This look waits for a process that is forking.
		return is || err != nil         // such as a zombie
	})
}

func (t *Tracker) dropExited() {
	for pid, s := range t.spaces {
		if s.ownerExited() {
			t.ended = append(t.ended, s.name)
			t.drop(pid)
		}
	}
}

// reclaim has the spaces owe what the stage no longer has for them, and frees what it has for those that have ended.
func (t *Tracker) reclaim() {
	for _, s := range t.spaces {
		if lost := t.stage.Reclaim(s.name); len(lost) > 0 {
			s.owed = s.owed.Union(lost)
		}
	}
	for _, name := range t.ended {
		t.stage.Reset(name)
	}
	t.ended = nil
}

// Arm starts tracking the stopped processes. It briefly opens a descriptor in
// each. An error leaves some of them unarmed, which only costs time.
func (t *Tracker) Arm(procs []*tracee.Process) error {
	groups := byAddressSpace(procs)
	armed := make([]*space, len(groups))
	err := parallel.All(len(groups), func(i int) error {
		p := groups[i][0]
		if already, err := tracked(pidDir(p.Pid)); already || err != nil {
			return err
		}
		s, err := t.succeed(p)
		if err != nil {
			return err
		}
		if err := s.arm(p); err != nil {
			s.close()
			return fmt.Errorf("track memory of pid %d: %w", p.NSPid, err)
		}
		armed[i] = s
		return nil
	})
	for _, s := range armed {
		if s != nil {
			t.keep(s)
		}
	}
	return err
}

// arm gives the space a userfaultfd, and registers one mapping so that tracked sees it.
func (s *space) arm(p *tracee.Process) error {
	if err := s.takeUserfault(p); err != nil {
		return err
	}
	vmas, err := readMaps(p.Path("maps"))
	if err != nil {
		return err
	}
	for _, v := range slices.Backward(without(vmas, p.Reserved())) {
		if v.Kind == Anonymous && s.register(v.span()) == nil {
			return nil
		}
	}
	return errors.New("no mapping can be tracked")
}

func (s *space) takeUserfault(p *tracee.Process) (err error) {
	s.uffd, err = takeUserfault(p, 0)
	return err
}

// register starts tracking r with every page counted as written. The process must be stopped: the kernel splits any
// mapping at the edges of r. A mapping that mremap has moved may have brought protection along that says nothing about its new place.
func (s *space) register(r page.Range) error {
	if err := s.uffd.register(r); err != nil {
		return err
	}
	if s.uffd.unprotect(r) != nil {
		s.doubted = s.doubted.Union(page.Ranges{r}) // its mappings changed in between
	}
	return nil
}

// byAddressSpace groups the processes that share an address space, keeping their order.
func byAddressSpace(procs []*tracee.Process) (groups [][]*tracee.Process) {
	first, index := tracee.Sharing(hostproc.AddressSpace, procs), map[*tracee.Process]int{}
	for _, p := range procs {
		if head := first[p]; head != nil {
			groups[index[head]] = append(groups[index[head]], p)
		} else {
			index[p], groups = len(groups), append(groups, []*tracee.Process{p})
		}
	}
	return groups
}
