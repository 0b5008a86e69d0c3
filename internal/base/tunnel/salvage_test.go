package tunnel_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A conversation joins a far end to an instance of an actor, through an anchor.
type conversation struct {
	t          *testing.T
	far, actor *tunnel.Pipe
	anchor     *tunnel.Anchor
}

func newConversation(t *testing.T) *conversation {
	far := tunnel.NewPipe(t.Context())
	return &conversation{t, far, tunnel.NewPipe(t.Context()), tunnel.NewAnchor(far, (&tunnel.RetentionPool{Size: 1 << 30}).Share())}
}

// session runs one until during has returned and all is still. The worker then hangs up, so the anchor reads the transport's end.
func (c *conversation) session(during func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	a, b := net.Pipe()
	var parts sync.WaitGroup
	parts.Go(func() { _ = tunnel.Run(c.t.Context(), c.anchor, a, 0) })
	parts.Go(func() { _ = tunnel.Run(ctx, tunnel.NewCovered(c.actor, tunnel.Retained, func() {}), b, 0) })
	during()
	synctest.Wait()
	stop()
	parts.Wait()
}

func (c *conversation) exchange(request, answer string) {
	_, errRequest := io.WriteString(c.actor, request)
	_, errHeard := io.ReadFull(c.far, make([]byte, len(request)))
	_, errAnswer := io.WriteString(c.far, answer)
	_, errRead := io.ReadFull(c.actor, make([]byte, len(answer)))
	if err := errors.Join(errRequest, errHeard, errAnswer, errRead); err != nil {
		c.t.Fatal(err)
	}
}

// expectSalvage restores a cut that has written so much and read nothing. It must get want, and then no orderly end.
func (c *conversation) expectSalvage(written uint64, want string) {
	c.t.Helper()
	if verdict := c.anchor.Adopt(tunnel.Claim{Kept: written, Written: written}); verdict != tunnel.Salvage {
		c.t.Fatalf("the verdict is %v", verdict)
	}
	ctx, stop := context.WithCancel(c.t.Context())
	stop()
	available, _ := c.anchor.Await(ctx, 0)
	got := make([]byte, available)
	if got = got[:c.anchor.Peek(got, 0)]; string(got) != want {
		c.t.Errorf("the restored actor gets %q, want %q", got, want)
	}
	if _, err := c.anchor.Await(ctx, available); errors.Is(err, io.EOF) {
		c.t.Error("an orderly end follows, which the far end has not sent")
	}
}

func TestATransportsEndAddsNoByteToASalvage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConversation(t)
		c.session(func() { c.exchange("1", "one") })
		c.session(func() { c.exchange("2", "two") })
		c.expectSalvage(1, "one")
	})
}

func TestATransportsEndIsNoEndOfASalvagedReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConversation(t)
		c.session(func() { c.exchange("1", "half a reply") })
		c.anchor.Detach(false)
		c.expectSalvage(1, "half a reply")
	})
}

// A store that has lost commits brings an earlier cut than the last failover did.
func TestASecondSalvageOfAnEarlierCutGetsLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConversation(t)
		c.session(func() { c.exchange("1", "one"); c.exchange("2", "two"); c.exchange("3", "three") })
		c.anchor.Adopt(tunnel.Claim{Kept: 1, Written: 2})
		c.expectSalvage(1, "one")
	})
}

// A halfClosed transport has ended only in the direction in which it is read.
type halfClosed struct{ net.Conn }

func (halfClosed) Read([]byte) (int, error) { return 0, io.EOF }

func TestATransportsEndIsNotSentAsThatOfTheStream(t *testing.T) {
	pipe := tunnel.NewPipe(t.Context())
	a, b := net.Pipe()
	go io.Copy(io.Discard, b) //nolint:errcheck // It ends with the session.
	if err := tunnel.Run(t.Context(), pipe, halfClosed{a}, 0); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the session has ended with %v, which an End would pass on as its own orderly end", err)
	}
}

func TestDoomedForetellsExactlyTheResets(t *testing.T) {
	resets := 0
	for written := range uint64(5) {
		for _, read := range []uint64{0, 2, 3, 6} {
			synctest.Test(t, func(t *testing.T) {
				c := newConversation(t)
				c.session(func() { c.exchange("1", "one"); c.exchange("2", "two") })
				claim, before := tunnel.Claim{Kept: written, Written: written, Read: read}, c.anchor.Standing()
				doomed := c.anchor.Doomed(claim)
				if after := c.anchor.Standing(); after != before {
					t.Errorf("the question has changed %+v to %+v", before, after)
				}
				if verdict := c.anchor.Adopt(claim); doomed != (verdict == tunnel.Reset) {
					t.Errorf("%+v gets the verdict %v, and Doomed has said %v", claim, verdict, doomed)
				} else if doomed {
					resets++
				}
			})
		}
	}
	if resets == 0 {
		t.Error("no claim has been reset")
	}
}
