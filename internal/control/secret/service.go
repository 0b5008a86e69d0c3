package secret

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// vaultName is that of a tenant's one record.
const vaultName = "vault"

// A Service is that of one term. Goroutines may share it.
type Service struct {
	*changeLog
	term    *leader.Term
	records *templates.Store
	// turns is held for a tenant from a read of its vault until known matches that.
	turns keylock.Map
	// known has, by tenant, the *stored vault that the term has last seen, so that grants need no store.
	known sync.Map
}

// A stored vault is never changed.
type stored struct {
	vault
	encoded []byte
}

// New returns the secrets among records.
func New(term *leader.Term, records *templates.Store) *Service {
	return &Service{changeLog: newChangeLog(), term: term, records: records}
}

// Reread drops all that it has read, after a recovery of the store, and takes the secrets that this has revived out of their vaults.
func (s *Service) Reread(ctx context.Context) error {
	s.known.Clear()
	s.restart()
	var tenants []string
	s.term.Read(func(state leader.State) { tenants = state.TenantsWithSecrets() })
	var reads errgroup.Group
	reads.SetLimit(16)
	for _, tenant := range tenants {
		reads.Go(func() error {
			if _, err := s.recall(ctx, tenant); request.FromStore(err) { // Any other failure is that tenant's alone, and its next call meets it.
				return err
			}
			return nil
		})
	}
	return reads.Wait()
}

func (s *Service) standing(tenant string) (standing index.Secrets) {
	s.term.Read(func(state leader.State) { standing = state.Secrets(tenant) })
	return standing
}

// RulesChanged must be called once the term has an actor's new rules.
func (s *Service) RulesChanged(id string) { s.add(change{actor: id}) }

// edit reads a tenant's vault anew, and stores what f makes of it, unless that returns [templates.ErrUnchanged].
func (s *Service) edit(ctx context.Context, tenant string, f func(*vault) error) (*vault, error) {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	if err := s.term.Keys.Await(ctx); err != nil {
		return nil, err
	}
	end, err := s.turns.Lock(ctx, tenant)
	if err != nil {
		return nil, err
	}
	defer end()
	now, written, standing := &stored{}, false, s.standing(tenant)
	err = s.records.Update(ctx, templates.Secrets, tenant, vaultName, func(r *templates.Record) (err error) {
		if *now = (stored{encoded: r.Value}); r.Value != nil && json.Unmarshal(r.Value, &now.vault) != nil {
			return fmt.Errorf("%w: the tenant's secrets", format.ErrCorrupt) // The decoder's error could quote one.
		}
		count, revived := len(now.Secrets), now.dropRevived(standing)
		if len(revived) > 0 {
			slog.Warn("the store has brought back secrets that were removed or replaced: they are unset", "tenant", tenant, "secrets", revived)
		}
		before := now.editions()
		if err := f(&now.vault); err != nil && (len(revived) == 0 || !errors.Is(err, templates.ErrUnchanged)) {
			return err
		}
		now.noteGone(before, standing)
		if r.Value, err = json.Marshal(now.vault); len(r.Value) > maxVault && len(now.Secrets) >= count {
			return rpc.Errorf(connect.CodeResourceExhausted, "a tenant's secrets can take %d MiB: remove some", maxVault>>20)
		}
		now.encoded, written = r.Value, true
		return err
	})
	if errors.Is(err, templates.ErrPlain) {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "secrets are stored only encrypted, and this cluster has no key: an admin makes one with stet key new")
	} else if err != nil {
		if written { // The write may have landed.
			s.known.Delete(tenant)
			s.add(change{tenant: tenant})
		}
		return nil, err
	}
	s.term.Update(func(tx leader.Tx) { tx.NoteSecrets(tenant, now.standing(standing)) })
	if before, ok := s.known.Swap(tenant, now); written || ok && !bytes.Equal(before.(*stored).encoded, now.encoded) {
		s.add(change{tenant: tenant})
	}
	return &now.vault, nil
}

func (s *Service) read(ctx context.Context, tenant string) (*vault, error) {
	return s.edit(ctx, tenant, func(*vault) error { return templates.ErrUnchanged })
}

// editOnce is edit for a request that may be repeated, also after a later one.
func (s *Service) editOnce(ctx context.Context, requestID string, f func(*vault) error) (*vault, error) {
	key, err := request.Key("", &v1.SecretRequest{RequestId: cmp.Or(requestID, rand.Text())})
	if err != nil {
		return nil, err
	}
	v, err := s.edit(ctx, caller.Tenant(ctx), func(v *vault) error {
		if v.repeats(key) {
			return templates.ErrUnchanged
		}
		return f(v)
	})
	if err != nil {
		return nil, err
	}
	return v, s.term.Sync(ctx) // Any later leader then reads the vault as it is now.
}

func (s *Service) checkVersion(ctx context.Context) error {
	if err := s.term.Warm(ctx); err != nil {
		return err
	}
	var v version.Version
	if s.term.Read(func(state leader.State) { v = state.Version() }); v < version.Secrets {
		return rpc.Errorf(connect.CodeFailedPrecondition, "secrets and rules to inject need version %d on every node: finish the upgrade", version.Secrets)
	}
	return nil
}

func describe(v *vault, which string) (*connect.Response[v1.Secret], error) {
	found, err := v.find(which)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(found.describe()), nil
}

// SetSecret implements the API.
func (s *Service) SetSecret(ctx context.Context, req *connect.Request[v1.SetSecretRequest]) (*connect.Response[v1.Secret], error) {
	if _, err := checkSet(req.Msg); err != nil {
		return nil, err
	}
	if err := s.checkVersion(ctx); err != nil {
		return nil, err
	}
	v, err := s.editOnce(ctx, req.Msg.RequestId, func(v *vault) error { return v.set(req.Msg, timeAfter(s.standing(caller.Tenant(ctx)))) })
	if err != nil {
		return nil, err
	}
	return describe(v, req.Msg.Secret)
}

// RemoveSecret implements the API.
func (s *Service) RemoveSecret(ctx context.Context, req *connect.Request[v1.SecretRequest]) (*connect.Response[v1.RemoveSecretResponse], error) {
	_, err := s.editOnce(ctx, req.Msg.RequestId, func(v *vault) error { return v.remove(req.Msg.Secret) })
	return connect.NewResponse(&v1.RemoveSecretResponse{}), err
}

// GetSecret implements the API.
func (s *Service) GetSecret(ctx context.Context, req *connect.Request[v1.SecretRequest]) (*connect.Response[v1.Secret], error) {
	v, err := s.read(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	return describe(v, req.Msg.Secret)
}

// ListSecrets implements the API.
func (s *Service) ListSecrets(ctx context.Context, _ *connect.Request[v1.ListSecretsRequest]) (*connect.Response[v1.ListSecretsResponse], error) {
	v, err := s.read(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	res := &v1.ListSecretsResponse{}
	for _, each := range v.Secrets {
		res.Secrets = append(res.Secrets, each.describe())
	}
	return connect.NewResponse(res), nil
}

// Admit checks the rules for an actor of a tenant, and returns its [spec.Actor.Authority].
func (s *Service) Admit(ctx context.Context, tenant string, inject []string) (authority string, _ error) {
	rules, err := spec.ParseInjections(inject)
	if err != nil {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	} else if len(rules) == 0 {
		return "", nil
	}
	if err := s.checkVersion(ctx); err != nil {
		return "", err
	}
	if !s.term.Members.Has(pki.Egress) {
		return "", rpc.Errorf(connect.CodeFailedPrecondition, "only an egress node can add a header, and this cluster has none: an admin starts one, and lists it in the workers' settings")
	}
	v, err := s.recall(ctx, tenant) // So a burst of new actors takes no turns at the store.
	if err == nil && (v.Key == nil || v.check(rules) != nil) {
		v, err = s.edit(ctx, tenant, func(v *vault) error {
			changed, err := v.admit(cmp.Or(tenant, spec.DefaultTenant), rules)
			if err == nil && !changed {
				return templates.ErrUnchanged
			}
			return err
		})
	}
	if err != nil {
		return "", err
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: v.Certificate})), nil
}

// GetGrant implements the API.
func (s *Service) GetGrant(ctx context.Context, req *connect.Request[v1.GetGrantRequest]) (*connect.Response[v1.Grant], error) {
	actor, _ := s.term.Actor(req.Msg.ActorId)
	if actor.Phase == "" {
		if err := s.term.Informed(ctx); err != nil {
			return nil, err
		}
		if actor, _ = s.term.Actor(req.Msg.ActorId); actor.Phase == "" {
			return nil, cmp.Or(s.term.Sync(ctx), rpc.Errorf(connect.CodeNotFound, "the actor has been removed"))
		}
	}
	if worker := req.Msg.Worker; worker != "" && worker != actor.Node { // A move's target runs it before the leader hears of that.
		if h, err := s.term.Heads.Get(ctx, actor.ID); err != nil {
			return nil, err
		} else if h.Owner.Node != worker {
			return nil, rpc.Errorf(connect.CodePermissionDenied, "%s does not have the actor", worker)
		}
	}
	tenant := spec.Tenant(actor.Spec.Name)
	v, err := s.recall(ctx, tenant)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&v1.Grant{Tenant: tenant, Certificate: v.Certificate, Key: v.Key, Headers: v.headers(actor.Spec.Injections())}), nil
}

func (s *Service) recall(ctx context.Context, tenant string) (*vault, error) {
	if known, ok := s.known.Load(tenant); ok {
		return &known.(*stored).vault, nil
	}
	return s.read(ctx, tenant)
}
