package sim

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An index is the model of etcd's content.
type index struct {
	actors map[string]placement.Record
	nodes  map[string]placement.NodeRecord
	leases map[string]lease.Owner
	halted bool
	// complete says that every head has its record.
	complete bool
}

func set[V any](m map[string]V, key string, v V, remove bool) {
	if m[key] = v; remove {
		delete(m, key)
	}
}

func (x *index) apply(w placement.Write) {
	switch {
	case w.Actor != nil:
		set(x.actors, w.Actor.ID, *w.Actor, w.Delete)
	case w.Node != nil:
		set(x.nodes, w.Node.Name, *w.Node, w.Delete)
	case w.Lease != nil:
		set(x.leases, w.Lease.Lease, *w.Lease, w.Delete)
	default:
		x.halted = *w.Halted
	}
}

func values[V any](m map[string]V) (list []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		list = append(list, m[key])
	}
	return list
}

type leader struct {
	process
	sim   *Sim
	sched *placement.Scheduler
	store storeClient
	// pending waits for the next commit to etcd.
	pending    []func()
	writes     []placement.Write
	committing bool
}

// LoseIndex ends the leader and erases etcd.
func (s *Sim) LoseIndex() {
	s.KillLeader()
	s.index = index{actors: map[string]placement.Record{}, nodes: map[string]placement.NodeRecord{}, leases: map[string]lease.Owner{}}
}

// KillLeader leaves the cluster without a leader until Elect.
func (s *Sim) KillLeader() {
	if s.leader != nil {
		s.leader.dead, s.leader = true, nil
	}
}

// Elect makes a new leader. The last one, if there is one, is paused for a time and then goes on unawares.
func (s *Sim) Elect(pause time.Duration) {
	if s.leader != nil {
		s.leader.pausedUntil = s.now + pause
	}
	x := &s.index
	l := &leader{sim: s, sched: placement.New(s.now, placement.Config{
		Index: placement.Index{Actors: values(x.actors), Nodes: values(x.nodes), Leases: values(x.leases), Halted: x.halted},
		Seed:  s.rand.Uint64(), BilledStore: s.AsS3, NearFollowers: s.AsS3,
		Missing: func(needs, have string) []string {
			return slices.DeleteFunc(strings.Fields(needs), func(f string) bool { return slices.Contains(strings.Fields(have), f) })
		},
	})}
	s.leader, l.store = l, storeClient{s, &l.process, func() time.Duration { return 0 }, nil}
	if !x.complete {
		for _, id := range slices.Sorted(maps.Keys(s.heads)) {
			l.sched.Discover(id)
		}
	}
	l.step()
}

// Do calls f with the leader's scheduler, if there is a leader.
func (s *Sim) Do(f func(*placement.Scheduler)) {
	if l := s.leader; l != nil {
		f(l.sched)
		l.step()
	}
}

// Create makes an actor whose ID is its name, on node if that is not empty.
func (s *Sim) Create(name, node string) {
	s.Do(func(sc *placement.Scheduler) {
		actor, l := spec.Actor{Name: name, Sooner: s.Zones > 0}, s.leader
		sc.Create(placement.Record{ID: name, Spec: actor, FirstNode: node})
		l.pending = append(l.pending, func() {
			s.put(name, head{Head: placement.Head{Phase: placement.Running, Spec: actor}})
			sc.Launch(name)
			l.step()
		})
	})
}

func (l *leader) step() {
	s := l.sim
	ready := l.sched.Ready(s.now)
	for _, c := range ready.Leases {
		s.tracef("lease %s %s", c.Owner.Lease, c.State)
	}
	for _, c := range ready.Checks {
		l.check(c, func() {})
	}
	for _, name := range ready.Retired {
		l.pending = append(l.pending, func() { s.tracef("revoke %s", name); l.sched.Forget(name) })
	}
	l.writes = append(l.writes, ready.Writes...)
	l.noteDrained()
	for _, c := range ready.Commands {
		l.pending = append(l.pending, func() { l.command(c) })
	}
	if !l.committing && len(l.writes)+len(l.pending) > 0 {
		l.commit()
	}
	s.wake(&l.process, l.sched.Next()-s.now, l.step)
}

// noteDrained marks the workers that a drain would now report as empty.
func (l *leader) noteDrained() {
	if s := l.sim; s.leader == l && l.sched.Warm() {
		for _, w := range s.cordoned {
			if v, _ := l.sched.Node(s.now, w.Name); v.Empty && v.Cordoned && s.index.nodes[w.Name].Cordon == v.Cordon {
				w.drainedUnder = v.Cordon
			}
		}
	}
}

// Cordon starts or ends the drain of a worker. From the end of a drain until that of its cordon, no actor may start there.
func (s *Sim) Cordon(w *Worker, on bool) {
	if !slices.Contains(s.cordoned, w) {
		s.cordoned = append(s.cordoned, w)
	}
	s.Do(func(sc *placement.Scheduler) {
		if _, ok := sc.Node(s.now, w.Name); ok {
			sc.Cordon(w.Name, on)
		}
	})
}

func (l *leader) commit() {
	s, writes, pending := l.sim, l.writes, l.pending
	l.writes, l.pending, l.committing = nil, nil, true
	s.after(nil, time.Millisecond, func() {
		if s.leader != l {
			s.after(&l.process, 0, func() { l.dead = true })
			return
		}
		for _, w := range writes {
			s.index.apply(w)
			s.Writes++
		}
		if !s.index.complete && len(l.writes) == 0 {
			unknown, _, _ := l.sched.Unindexed()
			s.index.complete = unknown == 0
		}
		s.after(&l.process, time.Millisecond, func() {
			for _, f := range pending {
				f()
			}
			l.committing = false
			l.step()
		})
	})
}

func (l *leader) check(c lease.Check, then func()) {
	l.store.update(c.Owner.Node, c.Apply, func(r lease.Record, _ bool, err error) {
		if err == nil {
			l.sched.Observe(l.sim.now, c.Owner, r)
			l.step()
			then()
		}
	})
}

type renewed struct {
	closed, keeps, detour bool
	version               uint64
	cordon                uint64
}

func (l *leader) renew(r placement.Renewal, reply func(renewed)) {
	if state, version := l.sched.Renew(l.sim.now, r); state == lease.Unlisted {
		l.check(lease.Check{Owner: r.Owner}, func() { l.renew(r, reply) })
	} else {
		res := renewed{state != lease.Listed, l.sched.Keeps(r.Owner.Node), l.sim.Detours && len(l.sched.Detours(r.Owner.Node)) > 0, version, l.sched.CordonOf(r.Owner.Node)}
		l.pending = append(l.pending, func() { reply(res) })
	}
	l.step()
}

func (l *leader) command(c placement.Command) {
	s := l.sim
	done := func(r placement.Result) {
		if r.Outcome >= placement.Failed && r.Error == "" {
			r.Error = "it failed"
		}
		l.sched.Done(s.now, c.ID, c.Token, r)
		l.step()
	}
	swap := func(change func(*head) bool) {
		l.store.swap(c.ID, change, func(_ head, o placement.Outcome) {
			if o == placement.Failed {
				o = placement.Unanswered
			}
			done(placement.Result{Outcome: o})
		})
	}
	if c.Kind != placement.Read {
		s.tracef("%s %s%s%s%s", c.Kind, c.ID, prefixed(" on ", c.Address), prefixed(" from ", c.From.Lease), prefixed(" to ", c.To.Lease))
	}
	unowned := func(h *head) bool { return h.Owner == lease.Owner{} && h.Phase != placement.Removed }
	switch c.Kind {
	case placement.Read:
		l.store.read(c.ID, func(h head, ok bool) {
			if ok {
				done(placement.Result{Head: &h.Head})
			} else {
				done(placement.Result{Outcome: placement.Failed})
			}
		})
	case placement.Release:
		swap(func(h *head) bool {
			if !c.Unrun && !h.unrun {
				h.lose()
			}
			return h.Token == c.HeadToken && takeover(c.From, lease.Owner{})(h)
		})
	case placement.UndoRestart:
		swap(func(h *head) bool { return h.undoRestart(c) })
	case placement.Suspend, placement.Rollback:
		if c.Restart != nil && slices.Contains(s.heads[c.ID].restarts, c.RollbackID) {
			s.after(&l.process, time.Millisecond, func() { done(placement.Result{}) })
			return
		}
		swap(func(h *head) bool {
			before := *h
			ok := unowned(h) && (c.Kind == placement.Rollback && h.Token == c.HeadToken || c.Kind == placement.Suspend && h.Phase != placement.Exited)
			if h.Phase, h.Due = placement.Suspended, c.Kind == placement.Rollback; c.Kind == placement.Rollback {
				h.push(s.newManifest())
			}
			if c.Restart != nil {
				h.restart(before, c)
			} else if before.Trial && !h.Trial {
				h.Spec.Args = before.before.Spec.Args
			}
			return ok
		})
	case placement.Bury:
		s.removed[c.ID] = l
		l.store.swap(c.ID, func(h *head) bool {
			h.Phase, h.Owner, h.LastOwner = placement.Removed, lease.Owner{}, cmp.Or(h.Owner, h.LastOwner)
			return true
		}, func(h head, o placement.Outcome) {
			if o == placement.Failed {
				o = placement.Unanswered
			}
			done(placement.Result{Outcome: o, Head: &h.Head})
		})
	case placement.Depose:
		l.store.swap(c.ID, func(h *head) bool {
			if h.Epoch != c.Epoch || h.Owner.Node != c.From.Node {
				return false
			}
			if !h.unrun {
				h.lose()
			}
			h.Epoch, h.unrun, h.stopNote, h.deposed = h.Epoch+1, true, nil, true
			return true
		}, func(h head, o placement.Outcome) {
			if o == placement.Failed {
				done(placement.Result{Outcome: placement.Unanswered})
			} else {
				done(placement.Result{Head: &h.Head})
			}
		})
	case placement.Finish:
		cut := format.Ref{Key: c.Cut}
		if h := s.heads[c.ID]; h.manifest == cut {
			s.after(&l.process, time.Millisecond, func() { done(placement.Result{}) })
			return
		}
		if last := s.lastCuts[cut]; last != nil && last.lost {
			l.store.read(c.ID, func(_ head, ok bool) {
				done(placement.Result{Outcome: map[bool]placement.Outcome{true: placement.Failed, false: placement.Unanswered}[ok]})
			})
			return
		}
		swap(func(h *head) bool {
			ok := h.Owner == c.From && h.Epoch == c.Epoch
			h.push(cut)
			handOver(h, c.To)
			h.unrun = ok && s.lastCuts[cut].accepts
			return ok
		})
	case placement.NoteStop:
		swap(func(h *head) bool {
			h.stopNote, h.stopNoteEnds = &heads.StopNote{Epoch: c.Epoch, Force: c.Force}, s.now+c.Life
			return h.Epoch == c.Epoch && h.Owner != lease.Owner{}
		})
	case placement.WithdrawStop:
		swap(func(h *head) bool {
			if h.Epoch == c.Epoch {
				h.stopNote = nil
			}
			return true
		})
	case placement.Probe:
		w := s.byName[c.Address]
		call(s, &l.process, nil, func() time.Duration { return w.ControllersCutUntil }, 300*time.Millisecond,
			func(reply func(bool)) {
				if !w.run.dead {
					reply(true)
				}
			},
			func(_, ok bool) {
				done(placement.Result{Outcome: map[bool]placement.Outcome{true: placement.Done, false: placement.Unanswered}[ok]})
			})
	case placement.Sweep:
		if s.leader == l && s.removed[c.ID] == l && len(s.Running(c.ID)) > 0 {
			s.violate("%s is removed, and runs on %v", c.ID, s.Running(c.ID))
		}
		done(placement.Result{})
	default:
		w := s.byName[c.Address]
		run := w.run
		call(s, &l.process, &run.process, func() time.Duration { return max(w.ControllersCutUntil, w.DeafUntil) }, w.callTimeout(),
			func(reply func(placement.Result)) { run.command(c, reply) },
			func(r placement.Result, ok bool) {
				if !ok {
					r.Outcome = placement.Unanswered
				}
				done(r)
			})
	}
}

func prefixed(prefix, s string) string {
	if s == "" {
		return ""
	}
	return prefix + s
}
