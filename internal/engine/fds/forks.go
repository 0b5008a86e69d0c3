package fds

import (
	"context"
	"os"
)

// WatchForks returns a function that waits until each child which this process has forked meanwhile has executed or ended, or until ctx ends.
// Until then a child has a copy of every descriptor. Go's lock of forks does not tell: it is free before that, and long before for a new user namespace.
func WatchForks(ctx context.Context) (await func(), err error) {
	r, w, err := os.Pipe()
	return func() {
		w.Close()
		defer r.Close()
		defer context.AfterFunc(ctx, func() { r.Close() })()
		_, _ = r.Read(make([]byte, 1)) // Nobody writes, so it ends with the last copy of w.
	}, err
}
