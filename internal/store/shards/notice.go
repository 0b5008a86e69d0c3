package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
)

// This file tells holders what their audits would only find later: that a shard is dropped, or was committed without them.

const (
	noticePath = "/peer/shard/notice"
	// Drops are told every noticeEvery. Missed shards are told at once, and then gathered for noticeGap.
	noticeEvery, noticeGap = 500 * time.Millisecond, 20 * time.Millisecond
)

// A notice is all that one holder has yet to be told, by group.
type notice struct {
	Dropped map[int][]filed
	Wanted  map[int]bool
}

// A filed is a shard as its holder finds it.
type filed struct {
	_    struct{} `cbor:",toarray"`
	Bin  int
	Blob catalog.Ticket
}

// confine keeps only the drops that a group which is led here has made of its own keys.
// One that a recovery has taken back to before its split also has stale records of its child's stripes.
func (n *notice) confine(groups int, leads func(group int) bool) {
	for group, dropped := range n.Dropped {
		n.Dropped[group] = slices.DeleteFunc(dropped, func(f filed) bool { return f.Bin%groups != group })
	}
	maps.DeleteFunc(n.Dropped, func(group int, dropped []filed) bool { return len(dropped) == 0 || !leads(group) })
}

type notices struct {
	mu sync.Mutex
	// Both are by holder. Each has one notice at most that is sent and not answered.
	due, sent map[string]*notice
	wake      chan struct{}
}

func newNotices() *notices {
	return &notices{due: map[string]*notice{}, sent: map[string]*notice{}, wake: make(chan struct{}, 1)}
}

func (n *notices) forLocked(holder string) *notice {
	if n.due[holder] == nil {
		n.due[holder] = &notice{map[int][]filed{}, map[int]bool{}}
	}
	return n.due[holder]
}

// Observing returns an observer of the groups that tells both next and the keeper.
func (k *Keeper) Observing(next groups.Observer) groups.Observer {
	return observer{next, k.notices, k.Bin}
}

type observer struct {
	groups.Observer
	notices *notices
	bin     func(key string) int
}

func (o observer) Applied(group int, effects catalog.Effects) {
	o.Observer.Applied(group, effects)
	o.notices.mu.Lock()
	defer o.notices.mu.Unlock()
	for _, shard := range effects.DroppedShards {
		dropped := o.notices.forLocked(shard.Holder).Dropped
		dropped[group] = append(dropped[group], filed{Bin: o.bin(shard.Key), Blob: shard.Blob})
	}
	for _, shard := range effects.WantedShards {
		o.notices.forLocked(shard.Holder).Wanted[group] = true
		chans.Signal(o.notices.wake)
	}
}

// notifyForever has only a group's leader tell of dropped shards, and once. All its replicas tell of wanted ones, until they are heard.
func (k *Keeper) notifyForever(ctx context.Context) {
	beat := time.NewTimer(timers.UntilBeat(noticeEvery))
	defer beat.Stop()
	send := func(all bool) {
		for holder, n := range k.notices.take(all) {
			k.wg.Go(func() { k.notices.settle(holder, k.notify(ctx, holder, n)) })
		}
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-beat.C:
			send(true)
			beat.Reset(timers.UntilBeat(noticeEvery))
		case <-k.notices.wake:
			send(false)
			_ = timers.Sleep(ctx, noticeGap)
		}
	}
}

// take returns the notices that can be sent: all, or those of missed shards. Each must be settled.
func (n *notices) take(all bool) map[string]*notice {
	n.mu.Lock()
	defer n.mu.Unlock()
	taken := map[string]*notice{}
	for holder, due := range n.due {
		if n.sent[holder] == nil && (all || len(due.Wanted) > 0) {
			taken[holder], n.sent[holder] = due, due
			delete(n.due, holder)
		}
	}
	return taken
}

func (n *notices) settle(holder string, done bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !done {
		maps.Copy(n.forLocked(holder).Wanted, n.sent[holder].Wanted)
	} else if next := n.due[holder]; next != nil && len(next.Wanted) > 0 {
		chans.Signal(n.wake)
	}
	delete(n.sent, holder)
}

// notify reports whether the holder has heard, or need not.
func (k *Keeper) notify(ctx context.Context, holder string, n *notice) (done bool) {
	n.confine(k.View.Groups(), k.leads)
	m, ok := k.look().byName[holder]
	if !ok || len(n.Dropped)+len(n.Wanted) == 0 {
		return true
	} else if m.ID == k.Local.Self.ID {
		_, _ = k.serveNotice(ctx, *n)
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	return k.Local.Mesh.Alive(m.ID) && k.call(ctx, m.ID, noticePath, n, nil, nil) == nil
}

func (k *Keeper) serveNotice(_ context.Context, n notice) (struct{}, error) {
	for _, dropped := range n.Dropped {
		for _, shard := range dropped {
			k.remove(shard.Bin, shard.Blob)
		}
	}
	for group := range n.Wanted {
		k.books.doubt(group)
	}
	return struct{}{}, nil
}

// unaware returns the holders that have not answered a notice of missed shards.
func (n *notices) unaware() (holders []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, open := range []map[string]*notice{n.due, n.sent} {
		for holder, notice := range open {
			if len(notice.Wanted) > 0 {
				holders = append(holders, holder)
			}
		}
	}
	return holders
}

// checkNotices fails while a node that answers may take itself for whole, and is not.
func (k *Keeper) checkNotices() error {
	for _, holder := range k.notices.unaware() {
		if k.Local.Mesh.Alive(k.look().byName[holder].ID) {
			return fmt.Errorf("%s has yet to hear of shards that it lacks", holder)
		}
	}
	return nil
}
