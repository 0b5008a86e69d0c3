package placement

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/lease"
)

const (
	// reachable is the age of a worker's last renewal up to which it gets commands.
	reachable = 2500 * time.Millisecond
	// Remembered is how long a worker that is down stays listed, and cordoned if it is.
	Remembered = 24 * time.Hour
)

// A NodeRecord is a worker's entry in the index.
type NodeRecord struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	Cordoned bool   `json:"cordoned,omitempty"`
	// Cordon tells its last cordon from every other.
	Cordon uint64 `json:"cordon,omitempty"`
	// Next says that it is next in line for a drain.
	Next bool `json:"next,omitempty"`
	// Zone names the workers that may fail with it. Without one it is taken to fail alone.
	Zone string `json:"zone,omitempty"`
	// Processor names the kind that its features describe.
	Processor string `json:"processor,omitempty"`
}

type node struct {
	NodeRecord
	Capacity
	features string
	// usual is what an actor here is taken to need until it is reported.
	usual string
	// silentAt, unless it is 0, is since when it has missed its renewals.
	silentAt time.Duration
	// current is the lease that it last renewed, and tenures all that have not ended.
	current *tenure
	tenures []*tenure

	// The load that it reported, and what is on its way there.
	memory, incomingMemory int64
	incomingSwap           int64
	incomingDisk           int64
	cpu                    float64
	hot, incomingHot       int
	incoming, outgoing     int
	// slots counts the actors that may have each slot, of those that run here or are on their way.
	slots map[int]int
	// left holds the actors that a drain took from it and that do not run yet.
	left  actorSet
	probe probe
	// cuts holds the actors whose newest provisional cut it has. It was last heard without a cordon at undrainedAt.
	cuts        actorSet
	undrainedAt time.Duration
	// forwarded is from its last report, which came at the time forwardedAt.
	forwarded   []Forwarded
	forwardedAt time.Duration
	// hidden says that no gateway reaches it, and shunned that its published actors should leave for that.
	hidden, shunned bool
	// cleared says that it is being emptied for a large actor, which it next may be at clearableAt.
	cleared     bool
	clearableAt time.Duration
	// graceEnds, if not 0, is until when its last restart has taken, or may take by its announcement.
	graceEnds time.Duration
	// sick says that its actors should leave for its Fault, since sickAt.
	sick   bool
	sickAt time.Duration
	// provenAt is when it will have been without a Fault for long enough to be worth another's unsaved work.
	provenAt time.Duration
	// promised has the actors that were expelled from other workers because this one had room.
	promised actorSet
	// shunUntil is set when it fails a command.
	shunUntil time.Duration
	// doubtUntil is set when a start fails there. A worker that can restore nothing stays empty, and would draw every move.
	doubtUntil time.Duration
	// slowUntil is set when it loses a race, and while its actors go unsaved. It is the last choice until then.
	slowUntil time.Duration
	// reachedAt is when it last reached the store, or most others did not either.
	reachedAt time.Duration
	// lacksStore says that this was long ago. It could commit no cut that it follows.
	lacksStore bool
	// storeAwayAt is when it last said that it cannot reach the store.
	storeAwayAt time.Duration
	// These count the instances that it reports so. Working ones are busy or hot.
	unsaved, late, working int
	// reliefAt is when an actor may next be moved for its strain.
	strain   strain
	reliefAt time.Duration
	// restUntil is when its drain may look for a target again.
	restUntil time.Duration
	// evict is how a forced drain ends its instances, since evictAt.
	evict               Kind
	evictAt             time.Duration
	revokeAt, revokedAt time.Duration
	revokes             int
}

// A tenure is one lease of a node, with the actors that depend on it.
type tenure struct {
	owner         lease.Owner
	node          *node
	state         lease.State
	heard         time.Duration
	version       uint64
	running, held actorSet
	// standbys holds the actors that it has been asked to keep a frozen copy of.
	standbys actorSet
	// cuts is the Held of its last report.
	cuts []Instance
	// drops wait for it to be heard again.
	drops []Command
	// watched, once it has reported, is from when on the term knows of every instance that it has lost.
	watched *time.Duration
	// spent has the epochs that it will never run again, by ID.
	spent map[string]Instance
	// kept is from its last report.
	kept []string
	// silent says that it has missed renewals, and covered that its actors may have standbys for that.
	silent, covered bool
	// involved holds the actors with a command that this lease carries out or receives.
	involved actorSet
	// These are from its last report.
	cordon              *uint64
	arriving, instances []Instance
	anyStuck            bool
	// listed has the actors of that report. Workers list them in order, so the next finds most of its own here.
	listed []listing
	// sightAgainAt is from when on a report of changes has all its instances taken.
	sightAgainAt time.Duration
}

type listing struct {
	id    string
	actor *actor
}

// Capacity is what a worker has to offer.
type Capacity struct {
	Memory, MemoryFree int64
	// SwapFree is its room for the cold pages of further actors.
	SwapFree int64
	// Disk is zero if the worker does not say. DiskFree is the room for further actors' files.
	Disk, DiskFree int64
	CPUs           int
	// Load is the share of its processors' time that has of late been used, or withheld by its host. It is zero if the worker does not say.
	Load float64
	// StoreAway says that it cannot reach the store.
	StoreAway bool
	// Fault, unless it is empty, says why it should have no actors, in words that follow its name.
	Fault string
	// Stalled, if the Fault is that its disk finishes no write, is for how long.
	Stalled time.Duration
	// Leaving says that its host is shutting down. Unlike a cordon, that ends with the worker's process.
	Leaving bool
	// Version is that of its build.
	Version version.Version
}

// A Renewal is a worker's request to extend its lease.
type Renewal struct {
	Owner    lease.Owner
	Seq      uint64
	Address  string
	Zone     string
	Capacity Capacity
	// Report, and Features with it, is left out if the leader has the newest.
	Report   *Report
	Features string
	// ClusterVersion is the highest [Scheduler.Version] that the worker has been told of.
	ClusterVersion version.Version
	// Cordon is the last [Scheduler.CordonOf] that the worker has heard.
	Cordon uint64
	// Calm is for how long before Report the worker has had this lease, and lost no instance.
	Calm time.Duration
	// Restarting says that the worker takes no calls, as its process is ending or has yet to find the actors of the last.
	Restarting bool
}

// lacksDisk reports whether an actor's files would run out of room on the node.
func (n *node) lacksDisk(need int64) bool { return n.Disk > 0 && n.DiskFree-n.incomingDisk <= need }

// draining reports whether the node's actors should move away.
func (n *node) draining() bool { return n.Cordoned || n.Leaving }

// busy reports whether as many actors are on their way to the node as a drain would send.
func (n *node) busy() bool { return n.incoming >= n.arrivals() }

func (n *node) arrivals() int { return max(1, n.CPUs/coresPerArrival) }

func (s *Scheduler) node(name string) *node {
	n := s.nodes[name]
	if n == nil {
		n = &node{NodeRecord: NodeRecord{Name: name}, left: actorSet{}, promised: actorSet{}}
		s.nodes[name], s.nodeList = n, append(s.nodeList, n)
		s.expiry.Set(n, s.now+Remembered)
	}
	return n
}

// expireNodes forgets the workers that have long been down. One that was drained must be revoked first.
func (s *Scheduler) expireNodes() {
	for n, ok := s.expiry.Pop(s.now); ok; n, ok = s.expiry.Pop(s.now) {
		switch {
		case s.nodes[n.Name] != n:
		case n.Cordoned && len(n.tenures) == 0:
			s.ready.Retired = append(s.ready.Retired, n.Name)
			s.expiry.Set(n, s.now+time.Minute)
		default:
			s.Forget(n.Name)
		}
	}
}

// Forget drops a worker and its cordon, unless one of its leases has yet to end.
// It reports whether the worker is gone. One that renews a lease later is listed again.
func (s *Scheduler) Forget(name string) bool {
	n := s.nodes[name]
	if n != nil && len(n.tenures) == 0 {
		delete(s.nodes, name)
		s.nodeList = slices.DeleteFunc(s.nodeList, func(o *node) bool { return o == n })
		s.write(Write{Node: &n.NodeRecord, Delete: true})
	}
	return s.nodes[name] == nil
}

func (s *Scheduler) tenure(o lease.Owner) *tenure {
	t := s.terms[o]
	if t == nil {
		t = &tenure{owner: o, node: s.node(o.Node), state: s.grantor.State(s.now, o), running: actorSet{}, held: actorSet{}, involved: actorSet{}, standbys: actorSet{}}
		s.terms[o] = t
		if t.state != lease.Ended {
			t.node.tenures = append(t.node.tenures, t)
		}
	}
	return t
}

// drained reports whether a drain has left a lease nothing to run, so that its worker is expected to fall silent.
func (s *Scheduler) drained(o lease.Owner) bool {
	t := s.terms[o]
	return t != nil && t.node.draining() && len(s.unseen)+len(t.running)+len(t.held)+len(t.kept)+len(t.involved)+len(s.arriving(t)) == 0
}

// answers reports whether the worker behind a lease should take a command.
func (s *Scheduler) answers(t *tenure) bool {
	return t != nil && t.state == lease.Listed && t.version > 0 && t == t.node.current && s.now-t.heard < reachable
}

// Renew takes a renewal, which is granted if the state is Listed. For an
// Unlisted lease, pass its record to Observe and ask again. Version is that of
// the last report taken.
func (s *Scheduler) Renew(now time.Duration, r Renewal) (state lease.State, version uint64) {
	s.now = now
	if state = s.grantor.Renew(now, r.Owner, r.Seq); state != lease.Listed {
		return state, 0
	}
	t := s.tenure(r.Owner)
	n, answered, leaving, storeAway := t.node, s.answers(t), t.node.Leaving, t.node.StoreAway
	if n.current != t {
		n.shunUntil = 0
	}
	t.heard, n.current, n.Capacity, n.revokes = now, t, r.Capacity, 0
	if r.Restarting {
		n.graceEnds = max(n.graceEnds, now)
	}
	was := n.NodeRecord
	if unrecorded := n.Address == "" && n.Cordon == 0; unrecorded && r.Cordon > 1 && !n.Leaving { // Its cordon was lost with the index.
		n.Cordoned, n.Cordon = true, r.Cordon
	}
	if n.Address, n.Zone = r.Address, r.Zone; r.Report != nil {
		n.features, n.Processor = r.Features, s.processorOf(r.Features)
		if n.usual = r.Features; s.usual != nil {
			n.usual = s.usual(r.Features)
		}
	}
	if n.NodeRecord != was {
		s.write(Write{Node: new(n.NodeRecord)})
	}
	if !t.silent {
		n.silentAt = 0
	}
	if r.Report != nil {
		s.report(t, r.Report, false)
		t.watch(now - r.Calm)
	}
	s.raiseVersion(r.ClusterVersion)
	if !answered && s.answers(t) || leaving != n.Leaving {
		clear(s.noRoom)
		for a := range t.held {
			a.retryAt = 0
		}
		s.touchAll(t.running, t.held)
	} else if n.sheds() {
		s.touchAll(t.running)
	}
	s.diagnose(n)
	s.relieve(n)
	if n.StoreAway || storeAway {
		s.touchAll(t.involved)
		for _, a := range t.running.sorted() {
			if a.stuck != nil {
				s.touch(a)
			}
		}
	}
	return state, t.version
}

// Observe takes a node's record from the store, read for the lease o.
func (s *Scheduler) Observe(now time.Duration, o lease.Owner, r lease.Record) {
	s.now = now
	s.grantor.Observe(now, o, r)
	if n := s.nodes[o.Node]; n != nil {
		n.graceEnds = max(n.graceEnds, s.grantor.GraceEnds(now, o))
	}
	if prior := (lease.Owner{Node: o.Node, Lease: r.Prior}); s.terms[prior] != nil {
		s.grantor.Observe(now, prior, r)
	}
	s.tickLeases()
}

// touchAll begins with the hot actors that are to leave their worker. Their moves take longest, and until then their cuts fill the link that the others need.
func (s *Scheduler) touchAll(sets ...actorSet) {
	for _, set := range sets {
		sorted := set.sorted()
		for _, a := range sorted {
			if a.hot && a.at != nil && a.at.node.shedding(a) {
				s.touch(a)
			}
		}
		for _, a := range sorted {
			s.touch(a)
		}
	}
}

func (s *Scheduler) tickLeases() {
	checks, changes := s.grantor.Tick(s.now)
	s.failovers.hearSilences()
	s.ready.Checks = append(s.ready.Checks, checks...)
	s.ready.Leases = append(s.ready.Leases, changes...)
	for _, c := range changes {
		t := s.tenure(c.Owner)
		switch t.state = c.State; t.state {
		case lease.Listed:
			s.write(Write{Lease: &t.owner})
		case lease.Closing:
			s.write(Write{Lease: &t.owner, Delete: true})
			delete(s.awaited, t.owner)
		case lease.Ended:
			s.end(t)
		}
	}
}

// end frees every actor that waited for a lease.
func (s *Scheduler) end(t *tenure) {
	s.failovers.leaseEnded(t)
	t.node.tenures = slices.DeleteFunc(t.node.tenures, func(o *tenure) bool { return o == t })
	s.expiry.Set(t.node, s.now+Remembered)
	s.setKept(t, nil)
	t.listed = nil
	for _, a := range t.involved.sorted() {
		if a.command.worker == t {
			s.abandon(a)
		}
	}
	for _, a := range t.running.sorted() {
		s.locate(a, nil)
	}
	for _, a := range t.held.sorted() {
		s.hold(a, nil)
		if a.retryAt, a.failures, a.reason = 0, 0, ""; !s.awaitsEnd(a, t) || a.readAt < t.node.silentAt {
			a.head = nil
		}
		s.touch(a)
	}
}

// revoke frees an actor from a worker that keeps its lease alive and does
// nothing for the actor, such as one that reaches only the store.
func (s *Scheduler) revoke(t *tenure) {
	if s.answers(t) && t.node.StoreAway {
		return // It could open no other lease, and would lose all its actors.
	}
	s.seal(t)
}

// seal revokes a lease, unless it is silent: the grantor ends those itself, at the rate to which it limits failovers.
func (s *Scheduler) seal(t *tenure) {
	if n := t.node; t.state < lease.Closing && !t.silent && s.now >= n.revokeAt {
		n.revokedAt, n.revokeAt = s.now, s.now+patience<<min(n.revokes, 5)
		n.revokes++
		s.grantor.Revoke(t.owner)
	}
}
