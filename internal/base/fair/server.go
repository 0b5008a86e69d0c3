package fair

import (
	"net"
	"net/http"
	"sync"
)

// Connections is [Listener], for hosts, as the ConnState of an [http.Server], which leaves connections their types.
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
