package placement

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// The limit on failovers guards against a leader that hears badly, or a blip that silences many workers. A zone that
// stays silent while the others are heard is neither, and would take 40 s to pass that limit. See journal/lost-zone.md.

const (
	// zoneDoubt is for how long three quarters of a zone's workers must have been silent for it to count as lost. Its actors get standbys after zoneAlarm.
	zoneAlarm, zoneDoubt = 500 * time.Millisecond, 4 * time.Second
	// Those are made for zoneMemory, and then not for alarmRest, so that a zone which flaps does not keep the others rebuilding.
	alarmRest = 10 * time.Minute
	// zoneStrain is for how long the other zones' workers are then expected to be late.
	zoneStrain = 30 * time.Second
	// zoneMemory is for how long a dead worker is still counted among those of its zone.
	zoneMemory = time.Minute
	// surveyLife is for how long a survey is used, so that no event costs a visit to every worker.
	surveyLife = 100 * time.Millisecond
)

// A survey is what holds of the fleet as a whole.
type survey struct {
	until time.Duration
	// room is the memory that workers have for further actors, less what has been sent to them since.
	room int64
	// offers counts the workers that have any.
	offers int64
	// heard counts the workers that answer, and saving those of them that are well and have their actors saved.
	heard, saving int
	// failing names the zone that has raised an alarm, and lost the one that counts as lost. Either may be empty.
	failing, lost string
	// sluggish has the zones in which over a third of the workers, and three or more, have lagged.
	sluggish map[string]bool
	// fill has, by zone, the mean share of their memory that the workers' actors take.
	fill map[string]float64
	// followers is filled when it is first needed.
	followers []candidate
}

type attendance struct {
	all, heard, missed, gone, slow int
	// fill adds up that of those that are heard.
	fill float64
}

func (s *Scheduler) survey() *survey {
	if s.now < s.fleet.until {
		return &s.fleet
	}
	s.fleet = survey{until: s.now + surveyLife, sluggish: map[string]bool{}, fill: map[string]float64{}}
	var total attendance
	zones := map[string]*attendance{}
	for _, n := range s.nodeList {
		if offer := s.offer(n); offer > 0 {
			s.fleet.room, s.fleet.offers = s.fleet.room+offer, s.fleet.offers+1
		}
		heard, silent := s.answers(n.current) && !n.current.silent, s.now-n.silentAt
		if n.draining() && !heard || len(n.tenures) == 0 && (n.silentAt == 0 || silent > zoneMemory) {
			continue
		}
		if heard {
			if s.fleet.heard++; n.saves() {
				s.fleet.saving++
			}
		}
		// A lost zone keeps the leader from some of the others' renewals.
		heard = heard || slices.ContainsFunc(n.tenures, func(t *tenure) bool { return s.grantor.Beats(s.now, t.owner) })
		if zones[n.Zone] == nil {
			zones[n.Zone] = &attendance{}
		}
		if s.now < n.slowUntil {
			zones[n.Zone].slow++
		}
		for _, count := range [...]*attendance{&total, zones[n.Zone]} {
			if count.all++; heard {
				count.heard, count.fill = count.heard+1, count.fill+n.fill(0)
			} else if n.silentAt != 0 && silent >= zoneAlarm {
				if count.missed++; silent >= zoneDoubt {
					count.gone++
				}
			}
		}
	}
	for name, z := range zones {
		s.fleet.fill[name] = z.fill / float64(max(z.heard, 1))
		s.fleet.sluggish[name] = z.slow >= 3 && 3*z.slow > z.all
		others, heard := total.all-z.all, total.heard-z.heard
		if 10*heard < 9*others || 2*others < z.all || z.all <= s.share() {
			continue
		}
		if 4*z.missed >= 3*z.all {
			s.fleet.failing = max(s.fleet.failing, name)
		}
		if 4*z.gone >= 3*z.all {
			s.fleet.lost = max(s.fleet.lost, name)
		}
	}
	if zone := s.fleet.failing; zone != "" {
		if zone != s.loss.zone || s.now > s.loss.last+zoneMemory {
			s.loss = zoneLoss{zone: zone, first: s.now}
		}
		s.loss.last = s.now
	}
	return &s.fleet
}

// A zoneLoss has the times at which a zone was first and last seen to fail.
type zoneLoss struct {
	zone        string
	first, last time.Duration
}

// strained reports whether a worker is taking over a lost zone's actors. It then has fewer controllers and a
// store that is electing to renew with, and to take it for dead would add to the others' load.
func (s *Scheduler) strained(o lease.Owner) bool {
	n := s.nodes[o.Node]
	return s.loss.zone != "" && s.now < s.loss.first+zoneStrain && n != nil && n.Zone != s.loss.zone
}

// offer returns the memory that a worker has for actors that fail over.
func (s *Scheduler) offer(n *node) int64 {
	if s.misfit(n, need{memory: leastMemory}) != "" {
		return 0
	}
	return n.room()
}

// spare reports whether a lease may be sealed beyond the limit on failovers.
func (s *Scheduler) spare(o lease.Owner) bool {
	n := s.nodes[o.Node]
	return s.drained(o) || n != nil && n.Zone != "" && n.Zone == s.survey().lost
}

// alarmed reports whether a silent worker's actors may have standbys beyond the limit on those.
func (s *Scheduler) alarmed(n *node) bool {
	if fleet := s.survey(); n.Zone == "" || n.Zone != fleet.failing || n.Zone == fleet.lost { // A Start would follow at once.
		return false
	}
	if s.alarmAt == 0 || s.now >= s.alarmAt+alarmRest {
		s.alarmAt = s.now
	}
	return s.now < s.alarmAt+zoneMemory
}

// A Shortage is the memory that the fleet lacks. Room that is left in pieces too small for an actor makes it more.
type Shortage struct {
	// Pending is that of the actors for which no worker has been found.
	Pending int64
	// Zones has what would be missing if a zone were lost, for each. It is empty if all workers are in one.
	Zones map[string]int64
}

// Shortage visits every worker.
func (s *Scheduler) Shortage(now time.Duration) Shortage {
	s.now = now
	var room int64
	zones := map[string]int64{}
	for _, n := range s.nodeList {
		if s.answers(n.current) {
			offer := s.offer(n)
			room += offer
			zones[n.Zone] += n.memory + offer
		}
	}
	if len(zones) == 1 {
		clear(zones)
	}
	delete(zones, "")
	for name, lost := range zones {
		zones[name] = max(0, lost-room)
	}
	return Shortage{s.pending(), zones}
}
