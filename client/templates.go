package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

func (c *Client) templates() stetv1connect.TemplateServiceClient {
	return stetv1connect.NewTemplateServiceClient(c.controllers, rpc.ControllersURL)
}

// BuildTemplate builds a recipe, and passes each line of its log to log, if that is not nil. If files is not nil, it writes the
// tar archive that COPY reads, the same each time. The build outlives a broken connection, and is cancelled if ctx ends.
func (c *Client) BuildTemplate(ctx context.Context, req *v1.BuildRequest, files func(io.Writer) error, log func(line string)) (_ *v1.Template, err error) {
	if req = proto.CloneOf(req); req.RequestId == "" {
		req.RequestId = rand.Text()[:12]
	}
	if files != nil {
		sum := sha256.New()
		if err := files(sum); err != nil {
			return nil, err
		}
		req.Files = hex.EncodeToString(sum.Sum(nil))
		kept, err := c.HasBuildFiles(ctx, req.Files)
		if err == nil && !kept {
			err = c.UploadBuildFiles(ctx, req.Files, func(w io.Writer) error {
				again := sha256.New()
				if err := files(io.MultiWriter(w, again)); err != nil || bytes.Equal(again.Sum(nil), sum.Sum(nil)) {
					return err
				}
				return errors.New("the files changed while they were read: try again")
			})
		}
		if err != nil {
			return nil, err
		}
	}
	defer func() {
		if ctx.Err() != nil {
			ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
			defer cancel()
			_, _ = call(ending, c, c.templates().CancelBuild, &v1.GetBuildRequest{Id: req.RequestId}) // It ends by itself otherwise.
		}
	}()
	_, err = c.StartBuild(ctx, req)
	for read := uint32(0); err == nil; {
		var b *v1.Build
		b, err = call(ctx, c, c.templates().GetBuild, &v1.GetBuildRequest{Id: req.RequestId, LogOffset: read, Wait: true})
		for _, line := range b.GetLog() {
			if read++; log != nil {
				log(line.Text)
			}
		}
		if len(b.GetLog()) == 0 && b.GetState() == "ready" {
			return b.Template, nil
		} else if len(b.GetLog()) == 0 && b.GetState() == "error" {
			err = plainError{rpc.Errorf(connect.CodeFailedPrecondition, "%s", b.Error)}
		}
	}
	return nil, err
}

// HasBuildFiles reports whether the archive with a digest is kept for builds.
func (c *Client) HasBuildFiles(ctx context.Context, digest string) (bool, error) {
	_, err := call(ctx, c, c.templates().GetBuildFiles, &v1.BuildFiles{Digest: digest})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return false, nil
	}
	return err == nil, err
}

// UploadBuildFiles keeps the tar archive that archive writes under a digest. That is called again for each retry.
func (c *Client) UploadBuildFiles(ctx context.Context, digest string, archive func(io.Writer) error) error {
	_, err := upload(ctx, c, c.templates().UploadBuildFiles, &v1.UploadBuildFilesRequest{Digest: digest}, archive, func(p []byte) *v1.UploadBuildFilesRequest {
		return &v1.UploadBuildFilesRequest{Data: p}
	})
	return err
}

// ReserveBuild keeps a request without a recipe, to which [Client.StartBuild] adds.
func (c *Client) ReserveBuild(ctx context.Context, req *v1.BuildRequest) (*v1.Build, error) {
	return call(ctx, c, c.templates().ReserveBuild, req)
}

// StartBuild returns once a build is on record.
func (c *Client) StartBuild(ctx context.Context, req *v1.BuildRequest) (*v1.Build, error) {
	return call(ctx, c, c.templates().StartBuild, req)
}

// Build describes one, with its log after so many lines.
func (c *Client) Build(ctx context.Context, id string, logOffset uint32) (*v1.Build, error) {
	return call(ctx, c, c.templates().GetBuild, &v1.GetBuildRequest{Id: id, LogOffset: logOffset})
}

// Template describes what NAME or NAME:TAG names.
func (c *Client) Template(ctx context.Context, reference string) (*v1.Template, error) {
	return call(ctx, c, c.templates().GetTemplate, &v1.TemplateRequest{Template: reference})
}

// Templates describes each tag of the template with a name or, for "", of all.
func (c *Client) Templates(ctx context.Context, name string) ([]*v1.Template, error) {
	res, err := call(ctx, c, c.templates().ListTemplates, &v1.TemplateRequest{Template: name})
	return res.GetTemplates(), err
}

// TagTemplate gives further tags to what a reference names.
func (c *Client) TagTemplate(ctx context.Context, reference string, tags ...string) (*v1.Template, error) {
	return call(ctx, c, c.templates().TagTemplate, &v1.TemplateRequest{Template: reference, Tags: tags})
}

// RemoveTemplate removes the tag in a reference and the further ones or, if there is none, all of the template's. It returns what they named.
func (c *Client) RemoveTemplate(ctx context.Context, reference string, tags ...string) ([]*v1.Template, error) {
	res, err := call(ctx, c, c.templates().RemoveTemplate, &v1.TemplateRequest{Template: reference, Tags: tags})
	return res.GetTemplates(), err
}

// PruneBuildCache frees what is kept for later builds, and returns its bytes.
func (c *Client) PruneBuildCache(ctx context.Context) (int64, error) {
	res, err := call(ctx, c, c.templates().PruneBuildCache, &v1.PruneBuildCacheRequest{})
	return res.GetFreedBytes(), err
}
