package sockets_test

import (
	"net/netip"
	"testing"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// A relay is asked once in each attempt.
type relay func() []sockets.Stream

func (relay) Note() []byte { return nil }

func (r relay) Streams(func(local, remote netip.AddrPort) bool) []sockets.Stream { return r() }

// Each has its own patience, which begins when it is first asked.
func TestOneAttemptAsksAllClosedSocketsThatAreLate(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "carried")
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

func TestASendQueueThatCannotBeReadFailsTheAttempt(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "carried")
	out.Expect("listening")
	sockets.CheckUnreadableSendQueue(t, a.Sandbox, dial(t, netNS(t, a)))
}
