// Package placement decides where actors run: placement, failover, moves and drains.
//
// A [Scheduler] is the mind of one leader for one term, as a state machine
// without I/O. Heads are the truth. The index holds only names and wishes, and
// never where an actor is: workers report that. An actor that should run and
// that no worker reports has its head read, and is taken one step further from
// whatever the head says. So a new leader needs no record of work in progress.
//
// The caller passes in events, then calls [Scheduler.Ready] and carries out the
// result. Work is in proportion to the events, never to the number of actors.
package placement

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/google/btree"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/lease"
)

// A new leader waits warmup for the first reports, and then for as long as they come less than
// lull apart, up to a lease's length. Otherwise it would read the heads of all that a large fleet has yet to report.
const warmup, lull = 1500 * time.Millisecond, 500 * time.Millisecond

// Config is the start of a term.
type Config struct {
	Index Index
	// Missing names what a CPU with the features have lacks of needs.
	Missing func(needs, have string) []string
	// Processor names the kind of CPU that has those features. If it is nil, there is one kind.
	Processor func(features string) string
	// Usual, if not nil, leaves out of a worker's features those that an actor needs only once it has used them.
	Usual func(features string) string
	// Reserve is the percentage of each worker's memory that new actors leave for those that fail over or move. 0 means 5.
	Reserve int
	// BilledStore says that the store is another maker's. Every actor that changes is then ahead of it for most of the time.
	BilledStore bool
	// NearFollowers puts each follower in its actor's zone, and not in another.
	NearFollowers bool
	Seed          uint64
}

// An Index is what outlasts a term.
type Index struct {
	Actors []Record
	Nodes  []NodeRecord
	Leases []lease.Owner
	Halted bool
}

// A Write changes one entry of the index. One of its pointers is set.
type Write struct {
	Actor  *Record
	Node   *NodeRecord
	Lease  *lease.Owner
	Halted *bool
	Delete bool
}

// Ready is what the caller must do. It makes all writes in order, each on the
// condition that it still leads, and ends the term if one fails. It sends
// commands only after the writes of this and every earlier Ready.
type Ready struct {
	Writes   []Write
	Commands []Command
	// Abandoned holds the tokens of commands whose results no longer matter.
	Abandoned []uint64
	// Checks need not wait for the writes. Their results go to Observe.
	Checks []lease.Check
	// Changed holds the IDs of actors whose View may differ.
	Changed []string
	// Leases holds the leases that have a new state.
	Leases []lease.Change
	// Retired names the drained workers that have been down for [Remembered]. Revoke what they had by then, and call Forget.
	Retired []string
}

// A Scheduler is not safe for concurrent use. Its times are readings of one monotonic clock.
type Scheduler struct {
	missing   func(needs, have string) []string
	processor func(features string) string
	usual     func(features string) string
	rand      *rand.Rand
	grantor   *lease.Grantor
	now       time.Duration
	halted    bool
	reserve   int64
	// refusedUntil is refusalMemory after the last new actor for which no worker had room.
	refusedUntil time.Duration

	actors map[string]*actor // By ID.
	byName map[string]*actor
	names  *btree.BTreeG[string]
	census map[tally]int
	// slotUsers counts them by their own slot.
	slotUsers [spec.Slots]int
	unknown   actorSet // Those whose phase is not known yet.
	// unseen holds those that should have run as the term began, until a report or their head says where.
	unseen  actorSet
	timers  timers.Queue[*actor]
	dirty   []*actor
	toRead  []*actor
	reading int
	// answered counts the reads since one went unanswered, or none was under way.
	answered int
	tokens   uint64

	failovers *failovers

	nodes    map[string]*node
	nodeList []*node
	expiry   timers.Queue[*node]
	terms    map[lease.Owner]*tenure
	// keepers has those that have not ended and keep any actor.
	keepers []*tenure
	// awaited holds the listed leases that have not reported in this term.
	awaited       map[lease.Owner]bool
	began, warmAt time.Duration
	// version is the cluster's, and othersVersion the lowest among the nodes that are not workers.
	version, othersVersion version.Version
	noRoom                 map[kind]noRoom
	fleet                  survey
	// alarmAt, unless it is 0, is when a zone's actors were last given standbys.
	alarmAt time.Duration
	// loss is the last zone to have raised an alarm.
	loss zoneLoss
	// claims adds up the actors' by pace and stage.
	claims [idle + 1][unplaced + 1]int64
	// displaced counts the actors that are, and stormEnds is when a storm is over unless they are many again.
	displaced int
	// pressing counts those of them that were busy, and deferrals has the others that wait for those, oldest first.
	pressing  int
	deferrals []deferral
	stormEnds time.Duration
	// hidden is what Hide was last given.
	hidden []string
	// Only a share of the workers may be judged sick or be relieved of actors at once.
	sick, relieved ration
	clearing       clearing
	// bound has the lease that each stuck handover names, until the actor's head or its next instance has been seen.
	bound map[*actor]lease.Owner

	ready Ready
}

// New starts a term at now, which is after the election was won.
func New(now time.Duration, config Config) *Scheduler {
	s := &Scheduler{
		missing:   config.Missing,
		processor: config.Processor, usual: config.Usual,
		rand:    rand.New(rand.NewPCG(config.Seed, 0)),
		grantor: lease.NewGrantor(now, config.Index.Leases),
		now:     now,
		halted:  config.Index.Halted,
		reserve: int64(cmp.Or(config.Reserve, defaultReserve)),
		actors:  map[string]*actor{},
		byName:  map[string]*actor{},
		names:   btree.NewOrderedG[string](32),
		census:  map[tally]int{},
		unknown: actorSet{},
		unseen:  actorSet{},
		nodes:   map[string]*node{},
		terms:   map[lease.Owner]*tenure{},
		awaited: map[lease.Owner]bool{},
		began:   now,
		warmAt:  now + warmup,
		noRoom:  map[kind]noRoom{},
		bound:   map[*actor]lease.Owner{},
	}
	s.failovers = newFailovers(s, config)
	s.grantor.Spare, s.grantor.Strained = s.spare, s.strained
	for _, r := range config.Index.Nodes {
		s.node(r.Name).NodeRecord = r
	}
	for _, o := range config.Index.Leases {
		s.tenure(o)
		s.awaited[o] = true
	}
	for _, r := range config.Index.Actors {
		a := &actor{Record: r}
		s.add(a)
		if a.Phase != Removed {
			s.name(a)
		}
		if a.Phase == Running || a.Phase == Suspending {
			s.unseen[a] = struct{}{}
		}
		if a.Phase == Creating {
			s.setPhase(a, Removing) // The call that was creating it died with the last leader.
		}
		s.touch(a)
	}
	return s
}

// Warm reports whether the workers have had their chance to report.
func (s *Scheduler) Warm() bool { return len(s.awaited) == 0 }

// Next returns when Ready is next due, if no event comes first.
func (s *Scheduler) Next() time.Duration {
	if !s.Warm() {
		return min(s.warmAt, s.grantor.Next())
	}
	return min(s.timers.Next(), s.grantor.Next(), s.expiry.Next(), s.nextRelease())
}

// Ready lets time pass and returns what is to be done.
func (s *Scheduler) Ready(now time.Duration) Ready {
	s.now = now
	if now >= s.warmAt {
		clear(s.awaited)
	}
	s.tickLeases()
	s.expireNodes()
	if s.Warm() {
		for a, ok := s.timers.Pop(now); ok; a, ok = s.timers.Pop(now) {
			s.touch(a)
		}
		if s.releaseDeferred(); len(s.dirty) > leastStorm { // A new leader learns only now how many have no worker.
			for _, a := range s.dirty {
				s.countDisplaced(a)
			}
		}
		for i := 0; i < len(s.dirty); i++ {
			a := s.dirty[i]
			s.reconcile(a)
			a.dirty = false
			s.recount(a)
			s.reclaim(a)
			s.ready.Changed = append(s.ready.Changed, a.ID)
		}
		s.dirty = nil
		s.startReads()
		s.tickLeases()
	}
	ready := s.ready
	s.ready = Ready{}
	return ready
}

// touch has the next Ready look at an actor.
func (s *Scheduler) touch(a *actor) {
	if !a.dirty {
		a.dirty = true
		s.dirty = append(s.dirty, a)
	}
}

func (s *Scheduler) write(w Write) { s.ready.Writes = append(s.ready.Writes, w) }
