// Package idle bounds a server's idle connections. After a burst of reads a fleet's
// workers would otherwise keep so many that a store node could open no file.
package idle

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sys/unix"
)

// One part in share of the descriptors goes to one server's idle connections.
const share = 4

// Conns closes a server's longest idle connections beyond a limit. Goroutines may share it.
type Conns struct {
	limit int

	mu     sync.Mutex
	order  list.List // of connections, the longest idle first
	places map[net.Conn]*list.Element
}

// Limit returns the limit that suits this process.
func Limit() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // It fails only for bad arguments.
	return int(min(files.Cur, 1<<20) / share)
}

// New returns one that keeps so many.
func New(limit int) *Conns {
	return &Conns{limit: limit, places: map[net.Conn]*list.Element{}}
}

// Track is for [http.Server.ConnState].
func (c *Conns) Track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.places[conn]; place != nil {
		c.order.Remove(place)
		delete(c.places, conn)
	}
	if state == http.StateIdle {
		c.places[conn] = c.order.PushBack(conn)
	}
	if c.order.Len() > c.limit {
		oldest := c.order.Remove(c.order.Front()).(net.Conn)
		delete(c.places, oldest)
		oldest.Close()
	}
}
