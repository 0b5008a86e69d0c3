package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Files are those of one actor. Relative paths start in its working directory.
type Files struct {
	// Durable makes a change return only once a checkpoint holds it, so that no failover undoes it. It is off because
	// each change then waits for a checkpoint. Turn it on if you act on the answer. See journal/sdks.md.
	Durable bool
	// User is as whom to act, if not as the actor's own user.
	User string
	// InPlace has a write keep a file's inode, so that who has it open or linked sees the new contents. It is off
	// because a reader can then see a mixture. Turn it on for programs that follow the file. See journal/bugs/e2b-commands.md.
	InPlace bool

	client *Client
	api    stetv1connect.FileServiceClient
	actor  string
}

// Files returns an actor's files, with Durable set.
func (c *Client) Files(actor string) Files {
	return Files{true, "", false, c, stetv1connect.NewFileServiceClient(c.controllers, rpc.ControllersURL), actor}
}

func (f Files) request(path, to string) *v1.FileRequest {
	return &v1.FileRequest{Name: f.actor, Path: path, To: to, Durable: f.Durable, User: f.User}
}

func (f Files) content(path string, metadata map[string]string) string {
	id := identified(f.request(path, "")).RequestId
	query := url.Values{"name": {f.actor}, "path": {path}, "request_id": {id}, "durable": {strconv.FormatBool(f.Durable)}}
	if f.User != "" {
		query.Set("user", f.User)
	}
	if f.InPlace {
		query.Set("in_place", "")
	}
	for key, value := range metadata {
		query.Add("metadata", key+"="+value)
	}
	return rpc.ContentPath + "?" + query.Encode()
}

// Read returns a file's contents.
func (f Files) Read(ctx context.Context, path string) ([]byte, error) {
	return f.client.plain(about(ctx, f.actor), http.MethodGet, f.content(path, nil), nil)
}

// Write replaces a file at once with size bytes of data, and makes the directories above it.
func (f Files) Write(ctx context.Context, path string, data io.ReaderAt, size int64) error {
	if size < 0 {
		return fmt.Errorf("invalid size %d: give that of the data", size)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_, err := f.client.plain(about(ctx, f.actor), http.MethodPut, f.content(path, nil), func() io.Reader { return &exactReader{io.NewSectionReader(data, 0, size), size, fail} })
	return err
}

// A File is one for [Files.WriteMany]. Its path is absolute.
type File struct {
	Path     string
	Contents []byte
}

// WriteMany writes files of up to 8 MiB in all, counting their paths, with one command and one checkpoint. It gives them and their
// new directories to the account owner, unless that is empty. If one cannot be written, those before it stay.
func (f Files) WriteMany(ctx context.Context, files []File, owner string, metadata map[string]string) error {
	var bundle []byte
	for _, file := range files {
		for _, field := range [][]byte{[]byte(file.Path), file.Contents} {
			bundle = append(binary.LittleEndian.AppendUint32(bundle, uint32(len(field))), field...)
		}
	}
	target := f.content(cmp.Or(owner, "."), metadata) + "&many"
	_, err := f.client.plain(about(ctx, f.actor), http.MethodPut, target, func() io.Reader { return bytes.NewReader(bundle) })
	return err
}

// An exactReader fails its call if it ends with bytes left, so that a part never replaces a file.
type exactReader struct {
	from io.Reader
	left int64
	fail func(error)
}

func (r *exactReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if r.left -= int64(n); errors.Is(err, io.EOF) && r.left > 0 {
		err = fmt.Errorf("the data ends %d bytes before its size", r.left)
		r.fail(err)
	}
	return n, err
}

// Stat describes a file, or a link itself.
func (f Files) Stat(ctx context.Context, path string) (*v1.File, error) {
	return call(about(ctx, f.actor), f.client, f.api.StatFile, f.request(path, ""))
}

// List describes what is in a directory, in the order of the names.
func (f Files) List(ctx context.Context, path string) ([]*v1.File, error) {
	return f.ListTree(ctx, path, 1)
}

// ListTree is [Files.List] for so many levels of directories.
func (f Files) ListTree(ctx context.Context, path string, depth uint32) ([]*v1.File, error) {
	req := f.request(path, "")
	req.Depth = depth
	res, err := call(about(ctx, f.actor), f.client, f.api.ListFiles, req)
	return res.GetFiles(), err
}

// MakeDir makes a directory and those above it, unless they exist.
func (f Files) MakeDir(ctx context.Context, path string) error {
	_, err := call(about(ctx, f.actor), f.client, f.api.MakeDirectory, f.request(path, ""))
	return err
}

// Rename moves a file or directory.
func (f Files) Rename(ctx context.Context, from, to string) error {
	_, err := call(about(ctx, f.actor), f.client, f.api.RenameFile, f.request(from, to))
	return err
}

// Remove removes a file, or a directory with all in it.
func (f Files) Remove(ctx context.Context, path string) error {
	_, err := call(about(ctx, f.actor), f.client, f.api.RemoveFile, f.request(path, ""))
	return err
}
