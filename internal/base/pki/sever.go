package pki

import (
	"crypto/tls"
	"runtime"
	"sync"
	"weak"
)

// watched has the check of each connection that was given to [Watch], by a weak pointer to it.
var watched sync.Map

// Watch closes a connection as soon as verify, which is or calls [Identity.VerifyConnection], refuses its other end.
// A handshake checks that only once. The watch lasts for as long as anyone holds conn. Verify may be nil.
func Watch(conn *tls.Conn, verify func(tls.ConnectionState) error) {
	if verify == nil {
		return
	}
	held, state := weak.Make(conn), tls.ConnectionState{VerifiedChains: conn.ConnectionState().VerifiedChains}
	check := func() {
		if c := held.Value(); c != nil && verify(state) != nil {
			c.NetConn().Close()
		}
	}
	watched.Store(held, check)
	runtime.AddCleanup(conn, func(key weak.Pointer[tls.Conn]) { watched.Delete(key) }, held)
	check()
}

// sever closes the watched connections whose other ends are revoked.
func sever() {
	for _, check := range watched.Range {
		check.(func())()
	}
}
