package heads

import (
	"context"
	"fmt"
	"slices"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// privateSpec is the part of a spec that is stored encrypted.
type privateSpec struct {
	Args      []string `json:"args,omitempty"`
	Env       []string `json:"env,omitempty"`
	URLSecret string   `json:"url_secret,omitempty"`
	Inject    []string `json:"inject,omitempty"`
	// TrialArgs are those of [Trial].
	TrialArgs []string `json:"trial_args,omitempty"`
	// Commands are those of [Head].
	Commands []Command `json:"commands,omitempty"`
}

func privateOf(h *Head) privateSpec {
	return privateSpec{slices.Clone(h.Spec.Args), slices.Clone(h.Spec.Env), h.Spec.URLSecret, slices.Clone(h.Spec.Inject), h.Trial.args(), h.Commands}
}

func (p privateSpec) into(h *Head) {
	h.Spec.Args, h.Spec.Env, h.Spec.URLSecret, h.Spec.Inject, h.Commands = p.Args, p.Env, p.URLSecret, p.Inject, p.Commands
	if h.Trial != nil {
		h.Trial = new(*h.Trial) // Copies of a head share it.
		h.Trial.Args = p.TrialArgs
	}
}

func (p privateSpec) isOf(h *Head) bool {
	a := h.Spec
	return slices.Equal(p.Args, a.Args) && slices.Equal(p.Env, a.Env) && p.URLSecret == a.URLSecret && slices.Equal(p.Inject, a.Inject) && slices.Equal(p.TrialArgs, h.Trial.args()) &&
		slices.EqualFunc(p.Commands, h.Commands, Command.equal)
}

// Encrypted reports whether the actor has keys.
func (h Head) Encrypted() bool { return h.Keys != keyring.Wrapped{} }

// Locked returns why an encrypted head has no Ring, and its Spec no command, environment or URL secret. Otherwise it returns nil.
// A locked head may still be swapped, and keeps all of those.
func (h Head) Locked() error { return h.locked }

// unlock gives a head that has just been decoded its ring and the rest of its spec, if source has the key.
func (h *Head) unlock(source keyring.Source) {
	if !h.Encrypted() {
		return
	}
	var record []byte
	var private privateSpec
	ring, err := source.Ring(h.ID, h.Keys)
	if err == nil {
		record, err = ring.Own(format.HeadPrefix+h.ID).Decrypt([]byte{}, h.Private)
	}
	if err == nil {
		err = format.DecodeRecord(record, &private)
	}
	if err != nil {
		h.locked = fmt.Errorf("open %s: %w", spec.Bare(h.Spec.Name), err)
		return
	}
	private.into(h)
	h.Ring, h.private = ring, privateOf(h)
}

// encryptSpec brings Private up to date with the spec.
func (h *Head) encryptSpec() error {
	if !h.Encrypted() || h.Private != nil && h.private.isOf(h) {
		return nil
	}
	if h.Ring == nil {
		return h.locked
	}
	h.private = privateOf(h)
	record, err := format.EncodeRecord(h.private)
	h.Private = h.Ring.Own(format.HeadPrefix+h.ID).Encrypt(nil, record)
	return err
}

// setKeys gives a head keys that the cluster has wrapped, unless those are zero.
func (t *Table) setKeys(h *Head, keys keyring.Wrapped) (err error) {
	if h.Keys = keys; h.Encrypted() {
		h.Ring, err = t.packs.Cluster().Ring(h.ID, keys)
	}
	return err
}

// Rewrap puts an actor's keys under the cluster's key in use, and gives it some if it has none. Its owner carries on.
func (t *Table) Rewrap(ctx context.Context, id string) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		if h.State == Removed {
			return ErrDone
		}
		keys, err := t.packs.Cluster().Rewrap(id, h.Keys)
		switch {
		case h.locked != nil:
			return h.locked
		case err != nil:
			return err
		case keys == h.Keys:
			return ErrDone
		}
		h.aside = true
		return t.setKeys(h, keys)
	})
	return err
}

// Open opens one of the generations of h.
func (t *Table) Open(ctx context.Context, h Head, k Kept) (*packstore.Generation, error) {
	if h.locked != nil {
		return nil, h.locked
	}
	return t.packs.WithRing(h.Ring).Open(ctx, k.Manifest)
}
