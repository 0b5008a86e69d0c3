package relay

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/network"
)

// flushPatience is how long Flush waits for far ends that take nothing.
const flushPatience = 30 * time.Second

// Owes reports whether a far end has yet to get the last bytes of a connection whose sending the actor has ended.
func (s *Set) Owes() bool { return len(s.owing()) > 0 }

// owing returns those connections, each with how far its far end has come.
func (s *Set) owing() map[*conn]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := map[*conn]uint64{}
	for _, c := range s.conns {
		if c.socket.owes() {
			found[c], _ = c.socket.Offsets()
		}
	}
	return found
}

// Flush returns once the connections that an exited program has closed have been sent to their ends, as a kernel would
// send them. Netns is the actor's. It gives up if none has advanced for flushPatience.
func (s *Set) Flush(ctx context.Context, netns *os.File) error {
	// What the program has left running must not keep it waiting with further connections.
	s.mu.Lock()
	conns := maps.Clone(s.conns)
	s.mu.Unlock()
	var relayed []netip.AddrPort
	for _, c := range conns {
		if c.Role == inbound {
			relayed = append(relayed, c.socket.local())
		}
	}
	first, err := network.Closing(netns, relayed...)
	var last [2]uint64
	for closing, advanced, step := first, time.Now(), time.Millisecond; err == nil; step = min(2*step, flushStep) {
		// A socket's end reaches its relayed connection before it stops closing, so that is looked at second.
		maps.DeleteFunc(closing, func(ends [2]netip.AddrPort, _ uint32) bool { return first[ends] == 0 })
		owing := s.owing()
		maps.DeleteFunc(owing, func(c *conn, _ uint64) bool { return conns[c.Stream] != c })
		if len(closing)+len(owing) == 0 {
			return nil
		}
		var now [2]uint64
		for _, unsent := range closing {
			now[0] += uint64(unsent)
		}
		for _, sent := range owing {
			now[1] += sent
		}
		if now != last {
			last, advanced = now, time.Now()
		} else if time.Since(advanced) > flushPatience {
			return fmt.Errorf("their far ends have taken nothing for %v", flushPatience)
		}
		if err = timers.Sleep(ctx, step); err == nil {
			closing, err = network.Closing(netns, relayed...)
		}
	}
	return err
}
