package life

import (
	"cmp"
	"slices"
	"time"
)

// If no place has been taken for placePatience, a tenant that has none gets one more than there are.
const placePatience = 5 * time.Second

// places bounds the restores from the store that are under way, and shares them among tenants.
//
// A tenant that is alone gets all the usual ones. Its restores may take minutes and cannot be taken back, so there are as many again
// in reserve, for tenants that have fewer than another. See journal/bugs/guards-starts-delay-failovers.md.
//
// Failovers have places of their own, shared in the same way, so that none waits behind what users start.
type places struct {
	usual, used int
	// held counts them by tenant.
	held map[string]int
	// waiting has the actors that found none, in the order of their coming. Freed says that one has been left since those last asked.
	waiting []*life
	freed   bool
	// lastTaken is when an actor last got one.
	lastTaken time.Duration
}

// admits reports whether a tenant may have a further place.
func (p *places) admits(now time.Duration, tenant string) bool {
	if p.used < p.usual || p.held[tenant] == 0 && now >= p.lastTaken+placePatience {
		return true
	}
	own, most := p.held[tenant], 0
	for _, held := range p.held {
		most = max(most, held)
	}
	return own+1 < most && own < 2*p.usual-p.used // So it leaves half of the reserve to the next.
}

// fill gives the places that have been left to those who wait, and first to the tenant that has the fewest.
func (p *places) fill() {
	for p.freed && len(p.waiting) > 0 {
		l := slices.MinFunc(p.waiting, func(a, b *life) int { return cmp.Compare(p.held[a.tenant], p.held[b.tenant]) })
		if !p.admits(l.node.now, l.tenant) {
			p.askAgain(l)
			break
		}
		p.waiting = slices.DeleteFunc(p.waiting, func(other *life) bool { return other == l })
		l.advance()
	}
	p.freed = false
}

// askAgain has an actor that found no place do so once its tenant's patience is over.
func (p *places) askAgain(l *life) {
	if p.held[l.tenant] == 0 && l.state == Gone {
		l.node.timers.Set(l, p.lastTaken+placePatience)
	}
}

// needsPlace reports whether o would restore from the store. A move has its state here already, and its actor is stopped.
func (l *life) needsPlace(o *Order) bool {
	return l.state == Gone && (o.Kind == Start && !o.Handed || o.Kind == Prepare && o.Cut.Generation == 0)
}

func (l *life) takePlace(o *Order) bool {
	p := &l.node.places
	if o.Failover || o.Kind == Prepare {
		p = &l.node.failovers
	}
	if l.tenant = o.Tenant; !p.admits(l.node.now, l.tenant) {
		p.askAgain(l)
		if !slices.Contains(p.waiting, l) {
			p.waiting = append(p.waiting, l)
		}
		return false
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(other *life) bool { return other == l })
	p.lastTaken = l.node.now
	p.used++
	p.held[l.tenant]++
	l.place = p
	return true
}

func (l *life) leavePlace() {
	p := l.place
	if p == nil {
		return
	}
	l.place, p.freed = nil, true
	p.used--
	if p.held[l.tenant]--; p.held[l.tenant] == 0 {
		delete(p.held, l.tenant)
	}
}
