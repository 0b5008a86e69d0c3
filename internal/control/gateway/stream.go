package gateway

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// repeatedResets is how often a stream is taken up again only to tell its worker of a reset.
const repeatedResets = 3

// open returns a new connection to a port of the instance. It follows the actor through moves, and if it may through failovers.
func (p *place) open(ctx context.Context, port string) (*tunnel.Pipe, error) {
	ctx, cancel := context.WithTimeout(ctx, workerTimeout)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	g, stream := p.gateway, tunnel.NewStream(p.gateway.prefix)
	owner := g.owner(p.ID)
	free := g.tunnelsTo(p.Address).TryFor(owner)
	if free == nil {
		return nil, tunnel.ErrCrowded
	}
	unlist := p.roster.add(stream)
	transport, opened, err := p.Open(ctx, g.tunnelTLS, port, stream)
	if err != nil {
		unlist()
		free()
		return nil, err
	}
	pipe := tunnel.NewPipe(tunnel.WithBacklogs(g.ctx, g.backlogs, owner))
	pipe.Share(g.uploads, owner)
	go func() {
		defer pipe.Reset()
		defer unlist()
		anchor := tunnel.NewAnchor(pipe, p.roster.retention)
		defer anchor.Close()
		from := &tunnel.Resumption{Port: port, Opened: opened}
		for at, unheard := p, 0; ; free = g.tunnelsTo(at.Address).Take(owner) {
			if from.Opened != (tunnel.Instant{}) || anchor.Mode() == tunnel.Durable {
				probeLong(transport)
			}
			err := at.carry(pipe.Context(), anchor, transport)
			free()
			if errors.Is(err, tunnel.ErrUnheard) && unheard < repeatedResets {
				unheard++
				pipe.Reset()
			} else if err == nil || errors.Is(err, tunnel.ErrReset) {
				return
			}
			// Also for a pipe that is reset: a worker that has missed that would wait for this gateway.
			from.Standing = anchor.Standing()
			if at, transport = g.resume(g.ctx, p.ID, stream, from, anchor.Mode()); at == nil {
				return
			}
			anchor.Rewind()
		}
	}()
	return pipe, nil
}

// probeLong has keep-alives give up as late as the kernel allows, after half an hour. A worker may take their reset for this gateway's crash.
func probeLong(transport net.Conn) {
	if tcp, ok := tunnel.Innermost(transport).(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Count: 127}) // It fails only once the transport is closed.
	}
}

// carry runs a stream for as long as the place and the transport last.
func (p *place) carry(ctx context.Context, end tunnel.End, transport tunnel.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	return tunnel.RunHeard(ctx, end, transport)
}

// resume finds the instance that has a stream now. It returns nil if none has. A durable one waits for as long as its actor is to run.
func (g *gateway) resume(ctx context.Context, actor, stream string, from *tunnel.Resumption, mode tunnel.Mode) (*place, tunnel.Conn) {
	if mode != tunnel.Durable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxHold)
		defer cancel()
	}
	for began := time.Now(); ctx.Err() == nil; {
		r := g.route(actor)
		// An instance that a failover has restored without the stream may have fallen asleep before this call reached it.
		if r != nil && r.asleep && from.Reopens(tunnel.Instant{}, r.epoch) {
			r.wake()
		} else if r == nil || r.rest != "" || r.asleep {
			break
		} else if r.takesRequests(ctx) {
			attempt, cancel := context.WithTimeout(ctx, workerTimeout)
			transport, err := r.place.Resume(attempt, g.tunnelTLS, stream, from)
			cancel()
			if err == nil {
				return r.place, transport
			} else if errors.Is(err, tunnel.ErrReset) {
				break
			}
		}
		select {
		case <-r.replaced:
		case <-time.After(retryDelay(time.Since(began))):
		case <-ctx.Done():
		}
	}
	return nil, nil
}

// retryDelay spaces the attempts of one who has waited so long for a worker.
func retryDelay(waited time.Duration) time.Duration {
	return min(10*time.Millisecond+waited/10, 250*time.Millisecond)
}
