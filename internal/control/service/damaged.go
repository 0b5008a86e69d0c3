package service

import (
	"context"
	"slices"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
)

// listDamaged returns those of the caller's actors of which only a damaged head tells.
func listDamaged(ctx context.Context, s leader.State) (actors []*v1.Actor) {
	named, _ := s.DamagedActors()
	for _, a := range named {
		if !caller.IsTenant(ctx) || spec.Tenant(a.Name) == caller.Tenant(ctx) {
			actors = append(actors, describeDamaged(a))
		}
	}
	slices.SortFunc(actors, func(a, b *v1.Actor) int { return strings.Compare(a.Name, b.Name) })
	return actors
}

func describeDamaged(a leader.DamagedActor) *v1.Actor {
	return &v1.Actor{Id: a.ID, Name: a.Name, State: string(placement.StateUnreachable), Reason: "its head is damaged", LastError: a.Error(), GenerationUnknown: true}
}
