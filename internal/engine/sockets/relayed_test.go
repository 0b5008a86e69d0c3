package sockets_test

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A relay is asked once in each attempt.
type relay func() []sockets.Stream

func (relay) Note() []byte { return nil }

func (relay) Empty() bool { return false }

func (relay) Inside() int { return 0 }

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

// The relay keeps them for later cuts, also from an attempt that fails.
func TestUnsentBytesAreRightEvenIfASleeperWritesInThePause(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "dripping")
	out.Expect("listening")
	conn := dial(t, netNS(t, a))
	out.Expect("backed up")
	pids, tids := tracee.Walk(a.Sandbox.Pid())
	var wake bool
	var tail []byte
	stream := sockets.Stream{Local: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Remote: conn.LocalAddr().(*net.TCPAddr).AddrPort()}
	stream.Save = func(p sockets.Position) *sockets.Relayed {
		if wake && unix.Tgkill(int(pids[1]), int(tids[len(tids)-1]), unix.SIGUSR1) == nil {
			time.Sleep(100 * time.Millisecond) // It writes only if it has been left alone.
		}
		if wake, tail = false, p.Unsent(8); len(tail) == 8 && binary.NativeEndian.Uint64(tail) != p.Written-8 {
			t.Errorf("the bytes at %d were given for those at %d", binary.NativeEndian.Uint64(tail), p.Written-8)
		}
		return nil
	}
	a.Tree.Relay(relay(func() []sockets.Stream { return []sockets.Stream{stream} }))
	for range 4 {
		a.Cut() // So that the next finds a sleep that it knows.
		wake = true
		if a.Cut(); len(tail) != 8 {
			t.Fatalf("the cut has %d of them", len(tail))
		}
	}
}
