// Package status sums up how well actors are protected, and shows that as a web page.
package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// MaxActors bounds the actors that an overview names.
const MaxActors = 50

// RiskOf returns the risk of one actor.
func RiskOf(a *v1.Actor) *v1.Risk {
	return &v1.Risk{Unsaved: exposed(a), MostAtRisk: exposed(a), Oldest: a.CheckpointAge, Pause: a.Usage.GetLastPause()}
}

// exposed returns what an actor would lose if only its worker died.
func exposed(a *v1.Actor) *durationpb.Duration { return cmp.Or(a.FollowerAge, a.CheckpointAge) }

// Add returns the risk of two groups of actors together. Either may be nil.
func Add(a, b *v1.Risk) *v1.Risk {
	return &v1.Risk{
		Unsaved:      durationpb.New(a.GetUnsaved().AsDuration() + b.GetUnsaved().AsDuration()),
		MostAtRisk:   durationpb.New(max(mostAtRisk(a), mostAtRisk(b))),
		Oldest:       durationpb.New(max(a.GetOldest().AsDuration(), b.GetOldest().AsDuration())),
		Pause:        durationpb.New(max(a.GetPause().AsDuration(), b.GetPause().AsDuration())),
		Blocked:      a.GetBlocked() + b.GetBlocked(),
		Unrestorable: a.GetUnrestorable() + b.GetUnrestorable(),
	}
}

// mostAtRisk also serves for a worker of version 6, which tells only of commits.
func mostAtRisk(r *v1.Risk) time.Duration {
	return cmp.Or(r.GetMostAtRisk(), r.GetOldest()).AsDuration()
}

// AtRisk says how much work could be lost.
func AtRisk(r *v1.Risk) string {
	if r.GetUnrestorable() == 0 {
		return Span(r.GetUnsaved())
	}
	return fmt.Sprintf("%s, and the processes of %d that cannot be restored", Span(r.Unsaved), r.Unrestorable)
}

// Problem says what is wrong with an actor, or returns "".
func Problem(a *v1.Actor) string { return cmp.Or(a.LastError, a.Reason) }

// Shortages says what memory the workers lack, now or after the loss of a zone.
func Shortages(o *v1.OverviewResponse) (all []string) {
	if missing := o.GetMemoryMissingBytes(); missing > 0 {
		all = append(all, size(missing)+" for the actors that are pending")
	}
	zones := o.GetZoneMemoryMissingBytes()
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		if zones[zone] > 0 {
			all = append(all, size(zones[zone])+" to outlive the loss of "+zone)
		}
	}
	return all
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// Worst sorts actors, those most in need of attention first, and returns up to MaxActors.
func Worst(actors []*v1.Actor) []*v1.Actor {
	troubled := func(a *v1.Actor) int { return min(len(Problem(a)), 1) }
	slices.SortFunc(actors, func(a, b *v1.Actor) int {
		return cmp.Or(troubled(b)-troubled(a), cmp.Compare(exposed(b).AsDuration(), exposed(a).AsDuration()), cmp.Compare(a.Id, b.Id))
	})
	return actors[:min(len(actors), MaxActors)]
}

// Warning begins the detail of a node that needs attention, though it may be ready.
const Warning = "warning: "
