package controller

import (
	"context"
	"sync"
)

// turns lets one caller at a time have each key. The zero value is ready.
type turns struct{ held sync.Map }

// take waits for the key. The caller must call end.
func (t *turns) take(ctx context.Context, key string) (end func(), err error) {
	mine := make(chan struct{})
	for {
		other, taken := t.held.LoadOrStore(key, mine)
		if !taken {
			return func() { t.held.Delete(key); close(mine) }, nil
		}
		if err := await(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}
