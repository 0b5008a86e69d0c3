package client

import (
	"context"
	"io"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// PullImage has the cluster fetch an image from a registry. The credentials may be empty.
func (c *Client) PullImage(ctx context.Context, reference, username, password string) (*v1.Image, error) {
	return call(ctx, c, c.images.PullImage, &v1.PullImageRequest{Reference: reference, Username: username, Password: password})
}

// ImportImage stores the image in the OCI archive, or the one from `docker save`, that
// archive writes. That is called again for each retry. Source says where it came from.
func (c *Client) ImportImage(ctx context.Context, source string, archive func(io.Writer) error) (image *v1.Image, err error) {
	return upload(ctx, c, c.images.ImportImage, &v1.ImportImageRequest{Source: source}, archive, func(p []byte) *v1.ImportImageRequest {
		return &v1.ImportImageRequest{Data: p}
	})
}

// Image describes a stored image.
func (c *Client) Image(ctx context.Context, id string) (*v1.Image, error) {
	return call(ctx, c, c.images.GetImage, &v1.ImageRequest{Id: id})
}

// Images lists the stored images.
func (c *Client) Images(ctx context.Context) ([]*v1.Image, error) {
	res, err := call(ctx, c, c.images.ListImages, &v1.ListImagesRequest{})
	return res.GetImages(), err
}

// RemoveImage frees an image that no actor has.
func (c *Client) RemoveImage(ctx context.Context, id string) error {
	_, err := call(ctx, c, c.images.RemoveImage, &v1.ImageRequest{Id: id})
	return err
}
