package build

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/panics"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/host/image"
	"github.com/stet-run/stet/internal/host/layer"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A stored file has an archive in the first of these streams and, if COPY reads it, its index in the second.
const archiveStream, indexStream = "archive", "index"

var digestPattern = regexp.MustCompile(`^[0-9A-Za-z]{1,128}$`)

// piped runs write beside read, which is given what that writes. The first failure ends both, and is returned.
func piped(write func(io.Writer) error, read func(io.Reader) error) error {
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		buffered := bufio.NewWriterSize(w, 256<<10)
		err := panics.Catch(func() error { return write(buffered) })
		if err == nil {
			err = buffered.Flush()
		}
		written <- err
		w.CloseWithError(err)
	}()
	err := panics.Catch(func() error { return read(r) })
	select {
	case first := <-written:
		return cmp.Or(first, err)
	default:
		r.CloseWithError(cmp.Or(err, io.ErrClosedPipe))
		<-written //nolint:errcheck // It follows from the first.
		return err
	}
}

// A bounded fails once more than left bytes have been written to it.
type bounded struct {
	io.Writer
	left int64
}

func (b *bounded) Write(p []byte) (int, error) {
	if b.left -= int64(len(p)); b.left < 0 {
		return 0, rpc.Errorf(connect.CodeResourceExhausted, "the files are over %d GiB, or the tenant's quota of stored bytes: free some, as with stet template prune", image.MaxBytes>>30)
	}
	return b.Writer.Write(p)
}

// store keeps the archive that write writes, with an index if that is asked for, under a record.
func (s *Service) store(ctx context.Context, kind templates.Kind, name string, indexed bool, write func(io.Writer) error) (_ templates.File, err error) {
	room, err := s.config.Host.Room(ctx)
	if err != nil {
		return templates.File{}, err
	}
	tenant, store := caller.Tenant(ctx), s.config.Store
	file := store.NewFile(tenant)
	limited := func(w io.Writer) error { return write(&bounded{w, min(room, image.MaxBytes)}) }
	var x index
	err = piped(func(stored io.Writer) error {
		if !indexed {
			return limited(stored)
		}
		return piped(limited, func(r io.Reader) (err error) {
			if x, err = readIndex(ctx, io.TeeReader(r, stored)); err != nil {
				return rpc.Errorf(connect.CodeInvalidArgument, "read the files' tar archive: %w", err)
			}
			return nil
		})
	}, func(r io.Reader) error { return store.Write(ctx, file, archiveStream, r) })
	if err == nil && indexed {
		err = piped(func(w io.Writer) error { return gob.NewEncoder(w).Encode(x) }, func(r io.Reader) error { return store.Write(ctx, file, indexStream, r) })
	}
	if err != nil {
		go store.Discard(s.config.Term.Context(), file) //nolint:errcheck // A collection finds what is left.
		return file, err
	}
	return file, store.Put(ctx, kind, tenant, name, []byte{}, file)
}

// An upload reads the data of a stream of requests.
type upload struct {
	stream *connect.ClientStream[v1.UploadBuildFilesRequest]
	data   []byte
}

func (u *upload) Read(p []byte) (int, error) {
	for len(u.data) == 0 {
		if !u.stream.Receive() {
			return 0, cmp.Or(u.stream.Err(), io.EOF)
		}
		u.data = u.stream.Msg().Data
	}
	n := copy(p, u.data)
	u.data = u.data[n:]
	return n, nil
}

func checkDigest(digest string) error {
	if !digestPattern.MatchString(digest) {
		return invalid("invalid digest %.140q: use up to 128 letters and digits", digest)
	}
	return nil
}

// UploadBuildFiles implements the API.
func (s *Service) UploadBuildFiles(ctx context.Context, stream *connect.ClientStream[v1.UploadBuildFilesRequest]) (*connect.Response[v1.BuildFiles], error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), invalid("the stream is empty: send a digest first"))
	}
	digest, data := stream.Msg().Digest, stream.Msg().Data
	if err := cmp.Or(checkDigest(digest), s.admit(ctx)); err != nil {
		return nil, err
	}
	free, err := s.uploads.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer free()
	_, err = s.store(ctx, templates.Inputs, digest, true, func(w io.Writer) error {
		plain, err := image.Decompress(&upload{stream, data})
		if err == nil {
			defer plain.Close()
			_, err = io.Copy(w, plain)
		}
		if connect.CodeOf(err) == connect.CodeUnknown && err != nil {
			return invalid("read the files' archive: %v", err)
		}
		return err
	})
	return connect.NewResponse(&v1.BuildFiles{Digest: digest}), err
}

// GetBuildFiles implements the API.
func (s *Service) GetBuildFiles(ctx context.Context, req *connect.Request[v1.BuildFiles]) (*connect.Response[v1.BuildFiles], error) {
	_, err := s.input(ctx, req.Msg.Digest)
	return connect.NewResponse(req.Msg), err
}

func (s *Service) input(ctx context.Context, digest string) (templates.Record, error) {
	if err := checkDigest(digest); err != nil {
		return templates.Record{}, err
	}
	r, err := s.config.Store.Use(ctx, templates.Inputs, caller.Tenant(ctx), digest)
	if err == nil && r.Value == nil {
		err = rpc.Errorf(connect.CodeNotFound, "no files have the digest %s: upload them", digest)
	}
	return r, err
}

// addInline adds a file that the recipe itself holds.
func (s *selection) addInline(name, content string) {
	s.files[name] = entry{Type: tar.TypeReg, Mode: 0o644, ModTime: time.Now(), Size: int64(len(content)), Sum: sha256.Sum256([]byte(content))}
	s.single = len(s.files) == 1
}

// write writes the input of a [layer.Copy]. Archive writes the one that the files were chosen from.
func (s selection) write(w io.Writer, inline map[string]string, unpack bool, archive func(io.Writer) error) error {
	out, byData := tar.NewWriter(w), map[int][]string{}
	header := func(name string) *tar.Header {
		e := s.files[name]
		h := &tar.Header{Name: "./" + name, Typeflag: e.Type, Mode: e.Mode, Uid: e.UID, Gid: e.GID, ModTime: e.ModTime, Linkname: e.Link, Size: e.Size, Format: tar.FormatPAX}
		h.PAXRecords = map[string]string{}
		if maps.Copy(h.PAXRecords, e.Xattrs); unpack && s.named[name] && e.Type == tar.TypeReg {
			h.PAXRecords[layer.UnpackRecord] = "yes"
		}
		return h
	}
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		if data := s.files[name].Data; data != 0 {
			byData[data] = append(byData[data], name)
		} else if err := out.WriteHeader(header(name)); err != nil {
			return err
		} else if s.files[name].Type == tar.TypeReg {
			_, _ = io.WriteString(out, inline[name]) // The next call fails too.
		}
	}
	if len(byData) == 0 {
		return out.Close()
	}
	err := piped(archive, func(stored io.Reader) error {
		r, buf := tar.NewReader(stored), make([]byte, 256<<10)
		for number := 1; len(byData) > 0; number++ {
			if _, err := r.Next(); err != nil {
				return fmt.Errorf("read the kept files: %w", err)
			}
			for i, name := range byData[number] {
				h := header(name)
				if i > 0 {
					h.Typeflag, h.Linkname, h.Size = tar.TypeLink, byData[number][0], 0
				}
				err := out.WriteHeader(h)
				if err == nil {
					_, err = io.CopyBuffer(out, struct{ io.Reader }{r}, buf)
				}
				if err != nil {
					return err
				}
			}
			delete(byData, number)
		}
		return nil
	})
	return cmp.Or(err, out.Close())
}
