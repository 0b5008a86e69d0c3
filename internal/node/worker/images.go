package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/host/image"
	_ "github.com/stet-run/stet/internal/host/layer" // The program for file calls also serves builds.
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

const (
	importTimeout = time.Hour
	entryPatience = 5 * time.Second
	maxSource     = 512
)

// An importer turns images into file systems in the store, for the controllers.
type importer struct {
	stetv1connect.UnimplementedImageServiceHandler
	dir       string
	repo      *snapshot.Repo
	transport http.RoundTripper
	shares    *importShares
	// building has a channel for each tenant and ID under way, which is closed at the end.
	building sync.Map
}

func newImporter(dir string, repo *snapshot.Repo, node *network.Node, spare func() int64) (*importer, error) {
	m := &importer{
		dir: filepath.Join(dir, "import"), repo: repo, shares: newImportShares(spare),
		transport: &http.Transport{DialContext: node.DialOut, TLSHandshakeTimeout: 10 * time.Second, ResponseHeaderTimeout: time.Minute, IdleConnTimeout: time.Minute},
	}
	return m, os.RemoveAll(m.dir) // Each import makes it, so that a worker starts on a full disk.
}

// PullImage implements the API.
func (m *importer) PullImage(ctx context.Context, req *connect.Request[v1.PullImageRequest]) (*connect.Response[v1.Image], error) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	tenant := req.Header().Get(wire.Tenant)
	leave, err := m.shares.enter(tenant)
	if err != nil {
		return nil, err
	}
	defer leave()
	read, err := m.shares.read(ctx, tenant)
	if err != nil {
		return nil, err
	}
	found, err := image.Pull(ctx, req.Msg.Reference, req.Msg.Username, req.Msg.Password, m.transport)
	read()
	if err != nil {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "pull the image: %.1000s", text(err.Error()))
	}
	return m.keep(ctx, end, req.Header(), req.Msg.Reference, found)
}

// ImportImage implements the API.
func (m *importer) ImportImage(ctx context.Context, stream *connect.ClientStream[v1.ImportImageRequest]) (*connect.Response[v1.Image], error) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	tenant := stream.RequestHeader().Get(wire.Tenant)
	leave, err := m.shares.enter(tenant)
	if err != nil {
		return nil, err
	}
	defer leave()
	done, err := m.shares.read(ctx, tenant) // It keeps its archive to the end.
	if err != nil {
		return nil, err
	}
	defer done()
	if stream.RequestHeader().Get(wire.TemplateRing) != "" {
		return m.importTemplate(ctx, end, stream)
	}
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(m.dir, "")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	upload := &upload{stream: stream}
	size, err := m.spool(ctx, file, upload)
	if err != nil {
		return nil, badImage(err)
	}
	found, err := image.OpenArchive(io.NewSectionReader(file, 0, size))
	if err != nil {
		return nil, badImage(err)
	}
	return m.keep(ctx, end, stream.RequestHeader(), upload.source, found)
}

// importTemplate stores the files that a build has made. They are unpacked as they arrive.
func (m *importer) importTemplate(ctx context.Context, end context.CancelCauseFunc, stream *connect.ClientStream[v1.ImportImageRequest]) (*connect.Response[v1.Image], error) {
	order := stream.RequestHeader()
	var config spec.ImageConfig
	if !stream.Receive() || json.Unmarshal(stream.Msg().TemplateConfig, &config) != nil {
		return nil, cmp.Or(stream.Err(), rpc.Errorf(connect.CodeInvalidArgument, "the template has no configuration"))
	}
	var ring *keyring.Ring
	if text := order.Get(wire.TemplateRing); text != "-" {
		ring = &keyring.Ring{}
		if err := ring.UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	description := images.Image{Build: order.Get(wire.Build), Source: stream.Msg().Source, Config: config, Private: true}
	description.ID = fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(description.Build)))
	entry, err := m.build(ctx, end, m.repo.WithRing(ring), order.Get(wire.Tenant), description, image.OfRoot(description.ID, config, &upload{stream: stream}))
	return connect.NewResponse(wire.Image(entry)), err
}

func badImage(err error) error {
	if errors.Is(err, errNoRoomForImage) {
		return rpc.Errorf(connect.CodeResourceExhausted, "%v", errNoRoomForImage)
	}
	return rpc.Errorf(connect.CodeInvalidArgument, "read the image: %.1000s", text(err.Error()))
}

// An upload reads the data of a stream of requests.
type upload struct {
	stream *connect.ClientStream[v1.ImportImageRequest]
	source string
	data   []byte
}

func (u *upload) Read(p []byte) (int, error) {
	for len(u.data) == 0 {
		if !u.stream.Receive() {
			return 0, cmp.Or(u.stream.Err(), io.EOF)
		}
		u.source, u.data = cmp.Or(u.source, u.stream.Msg().Source), u.stream.Msg().Data
	}
	n := copy(p, u.data)
	u.data = u.data[n:]
	return n, nil
}

// spool writes an archive to file, decompressed.
func (m *importer) spool(ctx context.Context, file *os.File, archive io.Reader) (size int64, _ error) {
	plain, err := image.Decompress(archive)
	if err != nil {
		return 0, err
	}
	defer plain.Close()
	const step = 16 << 20
	room, written := m.shares.claim()
	defer written()
	for size <= image.MaxBytes {
		if err := cmp.Or(ctx.Err(), room(step)); err != nil {
			return 0, err
		}
		n, err := io.CopyN(file, plain, step)
		if size += n; errors.Is(err, io.EOF) {
			return size, nil
		} else if err != nil {
			return 0, err
		}
	}
	return 0, fmt.Errorf("the archive is over the limit of %d GiB", image.MaxBytes>>30)
}

// keep stores an image for a tenant, unless the tenant has it. End ends ctx, and with that any download of a layer.
func (m *importer) keep(ctx context.Context, end context.CancelCauseFunc, order http.Header, source string, found *image.Image) (*connect.Response[v1.Image], error) {
	tenant, build := order.Get(wire.Tenant), order.Get(wire.Build)
	mine, key := make(chan struct{}), tenant+"/"+found.ID
	for other, busy := m.building.LoadOrStore(key, mine); busy; other, busy = m.building.LoadOrStore(key, mine) {
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var awaited bool
	defer func() { go m.release(context.WithoutCancel(ctx), tenant, found.ID, awaited) }()

	find := m.repo.Images.Get
	if build == "" {
		find = m.repo.Images.Use
	}
	entry, err := find(ctx, tenant, found.ID)
	if errors.Is(err, heads.ErrNotFound) {
		source = strings.ToValidUTF8(source[:min(len(source), maxSource)], "")
		entry, err = m.build(ctx, end, m.repo, tenant, images.Image{ID: found.ID, Build: build, Source: source, Config: found.Config}, found)
		awaited = err == nil
	}
	if err != nil && errors.Is(context.Cause(ctx), errTurnOver) {
		err = errTurnOver
	}
	return connect.NewResponse(wire.Image(entry)), err
}

// release lets the next import of an image begin. If the leader is about to enter a build, it waits for that, or the next would build again.
func (m *importer) release(ctx context.Context, tenant, id string, awaited bool) {
	ctx, cancel := context.WithTimeout(ctx, entryPatience)
	defer cancel()
	for awaited {
		_, err := m.repo.Images.Get(ctx, tenant, id)
		awaited = err != nil && timers.Sleep(ctx, 20*time.Millisecond) == nil
	}
	turn, _ := m.building.LoadAndDelete(tenant + "/" + id)
	close(turn.(chan struct{}))
}

func (m *importer) build(ctx context.Context, end context.CancelCauseFunc, repo *snapshot.Repo, tenant string, description images.Image, found *image.Image) (entry images.Entry, _ error) {
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return entry, err
	}
	done, err := m.shares.build(ctx, tenant, end)
	if err != nil {
		return entry, err
	}
	dir := filepath.Join(m.dir, format.NewID())
	defer func() {
		go func() { _ = os.RemoveAll(dir); done() }() // The next worker clears what is left.
	}()
	room, written := m.shares.claim()
	disk, err := volume.MakeImage(ctx, dir, func(root string) error {
		if err := found.Unpack(ctx, root, room); err != nil {
			return err
		}
		return sandbox.PrepareImage(root, found.Dirs...)
	}, room)
	if written(); err != nil {
		return entry, badImage(err)
	}
	defer disk.Close()
	description.DiskSize, description.Size = disk.Size, int64(disk.Blocks.Written.Len())
	if description.Build == "" {
		return repo.PutImage(ctx, tenant, description, disk.Blocks)
	}
	return images.Entry{Image: description}, repo.PutBuild(ctx, tenant, description, disk.Blocks)
}
