package controller

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/controls"
	"github.com/stet-run/stet/internal/base/pki"
)

// guardControls fails for a call that asks for controls, if the leader that it is to be passed to would drop them.
func (s *server) guardControls(ctx context.Context, l *leader, r *http.Request) error {
	var asked *v1.Spec
	decoder := specDecoder(r.URL.Path, &asked)
	if decoder == nil || l.knowsControls.Load() {
		return nil
	}
	probe := connect.NewRequest(&v1.UpdateRequest{})
	probe.Header().Set(callerHeader, string(pki.Admin)+" "+s.Name)
	_, answer := api.NewStetServiceClient(s.peers, "https://"+l.address).Update(ctx, probe)
	known, err := controls.Known(answer)
	if err != nil {
		return errLeaderSilent(err)
	} else if known {
		l.knowsControls.Store(true)
		return nil
	}
	var read bytes.Buffer
	trial, body := r.Clone(ctx), r.Body
	trial.Body = io.NopCloser(io.TeeReader(body, &read))
	decoder.ServeHTTP(nowhere{http.Header{}}, trial)
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, body), body}
	if controls.In(asked) {
		return connect.NewError(connect.CodeFailedPrecondition, controls.ErrUnknown)
	}
	return nil
}

// specDecoder returns a handler that only notes what a call asks of a new actor, or nil if the procedure makes none.
func specDecoder(procedure string, asked **v1.Spec) http.Handler {
	made := connect.NewResponse(&v1.RunResponse{})
	switch procedure {
	case api.StetServiceRunProcedure:
		return connect.NewUnaryHandler(procedure, func(_ context.Context, req *connect.Request[v1.RunRequest]) (*connect.Response[v1.RunResponse], error) {
			*asked = req.Msg.Spec
			return made, nil
		}, handlerOptions)
	case api.StetServiceRunArchiveProcedure:
		return connect.NewClientStreamHandler(procedure, func(_ context.Context, stream *connect.ClientStream[v1.RunArchiveRequest]) (*connect.Response[v1.RunResponse], error) {
			if stream.Receive() {
				*asked = stream.Msg().GetRun().GetSpec()
			}
			return made, nil
		}, handlerOptions)
	case api.StetServiceForkProcedure:
		return connect.NewUnaryHandler(procedure, func(_ context.Context, req *connect.Request[v1.ForkRequest]) (*connect.Response[v1.RunResponse], error) {
			*asked = controls.OfFork(req.Msg)
			return made, nil
		}, handlerOptions)
	}
	return nil
}

// nowhere takes a response that nobody reads.
type nowhere struct{ header http.Header }

func (n nowhere) Header() http.Header       { return n.header }
func (nowhere) Write(p []byte) (int, error) { return len(p), nil }
func (nowhere) WriteHeader(int)             {}
