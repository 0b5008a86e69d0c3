package tracee

// SetAfterRequest has f called after each ptrace request. Nothing may be traced yet.
func SetAfterRequest(f func()) { afterRequest = f }
