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

// A farDialer makes the far socket of an actor's connection. That is the link's, unless the link is nil. Its errors are those of [tunnel.Serve].
type farDialer func(ctx context.Context, owner fair.Owner, to netip.AddrPort) (net.Conn, *inject.Link, error)

func (e *egress) dialPlain(ctx context.Context, _ fair.Owner, to netip.AddrPort) (net.Conn, *inject.Link, error) {
	far, err := e.Dial(ctx, to)
	if err != nil {
		return nil, nil, tunnel.ErrRefused
	}
	return far, nil, nil
}

func (e *egress) openInjector() (err error) {
	e.injector, err = inject.New(e.ctx, inject.Config{
		Leader: stetv1connect.NewGrantServiceClient(e.controllers, rpc.ControllersURL), Rotate: e.controllers.Rotate,
	})
	return err
}

// dialInjecting puts the injector before the far ends of a worker's actors. With [tunnel.ErrCrowded] an actor tries again.
func (e *egress) dialInjecting(worker string) farDialer {
	return func(ctx context.Context, owner fair.Owner, to netip.AddrPort) (net.Conn, *inject.Link, error) {
		if e.injector == nil {
			return nil, nil, tunnel.ErrCrowded
		}
		if err := e.injector.Admit(ctx, owner.Name, worker); err != nil {
			slog.Warn("cannot add headers to an actor's requests", "actor", owner.Name, "worker", worker, "error", err)
			return nil, nil, tunnel.ErrCrowded
		}
		far, _, err := e.dialPlain(ctx, owner, to)
		if err != nil {
			return nil, nil, err
		}
		free := e.node.places.Take(owner) // For its two further sockets.
		link, err := e.injector.Interpose(owner, far.(*net.TCPConn), free)
		if err != nil {
			free()
			return nil, nil, err
		}
		return link.Conn, link, nil
	}
}
