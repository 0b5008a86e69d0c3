package relay

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/save"
)

// A cheapActor calls cut for each Protect.
type cheapActor struct {
	heardActor
	protector
}

type protector struct {
	save.Protector
	cut            func(context.Context) error
	costly, fenced atomic.Bool
}

func (a *cheapActor) Protector() save.Protector { return &a.protector }
func (a *cheapActor) Heard() bool               { return !a.fenced.Load() }
func (*cheapActor) Moment() uint64              { return 0 }
func (*cheapActor) AwaitPause(context.Context)  {}

func (*cheapActor) AwaitSaved(context.Context, *uint64) error { return errors.ErrUnsupported }

func (*protector) Urge() bool                                         { return true }
func (*protector) Now() save.Moment                                   { return 0 }
func (p *protector) Cheap() bool                                      { return !p.costly.Load() }
func (p *protector) Protect(ctx context.Context, _ save.Moment) error { return p.cut(ctx) }

// guardedConn returns a connection through an egress node, of a set that has not been started, and the program's socket.
func guardedConn(t *testing.T, actor *cheapActor) (*Set, *conn, *net.TCPConn) {
	node, err := Open(Config{})
	check(t, err)
	t.Cleanup(node.Close)
	c, program := connected(t)
	t.Cleanup(func() { c.close(false) })
	c.Role, c.Egress, c.Base = outbound, true, &offsets{}
	set := node.NewSet("a", 1, actor, HoldNone, nil)
	set.addLocked(c)
	return set, c, program
}

func TestARequestLeavesAfterACutThatHasSavedIt(t *testing.T) {
	const text = "POST /messages"
	actor := &cheapActor{}
	set, c, program := guardedConn(t, actor)
	var saved *sockets.Relayed
	actor.cut = func(context.Context) error {
		saved = set.Streams(func(_, _ netip.AddrPort) bool { return true })[0].Save(sockets.Position{Written: uint64(len(text))})
		return nil
	}
	_, err := io.WriteString(program, text)
	check(t, err)
	available, err := c.end.Await(t.Context(), 0)
	if check(t, err); available != uint64(len(text)) || saved == nil || string(saved.Output) != text {
		t.Fatalf("%d bytes have left after the cut %+v", available, saved)
	}
	r, err := decode(saved.Note)
	check(t, err)
	for _, passed := range []uint64{0, available} {
		if verdict := tunnel.Judge(tunnel.Claim{Kept: r.Kept, Written: *r.Vouched}, tunnel.Standing{Passed: passed}); verdict != tunnel.Continue {
			t.Errorf("a death after %d bytes gives the verdict %v", passed, verdict)
		}
	}
}

func TestAHoldEndsWhateverBecomesOfItsCut(t *testing.T) {
	for name, row := range map[string]struct {
		cut  func(context.Context, *cheapActor) error
		want error
	}{
		"it fails":         {cut: func(context.Context, *cheapActor) error { return errors.ErrUnsupported }},
		"nobody answers":   {cut: func(ctx context.Context, _ *cheapActor) error { <-ctx.Done(); return ctx.Err() }},
		"the lease ends":   {cut: func(_ context.Context, a *cheapActor) error { a.fenced.Store(true); return nil }, want: errHalted},
		"it would be dear": {},
	} {
		t.Run(name, func(t *testing.T) {
			actor := &cheapActor{}
			actor.costly.Store(row.cut == nil)
			actor.cut = func(ctx context.Context) error { return row.cut(ctx, actor) }
			_, c, program := guardedConn(t, actor)
			_, err := io.WriteString(program, "x")
			check(t, err)
			if available, err := c.end.Await(t.Context(), 0); !errors.Is(err, row.want) || available == 1 != (row.want == nil) {
				t.Errorf("%d bytes have left with %v, want %v", available, err, row.want)
			}
		})
	}
}

func TestARequestThatNoBufferHoldsArrivesWhole(t *testing.T) {
	actor := &cheapActor{}
	actor.cut = func(context.Context) error { return nil }
	_, c, program := guardedConn(t, actor)
	body := make([]byte, 8*wholeRequest)
	rand.Read(body)
	go func() {
		_, _ = program.Write(body) // The reader misses what fails.
		program.Close()
	}()
	var got []byte
	for {
		sent := uint64(len(got))
		available, err := c.end.Await(t.Context(), sent)
		if errors.Is(err, io.EOF) {
			break
		}
		check(t, err)
		piece := make([]byte, available-sent)
		got = append(got, piece[:c.end.Peek(piece, sent)]...)
		check(t, c.end.Discard(uint64(len(got))))
	}
	if !bytes.Equal(got, body) {
		t.Errorf("%d bytes have come for %d, or other ones", len(got), len(body))
	}
}
