package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/control/secret"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// surelyLeads is for how long after a sync no other controller can have been elected and have stored an update.
const surelyLeads = 500 * time.Millisecond

// An updateService changes the spec of an actor that exists.
type updateService struct {
	term        *leader.Term
	repo        *snapshot.Repo
	describer   describeService
	losses      lossFinder
	checkpoints checkpointService
	secrets     *secret.Service
}

// Update implements the API.
func (svc updateService) Update(ctx context.Context, req *connect.Request[v1.UpdateRequest]) (*connect.Response[v1.UpdateResponse], error) {
	t := svc.term
	if req.Msg.Shared != nil && caller.IsTenant(ctx) {
		return nil, rpc.Errorf(connect.CodePermissionDenied, "a tenant may not share an actor: use an admin bundle")
	}
	return once(ctx, t, req.Msg, func(try *request.Attempt) (*v1.UpdateResponse, error) {
		id, err := subject(ctx, t, try, req.Msg.Name)
		if err == nil && req.Msg.GetShared() && try.Earlier == nil {
			err = svc.saveForSharing(ctx, id)
		}
		u, resizes := &update{Attempt: try, term: t, repo: svc.repo, id: id, req: req.Msg, by: caller.Name(ctx)}, req.Msg.MemoryBytes != 0 || req.Msg.Cpus != nil || req.Msg.Outbound != nil || req.Msg.Inject != nil
		defer t.Update(func(tx leader.Tx) { tx.Withhold(id, -u.lowered) })
		if err == nil && resizes {
			err = svc.prepareResize(ctx, u)
		}
		if v, _ := t.Actor(id); err == nil && req.Msg.Inject != nil {
			u.authority, err = svc.secrets.Admit(ctx, spec.Tenant(v.Spec.Name), req.Msg.Inject.Rules)
		}
		if err == nil {
			if err = u.run(ctx); req.Msg.Inject != nil {
				svc.secrets.RulesChanged(id)
			}
		}
		if err == nil && resizes {
			err = svc.finishResize(ctx, u)
		}
		if err != nil {
			return nil, err
		}
		v, _ := t.Actor(id)
		a, err := svc.describer.conclude(ctx, v)
		return &v1.UpdateResponse{Actor: a}, err
	})
}

// saveForSharing brings the newest generation up to date, so that no copy has what was deleted before the actor was shared.
func (svc updateService) saveForSharing(ctx context.Context, id string) error {
	h, err := svc.term.Heads.Get(ctx, id)
	if err != nil || h.Spec.Shared || h.State == heads.Exited || spec.Tenant(h.Spec.Name) != "" {
		return err
	}
	return svc.saveNow(ctx, id)
}

// prepareResize reads the quota. Before memory is taken away, it has the head say how much the actor holds now.
func (svc updateService) prepareResize(ctx context.Context, u *update) error {
	v, _ := svc.term.Actor(u.id)
	quotas, err := svc.checkpoints.quotas.all(ctx)
	u.quota = quotas[cmp.Or(spec.Tenant(v.Spec.Name), spec.DefaultTenant)]
	if wanted := u.req.MemoryBytes; err != nil || wanted < spec.MinMemory || wanted >= v.Spec.Memory {
		return err
	}
	if v, err = svc.term.Await(ctx, u.id, settledOrWaiting); err != nil || !leader.Serves(v) {
		return err
	}
	if err = svc.saveNow(ctx, u.id); connect.CodeOf(err) == connect.CodeAborted { // It has gone back to what its head says.
		return nil
	}
	return err
}

func (svc updateService) saveNow(ctx context.Context, id string) error {
	since, err := svc.losses.baselineOf(ctx, id, false)
	if err == nil {
		_, err = svc.checkpoints.checkpointSince(ctx, id, "", since)
	}
	return err
}

// checkStays refuses an actor whose removal has been decided, although its head may not say so yet.
func checkStays(v placement.View) error {
	if v.Phase == "" || v.Phase == placement.Removing || v.Phase == placement.Removed {
		return request.ErrRemoved
	}
	return nil
}

// An update is one attempt to change a spec.
type update struct {
	*request.Attempt
	term   *leader.Term
	repo   *snapshot.Repo
	id, by string
	req    *v1.UpdateRequest
	quota  quota.Amounts
	// authority goes with the new rules to inject.
	authority string
	// expires is the end of the new lifetime.
	expires time.Time
	// lowered is the memory that this attempt has taken from the limit. It counts against the quota until the attempt ends.
	lowered int64
}

// run changes the head and then the index. Changes of one actor, and its expiry, take turns.
func (u *update) run(ctx context.Context) error {
	t := u.term
	end, err := t.Heads.Take(ctx, u.id)
	if err != nil {
		return err
	}
	defer end()
	h, err := t.Heads.Get(t.Context(), u.id) // From here on it does not matter whether the caller stays.
	v, _ := t.Actor(u.id)
	if err = cmp.Or(checkStays(v), err); err != nil {
		return err
	}
	u.expires = t.Expiry(u.req.Lifetime.AsDuration())
	if m := u.Earlier; m != nil {
		stored := m.Stored || slices.Contains(h.Updates, m.Update) || u.heldBy(h.Spec, m.Expires)
		if stored || m.Update == "" || m.Update != v.Update {
			t.Update(func(tx leader.Tx) {
				if tx.Respec(u.id, h.Spec); stored && !m.Stored {
					mark := *m
					mark.Stored = true
					u.ReplaceMarkLocked(mark)
					tx.Note(u.id, feed.Update, u.by)
				}
			})
			if !stored {
				return rpc.Errorf(connect.CodeAborted, "a later update of %s has overtaken this one: inspect it, and update it anew if need be", v.Spec.Name)
			}
			return nil
		}
	}
	return u.store(h)
}

// store marks the update as the actor's last, and makes it.
func (u *update) store(seen heads.Head) error {
	t := u.term
	changed, err := u.apply(seen)
	if err != nil {
		return err
	}
	mark := ledger.Mark{Actor: u.id, Update: format.NewID(), Expires: u.expires}
	t.Update(func(tx leader.Tx) {
		v, _ := tx.Actor(u.id)
		growth := changed.Memory - v.Spec.Memory
		if err = admitGrowth(tx.State, u.quota, v.Spec.Name, growth-v.Growth); err != nil {
			return
		}
		if err = tx.BeginUpdate(u.id, mark.Update, growth); err != nil {
			err = connect.NewError(connect.CodeFailedPrecondition, err)
			return
		}
		u.ReplaceMarkLocked(mark)
	})
	if err != nil {
		return err
	}
	swap, cancel := context.WithTimeout(t.Context(), storeTimeout)
	defer cancel()
	var confirmed time.Time
	confirm := func() error {
		if time.Since(confirmed) < surelyLeads {
			return nil
		}
		err := t.Sync(swap)
		confirmed = time.Now()
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	h, err := u.repo.Heads.RespecAs(swap, u.id, mark.Update, func(h heads.Head) (spec.Actor, error) {
		// A leader that has been replaced must not build on what its successor has stored.
		if err := confirm(); err != nil {
			return h.Spec, err
		}
		h.Spec = t.Heads.Spec(h)
		return u.apply(h)
	})
	if errors.Is(err, heads.ErrNotFound) {
		return request.ErrRemoved
	}
	if err == nil {
		t.Update(func(tx leader.Tx) {
			mark.Stored = true
			u.ReplaceMarkLocked(mark)
			v, _ := tx.Actor(u.id)
			u.lowered = max(0, v.Spec.Memory-h.Spec.Memory)
			tx.Withhold(u.id, u.lowered)
			tx.Respec(u.id, h.Spec)
			tx.Note(u.id, feed.Update, u.by)
		})
	}
	return err
}

// heldBy reports whether a has all that the update asks for, with a lifetime that ends no sooner than expires.
func (u *update) heldBy(a spec.Actor, expires time.Time) bool {
	m := u.req
	if m.Inject != nil && !slices.Equal(m.Inject.Rules, a.Inject) {
		return false
	}
	if rules, _ := spec.ParseOutbound(m.Outbound.GetAllow()); m.Outbound != nil && !rules.Equal(a.Outbound) {
		return false
	}
	return slices.Equal(withPorts(a.Ports, m.Publish), withPorts(a.Ports, nil)) && (m.Shared == nil || *m.Shared == a.Shared) &&
		cmp.Or(m.MemoryBytes, a.Memory) == a.Memory && (m.Cpus == nil || *m.Cpus == a.CPUs) && maps.Equal(withLabels(a.Labels, m.Labels, m.RemoveLabels), a.Labels) &&
		(!u.setsLifetime(a, expires) || m.Lifetime.AsDuration() == a.Lifetime && (a.LifetimeStopped() || !a.Expires.Before(expires)))
}

// setsLifetime reports whether a is to get the new one, which ends then.
func (u *update) setsLifetime(a spec.Actor, ends time.Time) bool {
	seen := u.req.SeenExpires
	return u.req.Lifetime != nil && (seen == nil || !a.Expires.After(ends) || a.Expires.Equal(seen.AsTime()))
}

func (u *update) apply(h heads.Head) (spec.Actor, error) {
	a, m := h.Spec, u.req
	a.Ports, a.Memory, a.Labels = withPorts(a.Ports, m.Publish), cmp.Or(m.MemoryBytes, a.Memory), withLabels(a.Labels, m.Labels, m.RemoveLabels)
	if m.Cpus != nil {
		a.CPUs = *m.Cpus
	}
	if u.setsLifetime(a, u.expires) {
		a.Lifetime, a.Expires = m.Lifetime.AsDuration(), u.expires
		if h.State == heads.Suspended && (h.Rest == spec.Kept || h.Spec.LifetimeStopped()) {
			a = a.AtRest(spec.Kept)
		}
	}
	if m.Outbound != nil {
		var err error
		if a.Outbound, err = spec.ParseOutbound(m.Outbound.Allow); err != nil {
			return a, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	if m.Inject != nil {
		a.Inject, a.Authority = m.Inject.Rules, u.authority
	}
	if m.Shared != nil {
		a.Shared = *m.Shared
	}
	if a.Shared && spec.Tenant(a.Name) != "" {
		return a, rpc.Errorf(connect.CodeFailedPrecondition, "%s is a tenant's: only the default tenant's actors can be shared", a.Name)
	}
	bare := a
	bare.Name = spec.Bare(a.Name)
	if err := bare.Validate(); err != nil {
		return a, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return a, checkFits(a.Name, h.HeldMemory(), h.Spec.Memory, a.Memory)
}

func withLabels(old, set map[string]string, remove []string) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, old)
	for _, key := range remove {
		delete(labels, key)
	}
	maps.Copy(labels, set)
	return labels
}

func withPorts(ports []int, more []uint32) []int {
	ports = slices.Clone(ports)
	for _, port := range more {
		ports = append(ports, int(port))
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}
