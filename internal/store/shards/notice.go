package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file tells holders what their audits would only find later: that a shard is dropped, or was committed without them.

const (
	noticePath  = "/peer/shard/notice"
	noticeEvery = 500 * time.Millisecond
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
	mu  sync.Mutex
	due map[string]*notice // by holder
}

func (n *notices) forLocked(holder string) *notice {
	if n.due[holder] == nil {
		n.due[holder] = &notice{map[int][]filed{}, map[int]bool{}}
	}
	return n.due[holder]
}

// Observing returns an observer of the groups that tells both next and the keeper.
func (k *Keeper) Observing(next groups.Observer) groups.Observer {
	return observer{next, &k.notices, k.Bin}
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
	}
}

// notifyForever has only a group's leader tell of dropped shards, and once. All its replicas tell of wanted ones, until they are heard.
func (k *Keeper) notifyForever(ctx context.Context) {
	for timers.Sleep(ctx, timers.UntilBeat(noticeEvery)) == nil {
		k.notices.mu.Lock()
		due := k.notices.due
		k.notices.due = map[string]*notice{}
		k.notices.mu.Unlock()
		var calls sync.WaitGroup
		for holder, n := range due {
			n.confine(k.View.Groups(), k.leads)
			if m, ok := k.look().byName[holder]; ok && len(n.Dropped)+len(n.Wanted) > 0 {
				calls.Go(func() { k.notify(ctx, m, n) })
			}
		}
		calls.Wait()
	}
}

func (k *Keeper) notify(ctx context.Context, m roster.Member, n *notice) {
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	if m.ID == k.Local.Self.ID {
		_, _ = k.serveNotice(ctx, *n)
	} else if !k.Local.Mesh.Alive(m.ID) || k.call(ctx, m.ID, noticePath, n, nil, nil) != nil {
		k.notices.mu.Lock()
		defer k.notices.mu.Unlock()
		maps.Copy(k.notices.forLocked(m.Name).Wanted, n.Wanted)
	}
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

// checkNotices fails while a node that answers may take itself for whole, and is not.
func (k *Keeper) checkNotices() error {
	var lacking []string
	k.notices.mu.Lock()
	for holder, n := range k.notices.due {
		if len(n.Wanted) > 0 {
			lacking = append(lacking, holder)
		}
	}
	k.notices.mu.Unlock()
	for _, holder := range lacking {
		if k.Local.Mesh.Alive(k.look().byName[holder].ID) {
			return fmt.Errorf("%s has yet to hear of shards that it lacks", holder)
		}
	}
	return nil
}
