package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const longOutage = time.Hour

type slowlySavedActor struct{ heardActor }

func (slowlySavedActor) Moment() uint64 { return 0 }

func (slowlySavedActor) SaveMoment(ctx context.Context, _ uint64) error {
	return timers.Sleep(ctx, longOutage)
}

// durableConn returns a connection of a set that has not been started.
func durableConn(t *testing.T, config Config, r record) (*Set, *conn) {
	node, err := Open(Config{Egress: config.Egress})
	check(t, err)
	t.Cleanup(node.Close)
	node.config = config
	toActor, err := net.Dial("tcp", listen(t).Addr().String())
	check(t, err)
	fd, err := release(toActor)
	check(t, err)
	r.Base = &offsets{}
	c, err := node.newConn(r, fd)
	check(t, err)
	t.Cleanup(func() { c.close(false) })
	set := node.NewSet("a", 1, slowlySavedActor{}, HoldAll, nil)
	set.addLocked(c)
	return set, c
}

func TestADurableConnectionWaitsForAGatewayThatMayOnlyBeCutOff(t *testing.T) {
	gateway := tunnel.NewGateway()
	for name, row := range map[string]struct {
		alive                 []string
		missing, opens, waits bool
		leader, last          error
	}{
		"the leader hears it":         {alive: []string{gateway}, waits: true},
		"the leader misses a gateway": {missing: true, waits: true},
		"there is no leader":          {leader: os.ErrDeadlineExceeded, waits: true},
		"it has been replaced":        {alive: []string{tunnel.NewGateway()}},
		"it opens other streams":      {alive: []string{gateway}, opens: true},
		"it has hung up":              {missing: true, last: io.ErrUnexpectedEOF},
		"it has hung up and lives":    {alive: []string{gateway}, last: io.ErrUnexpectedEOF, waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			set, c := durableConn(t, Config{Gateways: func(context.Context) ([]string, bool, error) { return row.alive, row.missing, row.leader }},
				record{Role: inbound, Stream: tunnel.NewStream(gateway)})
			if row.opens {
				time.AfterFunc(time.Second, func() { set.passOverLocked(gateway) })
			}
			limit := longOutage
			if row.last != nil {
				limit = 2 * patience
			}
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			if _, err := c.awaitPeer(ctx, patience, nil, row.last); errors.Is(err, errAbandoned) == row.waits {
				t.Errorf("if %s: %v", name, err)
			}
		})
	}
}

func TestADurableConnectionWaitsForAnEgressNodeWhileTheSettingsNameIt(t *testing.T) {
	for named, want := range map[string]error{"127.0.0.1:1": nil, "127.0.0.2:1": errAbandoned} {
		synctest.Test(t, func(t *testing.T) {
			set, c := durableConn(t, Config{Egress: []string{named}}, record{Role: outbound, Egress: true, Forwarder: "127.0.0.1:1"})
			began := time.Now()
			_, err := c.awaitPeer(t.Context(), patience, func(ctx context.Context, last error) (net.Conn, error) {
				return set.pursue(ctx, true, last, func(reach time.Duration) (net.Conn, error) {
					if time.Sleep(reach); time.Since(began) < longOutage {
						return nil, tunnel.ErrNoHost
					}
					return nil, nil
				})
			}, nil)
			if !errors.Is(err, want) {
				t.Errorf("with %s in the settings: %v, want %v", named, err, want)
			}
		})
	}
}

func TestADurableConnectionWaitsForItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := durableConn(t, Config{}, record{Role: inbound})
		check(t, c.held.saveNow(t.Context()))
	})
}

func TestAnEgressNodeWaitsForADurableActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := listen(t)
		e := &egress{ctx: t.Context(), node: &Node{places: fair.Places{Total: 4}}, actors: map[string]*egressActor{}}
		far, err := net.Dial("tcp", l.Addr().String())
		check(t, err)
		fd, err := release(far)
		check(t, err)
		c, err := e.node.newConn(record{Role: forwarded, Actor: "a", Epoch: 1, Remote: netip.MustParseAddrPort(l.Addr().String())}, fd)
		check(t, err)
		for _, ended := range []bool{false, true} {
			// A pipe stands in for the far socket, as the clock stands still while anything waits for the kernel.
			a, outside, actor := e.actorLocked("a"), tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context())
			made := &anchored{conn: c, far: &farSocket{}, anchor: tunnel.NewAnchor(outside, a.retention)}
			a.conns[c.Stream] = made
			e.serveLocked(a, made, patience)
			if ended {
				check(t, errors.Join(outside.CloseWrite(), actor.CloseWrite()))
			}
			near, transport := net.Pipe()
			made.calls <- transport
			session, die := context.WithTimeout(t.Context(), time.Second)
			_ = tunnel.Run(session, tunnel.NewCovered(actor, tunnel.Durable, nil), near, silence)
			die()
			if time.Sleep(longOutage); !e.awaitsCommit() || made.isStopped() != ended {
				t.Errorf("a stream is gone; it had ended: %v", ended)
			}
		}
	})
}

// The gateway lives, but its client has left while the stream was being opened.
func TestADurableConnectionThatWasNeverUsedIsSoonGivenUp(t *testing.T) {
	gateway := tunnel.NewGateway()
	for _, last := range []error{nil, io.EOF} {
		synctest.Test(t, func(t *testing.T) {
			_, c := durableConn(t, Config{Gateways: func(context.Context) ([]string, bool, error) { return []string{gateway}, false, nil }},
				record{Role: inbound, Stream: tunnel.NewStream(gateway), Opened: tunnel.Instant{Epoch: 1}})
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			if _, err := c.awaitPeer(ctx, patience, nil, last); !errors.Is(err, errAbandoned) {
				t.Errorf("after %v: %v", last, err)
			}
		})
	}
}

func TestADurableConnectionThatWasNeverUsedOutlastsAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := durableConn(t, Config{Gateways: func(context.Context) ([]string, bool, error) { return nil, true, nil }},
			record{Role: inbound, Stream: tunnel.NewStream(tunnel.NewGateway()), Opened: tunnel.Instant{Epoch: 1}})
		ctx, cancel := context.WithTimeout(t.Context(), longOutage)
		defer cancel()
		if _, err := c.awaitPeer(ctx, patience, nil, syscall.ETIMEDOUT); errors.Is(err, errAbandoned) {
			t.Error(err)
		}
	})
}
