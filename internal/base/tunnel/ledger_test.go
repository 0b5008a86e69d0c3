package tunnel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestManyStreamsThatEachHoldLittleKeepToTheirTenantsRoom(t *testing.T) {
	const room, streams = 4 << 20, 200
	// Each returns a pipe under ctx that has been left with so many bytes.
	for name, fill := range map[string]func(t *testing.T, ctx context.Context, size int) *tunnel.Pipe{
		"unread": func(t *testing.T, ctx context.Context, size int) *tunnel.Pipe {
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(ctx)
			_, _ = from.Write(make([]byte, size))
			join(t, from, to, true)
			return to
		},
		"unsent": func(_ *testing.T, ctx context.Context, size int) *tunnel.Pipe {
			from := tunnel.NewPipe(ctx)
			_, _ = from.Write(make([]byte, size)) // It may be reset.
			return from
		},
	} {
		for _, each := range []int{60 << 10, 250 << 10} {
			t.Run(fmt.Sprint(name, each), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					node, places := tunnel.WithRoom(t.Context(), func(int) int { return room }), &fair.Places{Total: 4}
					open := func(tenant, actor string, size int) *tunnel.Pipe {
						defer synctest.Wait()
						return fill(t, tunnel.WithBacklogs(node, places, fair.Owner{Tenant: tenant, Name: actor}), size)
					}
					spared := []*tunnel.Pipe{open("other", "a", tunnel.Window), open("greedy", "modest", each), open("greedy", "0", 0)}
					var all []*tunnel.Pipe
					for i := range streams {
						all = append(all, open("greedy", fmt.Sprint(i%2), each))
					}
					held := 0
					for _, p := range all {
						if p.Context().Err() == nil {
							held += each
						}
					}
					if held > room+room/8 || held < room/4 {
						t.Errorf("one tenant's streams hold %d KiB, and it has room for %d", held>>10, room>>10)
					}
					for i, p := range spared {
						if p.Context().Err() != nil {
							t.Errorf("stream %d, which is not at fault, was reset", i)
						}
					}
				})
			})
		}
	}
}

func TestAPipeThatGivesUpItsBytesDoesNotEndInGoodOrder(t *testing.T) {
	ctx := tunnel.WithRoom(t.Context(), func(int) int { return 1000 })
	p := tunnel.NewPipe(ctx)
	if err := errors.Join(p.Deliver(ctx, make([]byte, 2000)), p.Finish(ctx)); err != nil {
		t.Fatal(err)
	}
	_, _ = tunnel.NewPipe(ctx).Write([]byte("this brings a review"))
	_, _ = p.Deliver(ctx, []byte("after a gap")), p.Finish(ctx)
	if got, err := io.ReadAll(p); len(got) > 0 || !errors.Is(err, tunnel.ErrReset) {
		t.Errorf("got %d bytes and %v, want a reset", len(got), err)
	}
}

// What the streams that were reset have left in their pipes would otherwise take the room of the rest.
func TestStreamsThatAreResetGiveBackTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 16 << 20
		ctx := tunnel.WithRoom(t.Context(), func(int) int { return room })
		var all []*tunnel.Pipe
		for range 200 {
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(ctx)
			_, _ = from.Write(make([]byte, tunnel.Window))
			join(t, from, to, true)
			synctest.Wait()
			all = append(all, to)
		}
		held := 0
		for _, p := range all {
			if p.Context().Err() == nil {
				held += tunnel.Window
			}
		}
		if held > room+room/8 || held < room/2 {
			t.Errorf("the streams that go on hold %d KiB, and there is room for %d", held>>10, room>>10)
		}
	})
}
