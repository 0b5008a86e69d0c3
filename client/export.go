package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Export writes a kept generation of an actor or, if generation is 0, its state now, with all that [Client.Import] needs. The actor runs on.
// It returns the generation. Before it begins again after a passing failure, it calls rewind to take back what it has written.
func (c *Client) Export(ctx context.Context, name string, generation uint64, w io.Writer, rewind func() error) (exported uint64, err error) {
	ctx = rpc.WithBegan(ctx)
	err = c.retry(ctx, func() error {
		if exported != 0 {
			if err := rewind(); err != nil {
				return localError{err}
			}
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.api.Export(ctx, connect.NewRequest(&v1.ExportRequest{Name: name, Generation: generation}))
		if err != nil {
			return err
		}
		defer func() { cancel(); stream.Close() }()
		for stream.Receive() {
			exported = stream.Msg().Generation
			if _, err := w.Write(stream.Msg().Data); err != nil {
				return localError{err}
			}
		}
		return stream.Err()
	})
	return exported, err
}

// ExportFile is [Client.Export] to a file that only its owner can read. That is replaced at once and durably, or not at all.
func (c *Client) ExportFile(ctx context.Context, name string, generation uint64, path string) (uint64, error) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return 0, err
	}
	defer dir.Close()
	if old, err := os.Lstat(path); err == nil && !old.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is not a regular file: name another", path)
	}
	draft, err := os.CreateTemp(dir.Name(), ".stet-export-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(draft.Name())
	generation, err = c.Export(ctx, name, generation, draft, func() error {
		_, err := draft.Seek(0, io.SeekStart)
		return errors.Join(err, draft.Truncate(0))
	})
	if err := cmp.Or(err, draft.Sync(), draft.Close()); err != nil {
		return 0, err
	}
	return generation, cmp.Or(os.Rename(draft.Name(), path), dir.Sync())
}

// Import makes an actor of the export that file writes, and returns once it runs. File is called again for each retry.
// If it fails, no actor is left.
func (c *Client) Import(ctx context.Context, name string, file func(io.Writer) error) (actor *v1.Actor, err error) {
	first := identified(&v1.ImportRequest{Name: name})
	res, err := upload(ctx, c, c.api.Import, first, file, func(p []byte) *v1.ImportRequest { return &v1.ImportRequest{Data: p} })
	return res.GetActor(), err
}

// upload makes a call that takes a first message, and then one for each chunk of what write writes.
func upload[Req, Res any](ctx context.Context, c *Client, method func(context.Context) *connect.ClientStreamForClient[Req, Res], first *Req, write func(io.Writer) error, chunk func([]byte) *Req) (answer *Res, err error) {
	ctx = rpc.WithBegan(ctx)
	err = c.retry(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream := method(ctx)
		_ = stream.Send(first) // If it fails, so does the next.
		if err := rpc.SendChunks(write, func(p []byte) error { return stream.Send(chunk(p)) }); err != nil {
			cancel()
			_, _ = stream.CloseAndReceive()
			return localError{err}
		}
		res, err := stream.CloseAndReceive()
		if err == nil {
			answer = res.Msg
		}
		return err
	})
	return answer, err
}

// TrustSigner lets tenants import what another cluster has exported or, with revoke, ends that.
func (c *Client) TrustSigner(ctx context.Context, signer string, revoke bool) error {
	_, err := call(ctx, c, c.api.TrustSigner, &v1.TrustSignerRequest{Signer: signer, Revoke: revoke})
	return err
}
