// Package keylock has a mutex for each of any number of keys, which a context can give up on.
package keylock

import (
	"context"
	"sync"

	"github.com/stet-run/stet/internal/base/chans"
)

// A Map lets one caller at a time have each key. The zero value is ready.
type Map struct{ held sync.Map }

// Lock waits for the key. The caller must call unlock.
func (m *Map) Lock(ctx context.Context, key string) (unlock func(), err error) {
	mine := make(chan struct{})
	for {
		other, taken := m.held.LoadOrStore(key, mine)
		if !taken {
			return func() { m.held.Delete(key); close(mine) }, nil
		}
		if err := chans.Await(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}
