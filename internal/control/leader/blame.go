package leader

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/control/request"
)

// Interceptor returns one that passes the failure of every call through [Term.Blame].
func (t *Term) Interceptor() connect.Interceptor { return blamer{t} }

type blamer struct{ t *Term }

// Blame turns the failure of a call that its term did not outlast into one worth
// repeating, and gives those of the store their code.
func (t *Term) Blame(ctx context.Context, err error) error {
	// At a shutdown the call's context may end before the term's.
	if err != nil && t.ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return request.ErrNotLeader
	}
	return request.BlameStore(ctx, request.BlameDamage(err))
}

// WrapUnary implements connect.Interceptor.
func (b blamer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if where, _ := req.Any().(*v1.LocateRequest); where.GetImpatient() || isUsers(req.Spec()) {
			err = b.losePatience(err)
		}
		return res, b.t.Blame(ctx, err)
	}
}

func isUsers(call connect.Spec) bool {
	return !strings.HasPrefix(call.Procedure, "/"+api.ControlServiceName+"/")
}

// losePatience ends a call that has long waited for the index. A client would repeat so slow a refusal without end.
// Nodes and readers that are attached are meant to, as they hold streams and requests meanwhile.
func (b blamer) losePatience(err error) error {
	if errors.Is(err, errComparing) && time.Since(b.t.start) > patience {
		return connect.NewError(connect.CodeDeadlineExceeded, errComparing)
	}
	return err
}

// WrapStreamingHandler implements connect.Interceptor.
func (b blamer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		if isUsers(conn.Spec()) {
			err = b.losePatience(err)
		}
		return b.t.Blame(ctx, err)
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (b blamer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
