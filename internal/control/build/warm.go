package build

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/recipe"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A warm template's processes are a suspended actor, which its tags name and its actors are forks of. See journal/template-builds.md.

// checkWarm refuses a warm template whose actors would all start afresh.
func checkWarm(last *recipe.Stage, r *v1.BuildRequest) error {
	switch {
	case !r.Warm:
	case r.Start == "":
		return errors.New("a warm template needs a start command: give one")
	case last.HasCommand:
		return errors.New("a warm template can have no CMD or ENTRYPOINT: make that its start command")
	}
	return nil
}

// warmUp sets t.Warm to an actor that has become ready on t's image. No sweep removes that before [builder.release].
func (b *builder) warmUp(ctx context.Context, t *v1.Template, config spec.ImageConfig) error {
	tenant := caller.Tenant(ctx)
	t.Warm = spec.WarmPrefix + keyOf(t.Image, t.MemoryBytes, t.Cpus)[:32]
	name := spec.Qualify(tenant, t.Warm)
	end, err := b.sweeps.Lock(ctx, tenant)
	if err != nil {
		return err
	}
	b.untagged.Store(b, name)
	end()
	if v, err := b.config.Term.Lookup(ctx, name); err == nil && v.Phase == placement.Suspended {
		return nil
	}
	b.log.note("saving the started processes")
	// Its actors have the usual disk, whatever the steps have needed.
	if err := b.tryStart(ctx, t.Image, 0, config); err != nil {
		return err
	}
	err = b.repeat(ctx, func() error {
		err := b.config.Host.Fork(ctx, &v1.ForkRequest{Name: spec.Qualify(tenant, actorName(b.request.RequestId)), NewName: name, Suspended: true, Lifetime: durationpb.New(0)})
		if connect.CodeOf(err) == connect.CodeAlreadyExists { // Another build has made the same.
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("save the started processes: %w", err)
	}
	return nil
}

// release follows a build's end, and removes what its tags have named before, or what it has made in vain.
func (b *builder) release(ctx context.Context) {
	b.untagged.Delete(b)
	b.sweep(ctx, caller.Tenant(ctx))
}

// warmActors returns the qualified names of a tenant's, or of all tenants'.
func (s *Service) warmActors(tenant string, all bool) map[string]bool {
	names, after := map[string]bool{}, spec.WarmPrefix
	if all {
		after = ""
	}
	s.config.Term.Read(func(state leader.State) {
		for v := range state.Actors(tenant, after, all) {
			if spec.IsWarm(v.Spec.Name) {
				names[v.Spec.Name] = true
			} else if !all && spec.Bare(v.Spec.Name) > spec.WarmPrefix+"\xff" {
				return
			}
		}
	})
	return names
}

// sweep removes a tenant's warm actors that no tag names. What it cannot remove is left to [Service.Maintain].
func (s *Service) sweep(ctx context.Context, tenant string) {
	unused := s.warmActors(tenant, false)
	if len(unused) == 0 {
		return
	}
	// The controller's own rights are needed, as no token can name those actors.
	lasting, cancel := context.WithTimeout(s.config.Term.Context(), request.Patience)
	defer cancel()
	end, err := s.sweeps.Lock(ctx, tenant)
	if err != nil {
		return
	}
	defer end()
	for _, name := range s.untagged.Range { // This comes first: a build lets go only once it has stored its tags.
		delete(unused, name.(string))
	}
	err = s.config.Store.Each(lasting, templates.Tags, tenant, eachTag(func(_ string, t *v1.Template) { delete(unused, spec.Qualify(tenant, t.Warm)) }))
	for name := range unused {
		if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
			err = s.config.Client.Remove(lasting, name)
		}
	}
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound && s.config.Term.Context().Err() == nil {
		slog.Warn("the removal of warm templates is put off", "tenant", tenant, "error", err)
	}
}

func (s *Service) sweepAll(ctx context.Context) {
	swept := map[string]bool{}
	for name := range s.warmActors("", true) {
		if tenant := spec.Tenant(name); !swept[tenant] {
			swept[tenant] = true
			s.sweep(ctx, tenant)
		}
	}
}
