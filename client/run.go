package client

import (
	"context"
	"io"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Run creates an actor, on node if that is not empty, and returns once it
// runs. If archive is not nil it writes the tar archive that fills /app, and
// is called again for each retry.
func (c *Client) Run(ctx context.Context, spec *v1.Spec, node string, archive func(io.Writer) error) (actor *v1.Actor, err error) {
	req := identified(&v1.RunRequest{Spec: spec, Node: node})
	if err := checkText(spec.GetArgs(), spec.GetEnv(), []string{spec.GetName(), spec.GetImage(), spec.GetTemplate(), node}); err != nil {
		return nil, err
	}
	if archive == nil {
		return c.RunWith(ctx, req)
	}
	err = c.retry(ctx, func() error {
		actor, err = c.runArchive(ctx, req, archive)
		return err
	})
	return actor, err
}

// RunWith is [Client.Run] without an archive, for a caller who has a request id.
func (c *Client) RunWith(ctx context.Context, req *v1.RunRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Run, req)
	return res.GetActor(), err
}

func (c *Client) runArchive(ctx context.Context, req *v1.RunRequest, archive func(io.Writer) error) (*v1.Actor, error) {
	stream := c.api.RunArchive(ctx)
	_ = stream.Send(&v1.RunArchiveRequest{Run: req}) // If it fails, so does the next.
	if err := rpc.SendChunks(archive, func(p []byte) error { return stream.Send(&v1.RunArchiveRequest{Data: p}) }); err != nil {
		_, _ = stream.CloseAndReceive() // Without the end, the server undoes the call before it answers.
		return nil, localError{err}
	}
	_ = stream.Send(&v1.RunArchiveRequest{End: true})
	res, err := stream.CloseAndReceive()
	if err != nil {
		return nil, err
	}
	return res.Msg.Actor, nil
}

// Fork starts a copy of an actor under a new name, from a kept generation or,
// if generation is 0, from its state now. It returns once the copy runs.
func (c *Client) Fork(ctx context.Context, name, newName string, generation uint64) (*v1.Actor, error) {
	return c.ForkWith(ctx, &v1.ForkRequest{Name: name, NewName: newName, Generation: generation})
}
