package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/fileop"
)

// maxListing bounds the bytes of an operation's output that are collected.
const maxListing = 16 << 20

// StatFile implements the API.
func (f files) StatFile(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.File], error) {
	found, err := f.describe(ctx, req.Msg, fileop.Stat)
	if err != nil || len(found) != 1 {
		return nil, cmp.Or(err, errGarbled)
	}
	return connect.NewResponse(found[0]), nil
}

// ListFiles implements the API.
func (f files) ListFiles(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.ListFilesResponse], error) {
	req.Msg.To = fmt.Sprint(max(req.Msg.Depth, 1))
	found, err := f.describe(ctx, req.Msg, fileop.List)
	slices.SortFunc(found, func(a, b *v1.File) int { return strings.Compare(a.Path, b.Path) })
	return connect.NewResponse(&v1.ListFilesResponse{Files: found}), err
}

func (f files) describe(ctx context.Context, req *v1.FileRequest, kind fileop.Kind) ([]*v1.File, error) {
	s, err := f.call(kind, req)
	if err != nil {
		return nil, err
	}
	var listing bytes.Buffer
	charge := f.listings.open(ctx, spec.Tenant(req.Name))
	err = s.run(ctx, func(p []byte) error {
		if listing.Len()+len(p) > maxListing {
			return errTooMany
		}
		listing.Write(p)
		return charge(len(p))
	})
	if err != nil {
		return nil, err
	}
	return parseListing(listing.Bytes(), charge)
}

// parseListing decodes an operation's output, and charges the memory of the answer.
func parseListing(output []byte, charge func(bytes int) error) (found []*v1.File, _ error) {
	err := fileop.Parse(output, func(file *v1.File) error {
		found = append(found, file)
		return charge(costOf(file))
	})
	if errors.Is(err, fileop.ErrGarbled) {
		return nil, errGarbled
	}
	return found, err
}

var errGarbled = rpc.Errorf(connect.CodeFailedPrecondition, "%w", fileop.ErrGarbled)
