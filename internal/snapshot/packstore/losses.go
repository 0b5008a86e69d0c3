package packstore

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file reads what Stet's own store says of objects that it lists and cannot supply. See [format.LostPrefix].

// noticeWait bounds what [Store.FreshLosses] adds to a checkpoint if the store does not answer.
const noticeWait = time.Second

// A notice is the content of [format.LossesKey] at the reading that began last.
type notice struct {
	mu    sync.Mutex
	name  string
	asked time.Time
	// alerts is [blob.Store.Alerts] as that reading began.
	alerts uint64
}

// Losses returns a name that changes whenever the store's lost objects do, or "" if it has none. It does not ask the store.
func (ps *Store) Losses() string {
	ps.notice.mu.Lock()
	defer ps.notice.mu.Unlock()
	return ps.notice.name
}

// FreshLosses is [Store.Losses] after one brief attempt to ask. So an outage of one of the store's groups stops no commit in another.
func (ps *Store) FreshLosses(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, noticeWait)
	defer cancel()
	_ = ps.readNotice(ctx)
	return ps.Losses()
}

// HeedAlerts reads the notice again if the answer to a commit has told of a new one.
func (ps *Store) HeedAlerts(ctx context.Context) {
	ps.notice.mu.Lock()
	heeded := ps.notice.alerts
	ps.notice.mu.Unlock()
	if heeded != ps.store.Alerts() {
		ps.FreshLosses(ctx)
	}
}

func (ps *Store) readNotice(ctx context.Context) error {
	asked, alerts := time.Now(), ps.store.Alerts()
	name, _, err := ps.store.Get(ctx, format.LossesKey)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	ps.notice.mu.Lock()
	defer ps.notice.mu.Unlock()
	if !asked.Before(ps.notice.asked) {
		ps.notice.name, ps.notice.asked, ps.notice.alerts = string(name), asked, alerts
	}
	return nil
}

// lostUnder returns the keys with a prefix that the store has noted as lost. It asks only if [Store.Losses] tells of any.
func (ps *Store) lostUnder(ctx context.Context, prefix string) (keys []string, _ error) {
	if ps.Losses() == "" {
		return nil, nil
	}
	err := blob.Retry(ctx, PartBytes, func(ctx context.Context) (err error) {
		keys, err = ps.KeysUnder(ctx, format.LostPrefix+prefix)
		return err
	})
	for i, note := range keys {
		keys[i] = strings.TrimPrefix(note, format.LostPrefix)
	}
	return keys, err
}
