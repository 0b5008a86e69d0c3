package tracee

import "context"

// StopListed is Stop with a listing of threads that the caller has made.
func StopListed(ctx context.Context, root int, tids []int, o Options) (*Group, error) {
	return stop(ctx, root, tids, o, true)
}

// SetAfterRequest has f called after each ptrace request. Nothing may be traced yet.
func SetAfterRequest(f func()) { afterRequest = f }
