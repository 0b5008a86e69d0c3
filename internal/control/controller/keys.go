package controller

import (
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// requireKey returns an error as soon as the store shows that keys lacks the one in use. Under such a leader no actor could start.
func requireKey(ctx context.Context, keys *keyring.Cluster, store blob.Store) error {
	for rest := time.Duration(0); timers.Sleep(ctx, rest) == nil; {
		brief, cancel := context.WithTimeout(ctx, request.StoreTimeout)
		_, _, err := keys.ReadChoice(brief, store)
		cancel()
		switch {
		case errors.Is(err, keyring.ErrNoKey):
			return err
		case err != nil:
			rest = 200 * time.Millisecond
		default:
			rest = time.Minute
		}
	}
	return nil
}
