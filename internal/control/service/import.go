package service

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/export"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Import implements the API.
func (svc exportService) Import(ctx context.Context, stream *connect.ClientStream[v1.ImportRequest]) (*connect.Response[v1.ImportResponse], error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), rpc.Errorf(connect.CodeInvalidArgument, "the stream is empty: send a name first"))
	}
	client := &transfer{shares: svc.places}
	defer client.calls.Wait()
	req, file := &v1.ImportRequest{Name: stream.Msg().Name, RequestId: stream.Msg().RequestId}, &importStream{client, stream, stream.Msg().Data}
	return once(ctx, svc.creator.term, req, func(try *request.Attempt) (res *v1.ImportResponse, err error) {
		if res = (&v1.ImportResponse{}); try.Earlier != nil {
			res.Actor, err = svc.creator.awaitStart(ctx, try.Earlier.Actor)
			return res, err
		}
		switch res.Actor, err = svc.importOnce(ctx, try, req, file); {
		case errors.Is(err, export.ErrInvalid):
			err = connect.NewError(connect.CodeInvalidArgument, err)
		case errors.Is(err, export.ErrTooLarge):
			err = rpc.Errorf(connect.CodeResourceExhausted, "the file holds more than is left of the quota for stored data: remove some actors or images")
		case errors.Is(err, snapshot.ErrMargin), errors.Is(err, blob.ErrFull):
			err = connect.NewError(connect.CodeResourceExhausted, err)
		}
		return res, err
	})
}

func (svc exportService) importOnce(ctx context.Context, try *request.Attempt, req *v1.ImportRequest, file io.Reader) (*v1.Actor, error) {
	reader, err := svc.open(ctx, file)
	if err != nil {
		return nil, err
	}
	// A tenant's imports take turns where each must see what the last has stored: for the quota, and to share an image.
	tenant, repo := caller.Tenant(ctx), svc.config.Repo
	end, err := svc.importing.Lock(ctx, tenant)
	if err != nil {
		return nil, err
	}
	end = sync.OnceFunc(end)
	defer end()
	im := export.Import{Reader: reader, Repo: repo, HostFiles: svc.config.HostFiles, Tenant: tenant, Scratch: svc.config.Dir}
	if im.Room, err = svc.creator.quotas.roomOf(ctx, tenant); err != nil {
		return nil, err
	}
	actor, err := im.Spec(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	if im.Room == math.MaxInt64 && !im.AddsImage() {
		end()
	}
	actor.Lifetime = 0 // What has been brought back from a backup must not remove itself.
	return svc.creator.create(ctx, try, actor, creation{requestID: req.RequestId}, func(id string, actor spec.Actor) error {
		defer end()
		free, err := svc.places.take(ctx)
		if err != nil {
			return err
		}
		defer free()
		first, err := repo.Heads.FirstOn(id, actor, heads.Owner{}, im.ImageKeys)
		if err == nil {
			first, err = im.Store(ctx, first)
		}
		if err == nil {
			_, err = svc.creator.images.claimImage(ctx, actor)
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err = repo.Heads.Insert(ctx, first)
		return err
	})
}

// open reads the header of a file that the caller may import, and that every worker can restore.
func (svc exportService) open(ctx context.Context, file io.Reader) (*export.Reader, error) {
	reader, err := export.NewReader(file)
	if err == nil && caller.IsTenant(ctx) {
		err = svc.signers.checkTrusted(ctx, reader.Signer())
	}
	if err == nil {
		err = cmp.Or(reader.ReadHeader(), svc.creator.term.Keys.Await(ctx), svc.creator.term.Warm(ctx))
	}
	if err != nil {
		return nil, err
	}
	svc.creator.term.Read(func(state leader.State) {
		if state.Version() < reader.Header.Version {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "an import needs every node to be of this release: finish the upgrade")
		}
	})
	return reader, err
}

// An importStream reads the data of a stream of requests. The file shows by itself whether it is whole.
type importStream struct {
	client *transfer
	stream *connect.ClientStream[v1.ImportRequest]
	data   []byte
}

func (s *importStream) Read(p []byte) (int, error) {
	for len(s.data) == 0 {
		if err := s.client.do(s.receive); err != nil {
			return 0, err
		}
		s.data = s.stream.Msg().Data
	}
	n := copy(p, s.data)
	s.data = s.data[n:]
	return n, nil
}

func (s *importStream) receive() error {
	if s.stream.Receive() {
		return nil
	} else if err := s.stream.Err(); err != nil { // The code is not a final one: a repetition may bring the whole.
		return rpc.Errorf(connect.CodeCanceled, "the upload was cut off: %v", err)
	}
	return io.EOF
}
