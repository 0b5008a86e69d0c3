package relay

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/inject"
)

// A farDialer makes the far socket of an actor's connection. Its errors are those of [tunnel.Serve].
type farDialer func(ctx context.Context, owner fair.Owner, to netip.AddrPort) (net.Conn, error)

func (e *egress) dialPlain(ctx context.Context, _ fair.Owner, to netip.AddrPort) (net.Conn, error) {
	far, err := e.Dial(ctx, to)
	if err != nil {
		return nil, tunnel.ErrRefused
	}
	return far, nil
}

func (e *egress) openInjector() (err error) {
	e.injector, err = inject.New(e.ctx, inject.Config{
		Leader: stetv1connect.NewGrantServiceClient(e.controllers, rpc.ControllersURL), Rotate: e.controllers.Rotate, Memory: fair.Memory() / 4,
	})
	return err
}

// dialInjecting puts the injector before the far ends of a worker's actors. With [tunnel.ErrCrowded] an actor tries again.
func (e *egress) dialInjecting(worker string) farDialer {
	return func(ctx context.Context, owner fair.Owner, to netip.AddrPort) (near net.Conn, err error) {
		if e.injector == nil {
			return nil, tunnel.ErrCrowded
		}
		if err := e.injector.Admit(ctx, owner.Name, worker); err != nil {
			slog.Warn("cannot add headers to an actor's requests", "actor", owner.Name, "worker", worker, "error", err)
			return nil, tunnel.ErrCrowded
		}
		free := e.node.places.Take(owner) // For its two further sockets.
		far, err := e.dialPlain(ctx, owner, to)
		if err == nil {
			near, err = e.injector.Interpose(owner, inject.Far{Conn: far.(*net.TCPConn), Redial: func(ctx context.Context) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, connectTime)
				defer cancel()
				return e.Dial(ctx, to)
			}}, free)
		}
		if err != nil {
			free()
		}
		return near, err
	}
}
