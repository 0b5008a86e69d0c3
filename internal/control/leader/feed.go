package leader

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	// yieldFor bounds how long feeds wait for the end of a mass failover.
	yieldFor = 2 * time.Minute
	// meterTimeout bounds the wait for a worker's reading. The head's then does.
	meterTimeout = 500 * time.Millisecond
)

// A noter tells the tenants' feeds what happens to their actors. It is their [feed.Source].
type noter struct {
	t      *Term
	keeper *feed.Keeper
	// suffix sets this term's keys apart.
	suffix string
	era    string

	// The term's lock guards the rest.
	count uint64
	seen  map[string]notedState
	// lapsed has the actors whose next note is Lapsed.
	lapsed map[string]bool
	// fed has the tenants whose feeds have begun.
	fed map[string]bool
	// bundles has, by their keys, where the index holds the notes that are not released.
	bundles map[string]*bundle
	// found has, by actor, the notes of states that the term has found, until they are released or indexed.
	// The next leader would find those too, unless another note follows.
	found map[string]*feed.Note
	// owed has the actors that were found running and have no note yet, until compared is set.
	owed     []string
	compared bool
	// stormAt is when a mass failover was first waited for, or 0.
	stormAt time.Duration
}

// A notedState is the last state that was noted of an actor in this term. Left says that it has been on its way to another since.
type notedState struct {
	state      feed.Kind
	epoch      uint64
	node       string
	left, owed bool
}

// newNoter carries on with the notes that earlier leaders have left in the index.
func newNoter(t *Term, x *index.Contents) *noter {
	n := &noter{t: t, suffix: format.NewID()[:12], seen: make(map[string]notedState, len(x.Actors))}
	n.bundles, n.found = map[string]*bundle{}, map[string]*feed.Note{}
	n.era, n.fed, n.lapsed = x.Era, map[string]bool{}, map[string]bool{}
	maps.Copy(n.fed, x.Fed)
	n.keeper = feed.NewKeeper(t.ctx, t.config.Store, n)
	left := n.recall(x)
	slices.SortFunc(left, func(a, b feed.Note) int { return strings.Compare(a.Key, b.Key) })
	for _, note := range left {
		n.keeper.Add(note)
	}
	return n
}

// keyLocked returns a key that sorts after all earlier ones.
func (n *noter) keyLocked() string {
	n.count++
	return fmt.Sprintf("%012x-%s", n.count, n.suffix)
}

func (n *noter) countPast(key string) {
	digits, _, _ := strings.Cut(key, "-")
	number, _ := strconv.ParseUint(digits, 16, 64)
	n.count = max(n.count, number)
}

// FeedGrown is [feed.Keeper.Grown].
func (t *Term) FeedGrown(tenant string) <-chan struct{} { return t.notes.keeper.Grown(tenant) }

// FeedRecovery is [feed.Source.Recovery].
func (t *Term) FeedRecovery(ctx context.Context) (string, error) { return t.notes.Recovery(ctx) }

// addLocked has a note recorded that a later leader can make again.
func (n *noter) addLocked(note feed.Note) {
	if note.Key = n.keyLocked(); note.Found {
		n.found[note.Actor] = &note
	}
	n.keeper.Add(note)
}

// keepLocked has one recorded even if this leader dies.
func (n *noter) keepLocked(note feed.Note) {
	if found := n.found[note.Actor]; found != nil {
		delete(n.found, note.Actor)
		n.indexLocked(*found)
	}
	note.Key, note.Lapsed = n.keyLocked(), n.lapsed[note.Actor]
	delete(n.lapsed, note.Actor)
	n.indexLocked(note)
	n.keeper.Add(note)
}

func eventOf(v placement.View, kind feed.Kind) feed.Event {
	return feed.Event{
		Time: wallclock.Now(), Kind: kind, Actor: v.ID, Name: v.Spec.Name, Epoch: max(v.Epoch, v.Reached.Epoch),
		Labels: v.Spec.Labels, Memory: v.Spec.Memory, CPUs: v.Spec.CPUs,
	}
}

// Note puts a request in the feed of an actor's tenant, unless the actor is being removed. Call it before the wish and its mark.
func (tx Tx) Note(id string, kind feed.Kind, by string) { tx.NoteEnd(id, kind, by, nil) }

// NoteEnd is Note for a request that kills an instance, with its last [Term.Meter].
func (tx Tx) NoteEnd(id string, kind feed.Kind, by string, last *heads.Meter) {
	tx.note(id, kind, by, feed.Note{Meter: last})
}

// NoteDrain is Note for a drain, whose notes can reach the index without its mark. The feed leaves out those that the same call repeats.
func (tx Tx) NoteDrain(id, by, call string) { tx.note(id, feed.Drain, by, feed.Note{Call: call}) }

// note begins an actor's records at its launch. Until then the next leader would give its ID up, and a repetition get another.
func (tx Tx) note(id string, kind feed.Kind, by string, note feed.Note) {
	launches := kind == feed.Create || kind == feed.Fork
	if v, ok := tx.Actor(id); ok && v.State != placement.StateRemoving && launches == (v.Phase == placement.Creating) {
		note.Event = eventOf(v, kind)
		if note.By = by; launches {
			tx.t.notes.seen[id] = notedState{state: feed.Pending}
		}
		tx.t.notes.payLocked(v)
		tx.t.notes.keepLocked(note)
	}
}

var feedStates = map[placement.State]feed.Kind{
	placement.StatePending: feed.Pending, placement.StateSuspended: feed.Suspended, placement.StateExited: feed.Exited,
}

// observeLocked notes the state of an actor that may have changed, if that is new.
func (n *noter) observeLocked(v placement.View) {
	state, epoch := feedStates[v.State], max(v.Epoch, v.Reached.Epoch)
	if v.Phase == placement.Removed {
		state = feed.Removed
	} else if v.Address != "" && v.State != placement.StateRemoving {
		state, epoch = feed.Running, v.Epoch
	} else if state == feed.Pending && v.Unread {
		state = ""
	}
	last, known := n.seen[v.ID]
	again := epoch > last.epoch && (state == feed.Running || last.left && state != feed.Pending)
	switch {
	case state == "" && known:
		last.left = true
		n.seen[v.ID] = last
	case state == "" || v.Spec.Name == "" || state == last.state && !again:
	case !known && state == feed.Running && !n.compared:
		n.seen[v.ID], n.owed = notedState{state: state, epoch: epoch, node: v.Node, owed: true}, append(n.owed, v.ID)
	default:
		n.payLocked(v)
		n.seen[v.ID] = notedState{state: state, epoch: epoch}
		note := feed.Note{Event: eventOf(v, state), Found: !known, Node: v.Node}
		if note.Epoch = epoch; state == feed.Suspended && v.Phase != placement.Suspended {
			note.Cause = "halt"
		} else if state == feed.Suspended && fellAsleep(v.Record) {
			note.Cause = "idle"
		} else if state == feed.Exited {
			note.ExitCode, note.Unsent = v.ExitCode, v.Unsent
		}
		if known {
			n.keepLocked(note)
		} else {
			n.addLocked(note)
		}
	}
}

// payLocked notes that an actor was found running, if that is owed. It comes before any other note of the actor.
func (n *noter) payLocked(v placement.View) {
	if first := n.seen[v.ID]; first.owed {
		note := feed.Note{Event: eventOf(v, first.state), Found: true, Node: first.node}
		note.Epoch, first.owed = first.epoch, false
		n.seen[v.ID] = first
		n.addLocked(note)
	}
}

// compareAll has the feeds record what the term has begun with, unless they have it. It does so a few actors at a time,
// as a new leader may have a zone to fail over. After the index was lost, it also finds the tenants that have no actor left.
func (n *noter) compareAll() {
	const some = 1024
	for done := false; !done && timers.Sleep(n.t.ctx, 20*time.Millisecond) == nil; {
		n.Yield(n.t.ctx)
		n.t.look(func(now time.Duration) {
			next := n.owed[:min(some, len(n.owed))]
			for _, id := range next {
				if v, ok := n.t.sched.View(now, id); ok {
					n.payLocked(v)
				}
			}
			if n.owed = n.owed[len(next):]; len(n.owed) == 0 {
				n.owed, n.compared, done = nil, true, true
			}
		})
	}
	if !n.t.complete {
		_ = retry.Do(n.t.ctx, time.Second, time.Minute, n.keeper.CompareAll) // It fails only with the term.
	}
}

// Sync implements [feed.Source].
func (n *noter) Sync(ctx context.Context) error { return n.t.Sync(ctx) }

// Recovery implements [feed.Source].
func (n *noter) Recovery(ctx context.Context) (string, error) {
	return n.t.config.Repo.Recovery.Last(ctx)
}

// Standing implements [feed.Source].
func (n *noter) Standing(tenant string) (s feed.Standing) {
	n.t.Read(func(State) {
		s = feed.Standing{Era: n.era, Begun: n.fed[tenant]}
	})
	return s
}

// Begin implements [feed.Source].
func (n *noter) Begin(tenant string) {
	n.t.Update(func(Tx) {
		n.fed[tenant] = true
		n.t.queueLocked(index.PutFed(tenant))
	})
}

// Review implements [feed.Source].
func (n *noter) Review(last []feed.Event, use bool) {
	n.t.look(func(now time.Duration) {
		for _, e := range last {
			if v, ok := n.t.sched.View(now, e.Actor); ok && v.Phase != placement.Removed {
				if use {
					n.addLocked(feed.Note{Event: eventOf(v, feed.Usage)})
				}
			} else if !n.t.sched.Unadopted(e.Actor) {
				e.Time, e.Kind, e.By, e.Cause = wallclock.Now(), feed.Removed, "", ""
				n.addLocked(feed.Note{Event: e, Found: true})
			}
		}
	})
}

// Yield implements [feed.Source]. It also waits until the leader trusts its index and knows its actors.
func (n *noter) Yield(ctx context.Context) {
	for waits := chans.Await(ctx, n.t.warm) == nil && chans.Await(ctx, n.t.usable) == nil; waits; waits = waits && timers.Sleep(ctx, time.Second) == nil {
		n.t.look(func(now time.Duration) {
			if !n.t.sched.Storm() {
				n.stormAt = 0
			} else if n.stormAt == 0 {
				n.stormAt = now
			}
			waits = n.stormAt != 0 && now-n.stormAt < yieldFor
		})
	}
}

// Measure implements [feed.Source].
func (n *noter) Measure(ctx context.Context, id string, live bool) (r feed.Reading, err error) {
	if r.Head, err = n.t.config.Repo.Heads.Get(ctx, id); heads.IsDamage(err) {
		r.Head, err = heads.Head{}, nil
	}
	if live && err == nil {
		r.Live = n.t.Meter(ctx, id)
	}
	return r, err
}

// Meter asks the worker that runs an actor what that has used. It returns zero if none answers soon.
func (t *Term) Meter(ctx context.Context, id string) (m heads.Meter) {
	v, _ := t.Actor(id)
	if v.Address == "" || v.State == placement.StateUnreachable {
		return m
	}
	ctx, cancel := context.WithTimeout(ctx, meterTimeout)
	defer cancel()
	res, err := t.config.Clients.Worker(v.Address).Status(ctx, connect.NewRequest(&v1.StatusRequest{Metered: id}))
	if err != nil || json.Unmarshal(res.Msg.Meter, &m) != nil {
		return heads.Meter{}
	}
	return m
}
