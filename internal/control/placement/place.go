package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// So many workers that fit are compared for one actor. Few scatter the actors of a dead worker, which then
	// restore side by side. A move is in no hurry, and must find the few empty workers of an upgrade.
	candidates, moveCandidates = 16, 256
	// warmth is how much more load is worth it for a worker that has the actor's data.
	// A failover is in more of a hurry than a resume, and puts up with one more hot neighbour. A busy actor's puts up with any load.
	warmth, failoverWarmth, hotWarmth = 0.5, 1.5, 100
	// leastMemory is what an actor is taken to need until it reports more.
	leastMemory = 64 << 20
	// A new actor is refused unless some worker has the reserve, a percentage of its memory, left. So
	// a full fleet still has room for the actors of that share of its workers, drained or dead.
	defaultReserve = 5
	// doubt is how long after a failed start a worker is the last choice for a move.
	doubt = 5 * time.Minute
)

// noRoom remembers for a moment that nothing of some size fits, so that a crowd
// of pending actors does not make a search each.
type noRoom struct {
	memory, cold int64
	until        time.Duration
	reason       error
}

// A kind is what a worker must be, whatever its load.
type kind struct {
	features string
}

// A need is what an actor asks of a worker.
type need struct {
	kind
	memory, disk int64
	// cold is what it needs beyond memory, in swap or else in memory too.
	cold int64
	hot  bool
	// fresh says that it is a new actor, and may not have the reserve.
	fresh bool
	// resident says that it is in the worker's memory already.
	resident bool
	// anywhere says that it is brief, and may go to a worker that is being drained.
	anywhere bool
	// proven says that the worker must have had no fault of late, and have room beside what it has promised.
	proven bool
	// outsize says that it has outgrown every worker's memory setting. It then gets a worker to itself.
	outsize bool
	// published says that gateways must reach it.
	published bool
	// scatters says that it is one of many that are restored at once.
	scatters bool
	// not is the worker that it is leaving.
	not *node
	// warm is the worker on which it was suspended, or its follower. That may have its data.
	warm   *node
	warmth float64
	avoid  []*node
	slots  []int
}

func (a *actor) need() need {
	n := need{memory: max(a.memory, leastMemory), cold: a.cold, disk: a.disk, hot: a.hot, avoid: a.failedOn, published: len(a.Spec.Ports) > 0}
	n.slots = a.slots()
	if a.at != nil {
		n.features, n.not = cmp.Or(a.needs, a.at.node.usual), a.at.node
	} else if a.head != nil {
		n.features = a.head.Needs
		if a.head.Phase == Suspended {
			n.warm, n.warmth = a.lastOn, warmth
		}
	}
	return n
}

const unanswering = "does not answer"

// misfit says why a worker cannot take an actor, or returns "".
func (s *Scheduler) misfit(n *node, need need) string {
	switch {
	case n == need.not && !n.draining() && !n.hidden && n.Fault == "":
		return "already runs it"
	case len(n.tenures) == 0:
		return "is down"
	case !s.answers(n.current) || n.current.silent:
		return unanswering
	case s.tooOld(n):
		return "runs a release that is too old for it"
	case n.Cordoned && !need.anywhere:
		return "is cordoned"
	case n.Leaving:
		return "is shutting down"
	case n.Fault != "":
		return n.Fault
	case need.proven && s.now < n.provenAt:
		return "has only just recovered"
	case n.current.closed() && !need.anywhere: // It has yet to hear of the cordon's end.
		return unanswering
	// An actor that runs has much to lose on a doubtful worker. One that does not may as well try.
	case need.not != nil && n.StoreAway:
		return "cannot reach the store"
	case need.not != nil && need.published && n.hidden:
		return "cannot be reached by any gateway"
	case need.not != nil && s.now < n.shunUntil:
		return "has left a command unanswered"
	case (need.not != nil || need.fresh) && n.lacksDisk(need.disk):
		return "has too little free disk"
	case need.outsize && (!n.vacant() || n.promisedMemory() > 0):
		return "has less memory than it needs, and takes it only when empty"
	case !need.resident && !need.outsize && n.room() < n.memoryFor(need),
		need.proven && !need.outsize && n.room()-n.promisedMemory() < n.memoryFor(need):
		return "has too little free memory"
	case need.fresh && n.room()-n.Memory*s.reserve/100 < need.memory:
		return "has too little free memory, beyond what it keeps for failovers"
	}
	if need.features != "" && need.features != n.features {
		if missing := s.missing(need.features, n.features); len(missing) > 0 {
			return "lacks the features " + strings.Join(missing, ", ")
		}
	}
	return ""
}

// room returns the memory that a worker has for further actors, and capacity what it has when it is empty.
func (n *node) room() int64     { return n.MemoryFree - n.incomingMemory - n.Memory/50 }
func (n *node) capacity() int64 { return n.Memory - n.Memory/50 }

// swapFor returns how many of an actor's cold bytes a worker can put in swap, and memoryFor the memory that it then needs for all of the actor.
func (n *node) swapFor(cold int64) int64  { return max(0, min(cold, n.SwapFree-n.incomingSwap)) }
func (n *node) memoryFor(need need) int64 { return need.memory + need.cold - n.swapFor(need.cold) }

// cost ranks the workers that fit. Actors on their way count thrice, which scatters those of a dead node.
// Hot actors share a worker's bandwidth, so to one of them each other weighs as much as a full memory.
func (s *Scheduler) cost(n *node, need need) float64 {
	cost := float64(n.memory+n.incomingMemory)/float64(max(n.Memory, 1)) + n.cpu/float64(max(n.CPUs, 1)) +
		0.01*float64(len(n.current.running)+3*n.incoming)
	if need.scatters && n != need.warm { // Each restore takes about two processors. Otherwise an empty worker would get all that pass their followers over.
		cost += 2 * float64(n.incoming) / float64(max(n.CPUs, 1))
	}
	if s.now < n.shunUntil || s.slow(n) || n.StoreAway || need.published && n.hidden || need.not != nil && s.now < n.doubtUntil {
		cost += 1000
	}
	if n.strain == overloaded && n != need.warm {
		cost += 10 // That outweighs any load.
	}
	if need.not != nil && n.busy() {
		cost += 0.2 // A drain would wait for it.
	}
	if need.not != nil && n.Zone != need.not.Zone {
		cost += 0.1 // Within its zone it keeps its follower.
	}
	if n.lacksDisk(need.disk) {
		cost += 1000
	}
	if need.hot {
		cost += float64(n.hot + n.incomingHot)
	}
	if count := n.clashes(need.slots); count > 0 {
		cost += clashCost + 10*float64(count)
	}
	if n.Next || n.cleared && !need.outsize {
		cost += lastChoice
	}
	// The longer ago it failed there, the sooner it may try again.
	return cost + 1000*float64(slices.Index(need.avoid, n)+1)
}

// slow reports whether a worker is passed over for having lagged. Where many of a zone have, the rest would get all their actors, and lag too.
func (s *Scheduler) slow(n *node) bool {
	return s.now < n.slowUntil && !s.survey().sluggish[n.Zone]
}

// placeAnywhere is like place, but has no preference among the processors that fit.
func (s *Scheduler) placeAnywhere(need need) (*node, error) {
	if len(s.nodeList) == 0 {
		return nil, errors.New("no worker has joined: start one")
	}
	if known := s.noRoom[need.kind]; need.not == nil && !need.fresh && !need.anywhere && s.now < known.until && need.memory >= known.memory && need.cold >= known.cold {
		return nil, known.reason
	}
	if best := s.cheapest(need, func(*node) bool { return true }); best != nil {
		return best, nil
	}
	if !need.outsize && s.outgrown(need) {
		need.outsize = true
		return s.placeAnywhere(need)
	}
	reason := s.explain(need)
	if need.not == nil && !need.fresh && !need.proven {
		s.noRoom[need.kind] = noRoom{need.memory, need.cold, s.now + 200*time.Millisecond, reason}
	}
	return nil, reason
}

// cheapest returns the best of a sample of the workers that fit, or nil if none does.
func (s *Scheduler) cheapest(need need, among func(*node) bool) (best *node) {
	wanted, least := candidates, math.Inf(1)
	if need.not != nil {
		wanted = moveCandidates
	}
	if n := need.warm; n != nil && among(n) && s.misfit(n, need) == "" {
		best, least = n, s.cost(n, need)-need.warmth
	}
	for i := 0; i < len(s.nodeList) && wanted > 0; i++ {
		j := i + s.rand.IntN(len(s.nodeList)-i)
		s.nodeList[i], s.nodeList[j] = s.nodeList[j], s.nodeList[i]
		if n := s.nodeList[i]; among(n) && s.misfit(n, need) == "" {
			if !n.Next {
				wanted--
			}
			if cost := s.cost(n, need); cost < least {
				best, least = n, cost
			}
		}
	}
	return best
}

// explain names one worker for each reason not to fit.
func (s *Scheduler) explain(need need) error {
	names := map[string][]string{}
	for _, n := range s.nodeList {
		why := s.misfit(n, need)
		names[why] = append(names[why], n.Name)
	}
	var parts []string
	for why, nodes := range names {
		part := slices.Min(nodes) + " " + why
		if len(nodes) > 1 {
			part += fmt.Sprintf(" (and %d more)", len(nodes)-1)
		}
		parts = append(parts, part)
	}
	slices.Sort(parts)
	return fmt.Errorf("no worker fits: %s", strings.Join(parts, "; "))
}

// placeOn checks that the named worker fits, or chooses one if the name is empty.
func (s *Scheduler) placeOn(name string, need need) (*node, error) {
	if name == "" {
		return s.place(need)
	}
	why := "is no worker of this cluster"
	if n := s.nodes[name]; n != nil {
		why = s.misfit(n, need)
		if why == "" && need.not != nil && n != need.not && n.hasSlotOf(need.slots) {
			why = "runs an actor whose files have the same device numbers"
		}
		if why == "" {
			return n, nil
		}
	}
	return nil, fmt.Errorf("%.80s %s: choose another node", name, why)
}

// Reader returns the address of a worker that can open an actor's saved files.
func (s *Scheduler) Reader(now time.Duration) (string, error) {
	s.now = now
	n, err := s.place(need{memory: leastMemory, anywhere: true})
	if err != nil {
		return "", err
	}
	return n.Address, nil
}
