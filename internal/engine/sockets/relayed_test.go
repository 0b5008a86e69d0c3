package sockets_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// A relay is asked once in each attempt.
type relay func() []sockets.Stream

func (relay) Note() []byte { return nil }

func (r relay) Streams(func(local, remote netip.AddrPort) bool) []sockets.Stream { return r() }

// A send queue cannot be read in an attempt that leaves sleeping threads alone, as later ones do.
func TestACutOfASleeperHasTheBytesThatItHasYetToSend(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "stalled")
	out.Expect("listening")
	conn := dial(t, netNS(t, a))
	out.Expect("ready")
	var tail []byte
	a.Tree.Relay(relay(func() []sockets.Stream {
		return []sockets.Stream{{
			Local: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Remote: conn.LocalAddr().(*net.TCPAddr).AddrPort(),
			Save: func(p sockets.Position) *sockets.Relayed {
				tail = p.Unsent(100)
				return &sockets.Relayed{Note: []byte("note"), Output: tail}
			},
		}}
	}))
	for cut := range 12 {
		if a.Cut(); len(tail) != 100 {
			t.Fatalf("cut %d has %d of them", cut, len(tail))
		}
	}
}

// Each has its own patience, which begins when it is first asked.
func TestOneAttemptAsksAllClosedSocketsThatAreLate(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "stalled")
	out.Expect("listening")
	attempt, firstAsked := 0, map[uint16]int{}
	a.Tree.Relay(relay(func() (all []sockets.Stream) {
		attempt++
		for n := range uint16(3) {
			all = append(all, sockets.Stream{
				Local: netip.AddrPortFrom(netip.IPv6Loopback(), 1000+n), Remote: netip.AddrPortFrom(netip.IPv6Loopback(), 1), Client: true,
				Save: func(sockets.Position) *sockets.Relayed {
					if firstAsked[n] != 0 {
						return nil
					}
					firstAsked[n] = attempt
					return &sockets.Relayed{Later: true}
				},
			})
		}
		return all
	}))
	if a.Cut(); firstAsked[0] == 0 || firstAsked[2] != firstAsked[0] {
		t.Errorf("they were first asked in the attempts %v", firstAsked)
	}
}
