package leader

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// maxSightings bounds what is remembered of one actor. Its head dates the losses that came earlier.
const maxSightings = 8

// An epochLog remembers, by actor, from when on this leader or an earlier one has known that its earlier epochs were over.
type epochLog map[string]*actorEpochs

type actorEpochs struct {
	sightings []sighting
	// unsettled says that the actor neither runs nor rests.
	unsettled bool
	// wish, unless it is 0, names a rollback or restart that an earlier leader had done with by wishedBy.
	wish     uint64
	wishedBy time.Time
}

// A sighting says that at some time the actor had got over the losses of all epochs before this one.
type sighting struct {
	epoch uint64
	at    time.Time
}

// note takes an actor's present state. It reports whether the actor runs in a new epoch, of which only a write of its record would tell the next leader.
func (log epochLog) note(v placement.View) (news bool) {
	switch rests := v.Phase == placement.Suspended || v.Phase == placement.Exited; {
	case v.Address != "":
		return log.settle(v.ID, v.Epoch) && v.Epoch > 1
	case !rests:
		log.of(v.ID).unsettled = true
	case v.Epoch != 0:
		log.settle(v.ID, v.Epoch+1)
	}
	return false
}

// bequeath puts an actor's last sighting in a record that is about to be written.
func (log epochLog) bequeath(r *placement.Record) {
	if a := log[r.ID]; a != nil && len(a.sightings) > 0 {
		last := a.sightings[len(a.sightings)-1]
		r.Settled = placement.Settled{Epoch: last.epoch, For: time.Since(last.at)}
	}
}

// inherit takes a record that an earlier leader had written by some time. An actor that rests, or whose worker is away, has no uptime to date its losses.
func (log epochLog) inherit(r placement.Record, by time.Time) {
	if r.RollbackID != 0 && r.Rollback == 0 && !r.Undoing {
		a := log.of(r.ID)
		a.wish, a.wishedBy = r.RollbackID, by
	}
	if r.Settled.Epoch != 0 {
		log.of(r.ID).add(sighting{r.Settled.Epoch, by.Add(-r.Settled.For)})
	}
	if (r.Phase == placement.Suspended || r.Phase == placement.Exited) && r.Reached.Epoch != 0 {
		log.of(r.ID).add(sighting{r.Reached.Epoch + 1, by})
	}
}

func (log epochLog) of(id string) *actorEpochs {
	if log[id] == nil {
		log[id] = &actorEpochs{}
	}
	return log[id]
}

func (log epochLog) settle(id string, epoch uint64) (news bool) {
	a := log.of(id)
	a.unsettled = false
	return a.add(sighting{epoch, time.Now()})
}

// add keeps a sighting, and reports that, unless it is of a known epoch.
func (a *actorEpochs) add(s sighting) bool {
	n := len(a.sightings)
	if n > 0 && a.sightings[n-1].epoch >= s.epoch {
		return false
	}
	a.sightings = append(a.sightings[max(0, n+1-maxSightings):], s)
	return true
}

// at returns the first epoch of an actor whose loss can have been under way at that time or later. It is 0 if nothing is known.
func (log epochLog) at(id string, when time.Time) uint64 {
	if a := log[id]; a != nil {
		for _, s := range slices.Backward(a.sightings) {
			if !s.at.After(when) {
				return s.epoch
			}
		}
	}
	return 0
}

// changedSince returns the actors that have not stayed in one epoch since that time.
func (log epochLog) changedSince(when time.Time) (ids []string) {
	for id, a := range log {
		if n := len(a.sightings); a.unsettled || n > 0 && a.sightings[n-1].at.After(when) {
			ids = append(ids, id)
		}
	}
	return ids
}
