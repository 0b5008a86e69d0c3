package fair

import (
	"net"
	"net/http"
	"sync"
	"syscall"
)

// OpenFiles returns how many descriptors the process may have, up to a million.
func OpenFiles() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for bad arguments.
	return int(min(files.Cur, 1<<20))
}

// Connections is [Listener] as the ConnState of an [http.Server], which leaves connections their types.
// One that a handler takes over counts no longer.
func Connections(total int) func(net.Conn, http.ConnState) {
	places := &Places{Total: total}
	var held sync.Map // From a connection to what frees its place.
	return func(c net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if free := places.Try(Host(c.RemoteAddr())); free != nil {
				held.Store(c, free)
			} else {
				c.Close()
			}
		case http.StateClosed, http.StateHijacked:
			if free, ok := held.LoadAndDelete(c); ok {
				free.(func())()
			}
		}
	}
}
