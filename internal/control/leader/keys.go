package leader

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// Keys decides which of the cluster's keys is in use, and brings every actor's keys under that one.
type Keys struct {
	t *Term
	// known is closed once new actors can be given their keys.
	known chan struct{}
	// adopting is closed once records may be made from heads. An empty index first needs its key, as etcd's files keep what they are given.
	adopting chan struct{}
	// checked is closed once a pass of this term's has found everything under the key in use. An earlier leader may have found
	// a head under another and died before it stored that, or have had writes on their way. Doubted asks for such a pass.
	checked chan struct{}
	doubted atomic.Bool

	mu     sync.Mutex // Guards the rest.
	choice keyring.Choice
	// found has the IDs of the keys that heads were found under since the last pass over all began. That of none is empty.
	found []string
	// failure is that of the last step.
	failure error
}

func newKeys(t *Term, emptyIndex bool) *Keys {
	ks := &Keys{t: t, known: make(chan struct{}), adopting: make(chan struct{}), checked: make(chan struct{})}
	if !emptyIndex {
		close(ks.adopting)
	}
	return ks
}

// Await returns once it is known whether, and under which key, new actors are encrypted.
func (ks *Keys) Await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return chans.Await(ctx, ks.known)
}

// state returns the choice, which is complete only if no head has shown otherwise.
func (ks *Keys) state() (keyring.Choice, error) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	choice := ks.choice
	choice.Complete = choice.Complete && !ks.foundOtherLocked(choice.ID)
	return choice, ks.failure
}

func (ks *Keys) foundOtherLocked(id string) bool {
	return slices.ContainsFunc(ks.found, func(found string) bool { return found != id })
}

// notice has all heads gone over again if h is not under the key in use, as when a leader of an earlier release has made it.
func (ks *Keys) notice(h heads.Head) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if h.State != heads.Removed && len(ks.found) < 2 && !slices.Contains(ks.found, h.Keys.By) { // Of two, one is not in use.
		ks.found = append(ks.found, h.Keys.By)
	}
}

// maintain returns when the term ends.
func (ks *Keys) maintain() {
	for rest := time.Duration(0); timers.Sleep(ks.t.ctx, rest) == nil; {
		began := time.Now()
		err := ks.step()
		ks.mu.Lock()
		ks.failure = err
		ks.mu.Unlock()
		_, damaged := errors.AsType[*json.SyntaxError](err) // The actors can run without the stored choice.
		if (chans.IsClosed(ks.known) || damaged) && !chans.IsClosed(ks.adopting) {
			close(ks.adopting)
		}
		if rest = 200 * time.Millisecond; err != nil && chans.IsClosed(ks.known) {
			slog.Warn("cannot bring all actors under the cluster's key", "error", err)
			rest = recoveryPoll + time.Since(began)
		}
	}
}

// step makes the next change to the choice, if one is due.
func (ks *Keys) step() error {
	recovery := *ks.t.Heads.followed.Load()
	choice, failure := ks.state()
	if next, _ := ks.successor(choice); !chans.IsClosed(ks.known) || failure != nil || next != choice {
		// A leader that was rebuilding the index may have found a head under another key, and died before it stored that.
		believed := choice.Complete || ks.t.complete && !chans.IsClosed(ks.known)
		err := ks.change(func(c keyring.Choice) keyring.Choice {
			c, _ = ks.successor(c)
			c.Complete = c.Complete && believed
			return c
		})
		if err != nil {
			return err
		}
	}
	if choice, _ = ks.state(); choice.ID == "" || ks.done(choice, recovery) || !chans.IsClosed(ks.t.usable) {
		return nil
	}
	return ks.complete(choice.ID, recovery)
}

// done reports whether a choice leaves nothing to bring under its key.
func (ks *Keys) done(c keyring.Choice, recovery string) bool {
	return c.Complete && c.Recovery == recovery && c.Index && (!ks.doubted.Load() || chans.IsClosed(ks.checked))
}

// Check has the term go over everything once, if there is an earlier key that an admin might delete. It waits a moment for that pass.
func (ks *Keys) Check(ctx context.Context) {
	choice, _ := ks.state()
	if choice.ID == "" || ks.t.config.Keys.IDs()[0] == choice.ID {
		return
	}
	ks.doubted.Store(true)
	if choice.Complete {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout/2)
		defer cancel()
		_ = chans.Await(ctx, ks.checked) // Until then the choice is described as incomplete.
	}
}

// complete brings every actor under the key with an ID. Until it has, the store tells a later leader to do so.
func (ks *Keys) complete(id, recovery string) error {
	if err := ks.change(func(c keyring.Choice) keyring.Choice { c.Complete, c.Index = false, true; return c }); err != nil {
		return err
	}
	ks.mu.Lock()
	ks.found = nil
	ks.mu.Unlock()
	if err := ks.t.Sync(ks.t.ctx); err != nil { // No plain write is then on its way.
		return err
	}
	if err := errors.Join(ks.t.config.Index.EncryptAll(ks.t.ctx), ks.rewrapAll(), ks.t.config.Repo.RewrapTemplates(ks.t.ctx)); err != nil {
		return err
	}
	err := ks.change(func(c keyring.Choice) keyring.Choice {
		ks.mu.Lock()
		defer ks.mu.Unlock()
		c.Complete, c.Recovery = c.ID == id && !ks.foundOtherLocked(id), recovery
		return c
	})
	if choice, _ := ks.state(); err == nil && choice.Complete && !chans.IsClosed(ks.checked) {
		close(ks.checked)
	}
	return err
}

// change swaps the stored choice, and then acts on it.
func (ks *Keys) change(edit func(keyring.Choice) keyring.Choice) error {
	config := ks.t.config
	ctx, cancel := context.WithTimeout(ks.t.ctx, storeTimeout)
	defer cancel()
	stored, unchanged, err := config.Keys.ReadChoice(ctx, config.Store)
	if err != nil {
		return err
	}
	choice := stored
	if last, _ := ks.state(); last.ID != "" && (stored.ID == "" || last.Serial > stored.Serial) { // A recovery has taken it back.
		choice = keyring.Choice{ID: last.ID, Serial: last.Serial, Index: last.Index}
	}
	if choice = edit(choice); choice != stored {
		data, _ := json.Marshal(choice) // It holds only text and numbers.
		if _, err := config.Store.Put(ctx, keyring.ChoiceKey, data, unchanged); err != nil {
			return err
		}
		slog.Info("the cluster's key", "id", choice.ID, "complete", choice.Complete)
	}
	ks.mu.Lock()
	if ks.choice = choice; choice.ID != "" {
		err = config.Keys.Use(choice.ID)
	}
	ks.mu.Unlock()
	if err == nil && choice.ID != "" {
		err = config.Index.Rewrap(ctx)
	}
	if err == nil && !chans.IsClosed(ks.known) {
		close(ks.known)
	}
	return err
}

// successor returns the choice that should replace c, or c itself, and what keeps a newer key from being used.
// A key that was made with the cluster is in every bundle, and so waits for nobody.
func (ks *Keys) successor(c keyring.Choice) (_ keyring.Choice, obstacles []string) {
	newest, ok := ks.t.config.Keys.Newest()
	if !ok || c.ID != "" && newest.Serial <= c.Serial {
		return c, nil
	}
	if newest.Serial > 0 {
		obstacles = ks.obstacles(newest.ID())
	}
	if len(obstacles) == 0 {
		return keyring.Choice{ID: newest.ID(), Serial: newest.Serial, Index: c.Index}, nil
	}
	if founding, ok := ks.t.config.Keys.Founding(); ok && c.ID == "" {
		c = keyring.Choice{ID: founding.ID()}
	}
	return c, obstacles
}

// obstacles says why the key with an ID cannot be used yet.
func (ks *Keys) obstacles(id string) (list []string) {
	ks.t.look(func(time.Duration) {
		lacking := ks.t.Members.unheardVotersLocked()
		for name, m := range ks.t.Members.known {
			if m.Role == pki.Controller && !slices.Contains(m.keys, id) {
				lacking = append(lacking, name)
			}
		}
		for _, name := range slices.Sorted(slices.Values(lacking)) {
			list = append(list, name+" has not been started with it")
		}
	})
	return list
}

// rewrapAll goes over all heads. It first waits for the actors that are being created, as they may have the key before.
func (ks *Keys) rewrapAll() error {
	t := ks.t
	var ids []string
	t.look(func(time.Duration) { ids = t.sched.Page("", math.MaxInt32) })
	for _, id := range ids {
		_, _ = t.Watch(t.ctx, id, func(v placement.View) (bool, error) { return v.Phase != placement.Creating, nil })
		if v, _ := t.Actor(id); v.Phase == placement.Creating {
			return fmt.Errorf("%s is still being created", v.Spec.Name)
		}
	}
	return reconciler{t}.search(t.config.Repo.Heads.IDs(t.ctx), func(id string) error {
		ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
		defer cancel()
		if err := t.Heads.rewrap(ctx, id); !heads.IsDamage(err) { // That is for fsck.
			return err
		}
		return nil
	})
}

// Describe says which key is in use and, if wanted is the ID of another, why that one is not.
func (ks *Keys) Describe(wanted string) *v1.DescribeKeyResponse {
	choice, failure := ks.state()
	res := &v1.DescribeKeyResponse{Id: choice.ID, Complete: ks.done(choice, *ks.t.Heads.followed.Load())}
	if _, res.Obstacles = ks.successor(choice); wanted != "" && wanted != choice.ID {
		res.Obstacles = ks.obstacles(wanted)
	}
	if failure != nil {
		res.Obstacles = append(res.Obstacles, failure.Error())
	}
	return res
}
