package leader

import (
	"iter"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A State shows what the leader knows at one instant. It is valid only within the function that was given it,
// which has the term's lock: that must not wait, nor call the [Term].
type State struct {
	t   *Term
	now time.Duration
}

// A Tx is a [State] in which users' wishes can be made. They reach the index, with the marks of their
// calls, before any worker hears of them. The methods are those of [placement.Scheduler].
type Tx struct{ State }

// Read calls f with the present state.
func (t *Term) Read(f func(State)) { t.look(func(now time.Duration) { f(State{t, now}) }) }

// Update calls f, and has what that wishes for stored and carried out. [Term.Sync] waits for the first.
func (t *Term) Update(f func(Tx)) { t.do(func(now time.Duration) { f(Tx{State{t, now}}) }) }

// Actor is [State.Actor] by itself.
func (t *Term) Actor(id string) (v placement.View, ok bool) {
	t.Read(func(s State) { v, ok = s.Actor(id) })
	return v, ok
}

// Actor returns the one with an ID.
func (s State) Actor(id string) (placement.View, bool) { return s.t.sched.View(s.now, id) }

// Follower returns the name of the worker that follows the running actor with an ID, or "".
func (s State) Follower(id string) string { return s.t.sched.Follower(s.now, id) }

// Named returns the actor with a qualified name.
func (s State) Named(name string) (placement.View, bool) { return s.Actor(s.t.sched.Lookup(name)) }

// Page returns the IDs of some actors in the order of their names, from the first whose name comes after the given one.
func (s State) Page(after string, limit int) []string { return s.t.sched.Page(after, limit) }

// Actors gives the actors of a tenant, or with all set those of every tenant, from the first whose name comes after the given one.
func (s State) Actors(tenant, after string, all bool) iter.Seq[placement.View] {
	return func(yield func(placement.View) bool) {
		for after := spec.Qualify(tenant, after); ; {
			ids := s.Page(after, 1)
			if len(ids) == 0 {
				return
			}
			v, _ := s.Actor(ids[0])
			switch other := spec.Tenant(v.Spec.Name); {
			case all || other == tenant:
				if !yield(v) {
					return
				}
				after = v.Spec.Name
			case tenant == "": // The default tenant's names lie between the others'.
				after = spec.Qualify(other, "\xff")
			default:
				return
			}
		}
	}
}

// Census counts the actors in each state.
func (s State) Census() map[placement.State]int { return s.t.sched.Census(s.now) }

// Shortage returns the memory that the workers lack.
func (s State) Shortage() placement.Shortage { return s.t.sched.Shortage(s.now) }

// Spare returns the workers that are not needed.
func (s State) Spare() []string { return s.t.sched.Spare(s.now) }

// ImageUsers names an actor for each build of an image that has one: a tenant's own if there is one.
func (s State) ImageUsers(tenant string) map[string]string { return s.t.sched.ImageUsers(tenant) }

// Unindexed counts the actors whose heads have not been read, and how many of those are not known to be damaged.
func (s State) Unindexed() (all, undamaged int) {
	all, undamaged, _ = s.t.sched.Unindexed()
	return all, undamaged
}

// Damaged says by ID why the others cannot be read.
func (s State) Damaged() map[string]string { return s.t.sched.Damaged() }

// EpochAt returns the first epoch of an actor whose loss can have been under way at that time or later. It is 0 if nothing is known.
func (s State) EpochAt(id string, when time.Time) uint64 { return s.t.epochs.at(id, when) }

// GrantedBy reports whether an earlier leader is known to have made the rollback or restart with that wish by some time.
func (s State) GrantedBy(id string, wish uint64, when time.Time) bool {
	a := s.t.epochs[id]
	return a != nil && a.wish == wish && !a.wishedBy.After(when)
}

// ChangedSince returns the actors that have not stayed in one epoch since a time within the term.
func (s State) ChangedSince(when time.Time) []string { return s.t.epochs.changedSince(when) }

// Worker returns the one with a name.
func (s State) Worker(name string) (placement.NodeView, bool) { return s.t.sched.Node(s.now, name) }

// Workers gives all of them by name.
func (s State) Workers(yield func(string, placement.NodeView) bool) {
	for _, name := range s.t.sched.Nodes() {
		if v, _ := s.Worker(name); !yield(name, v) {
			return
		}
	}
}

// Residents returns the actors that have yet to leave a worker.
func (s State) Residents(worker string) []placement.View { return s.t.sched.Residents(s.now, worker) }

// Unaccounted reports whether a worker may have lost, since then, an actor whose head has not been read.
func (s State) Unaccounted(worker string, since time.Time) bool {
	return s.t.sched.Unaccounted(s.now, worker, since.Sub(s.t.start))
}

// Since returns how long ago a time in a view was.
func (s State) Since(at time.Duration) time.Duration { return s.now - at }

// Members gives each controller and gateway, and whether it has announced itself of late.
func (s State) Members(yield func(m index.Member, present bool) bool) {
	for _, m := range s.t.Members.known {
		if !yield(m.Member, time.Since(m.heard) < Present) {
			return
		}
	}
}

// UnheardVoters names the controllers that have a vote in the embedded etcd, and are no members.
func (s State) UnheardVoters() []string { return s.t.Members.unheardVotersLocked() }

// Halted reports whether all actors are to rest.
func (s State) Halted() bool { return s.t.sched.Halted() }

// Version returns the cluster's.
func (s State) Version() version.Version { return s.t.sched.Version() }

// Room fails if the worker, or with "" any, cannot take a new actor, and then says for how long that is worth waiting out.
func (tx Tx) Room(worker string) (wait time.Duration, err error) {
	return tx.t.sched.Room(tx.now, worker)
}

// Create records an actor under a new ID, which it returns. Parent is the ID of the actor that it is forked from, or "".
func (tx Tx) Create(r placement.Record, parent string) string {
	r.ID, r.Inherited = tx.t.sched.NewID(format.NewID), tx.t.sched.Inheritance(parent)
	tx.t.sched.Create(r)
	return r.ID
}

// Launch starts an actor that has been created, and now has its head.
func (tx Tx) Launch(id string) { tx.t.sched.Launch(id) }

// LaunchSuspended is Launch for a fork that is to run nothing until it is resumed.
func (tx Tx) LaunchSuspended(id string) { tx.t.sched.LaunchSuspended(id) }

// Remove ends an actor and frees its storage.
func (tx Tx) Remove(id string) { tx.t.sched.Remove(id) }

// Move takes an actor to a worker, or with "" to any other.
func (tx Tx) Move(id, worker string) *placement.Request { return tx.t.sched.Move(id, worker) }

// MoveOn is Move for a repeated call, which began in that epoch.
func (tx Tx) MoveOn(id, worker string, epoch uint64) *placement.Request {
	return tx.t.sched.MoveOn(id, worker, epoch)
}

// Suspend saves and stops an actor, for a reason.
func (tx Tx) Suspend(id string, why spec.Rest) *placement.Request {
	return tx.t.sched.SuspendAs(id, why)
}

// Resume runs it again.
func (tx Tx) Resume(id string) { tx.t.sched.Resume(id) }

// Rollback takes an actor back to a generation. Wish names that in its head.
func (tx Tx) Rollback(id string, generation, wish uint64, force bool) *placement.Request {
	return tx.t.sched.RollbackAs(id, generation, wish, !force)
}

// ForceRollback forces one that is under way.
func (tx Tx) ForceRollback(id string) { tx.t.sched.ForceRollback(id) }

// Restart starts a program afresh on an actor's files. Wish names that in its head.
func (tx Tx) Restart(id string, args []string, wish uint64) { tx.t.sched.Restart(id, args, wish) }

// BeginUpdate notes that the spec in an actor's head is about to change.
func (tx Tx) BeginUpdate(id, update string, growth int64) error {
	return tx.t.sched.BeginUpdate(id, update, growth)
}

// Respec takes the spec that its head has.
func (tx Tx) Respec(id string, changed spec.Actor) { tx.t.sched.Respec(id, changed) }

// Withhold counts more bytes, or fewer, against the quota of an actor's tenant. That lasts for the term.
func (tx Tx) Withhold(id string, bytes int64) { tx.t.sched.Withhold(id, bytes) }

// NoteRest records, of an actor that is suspended, that the epochs before this one are over.
func (tx Tx) NoteRest(id string, epoch uint64) {
	if v, _ := tx.Actor(id); v.Phase == placement.Suspended {
		tx.t.epochs.settle(id, epoch)
	}
}

// Halt starts or ends the rest of all actors, and returns those that it concerns.
func (tx Tx) Halt(on bool) []string { return tx.t.sched.Halt(on) }

// Cordon starts or ends the drain of a worker.
func (tx Tx) Cordon(worker string, on bool) { tx.t.sched.Cordon(worker, on) }

// Line marks a worker as the next to be drained.
func (tx Tx) Line(worker string) { tx.t.sched.Line(worker) }

// Evict says how to stop the actors that remain on a drained worker, or with "" to leave them.
func (tx Tx) Evict(worker string, how placement.Kind) { tx.t.sched.Evict(worker, how) }

// Forget removes a worker, unless its lease has yet to end.
func (tx Tx) Forget(worker string) bool { return tx.t.sched.Forget(worker) }

// Unrestorable counts the actors whose restores keep failing.
func (s State) Unrestorable() int { return s.t.sched.Unrestorable() }
