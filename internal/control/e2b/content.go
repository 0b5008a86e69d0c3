package e2b

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/client"
)

const metadataHeader = "x-metadata-"

func (b sandbox) download(w http.ResponseWriter, r *http.Request) error {
	p, err := b.absolute(r.Context(), r.URL.Query().Get("path"))
	if err != nil {
		return err
	}
	contents, err := b.files().Open(r.Context(), p)
	if err != nil {
		return err
	}
	defer contents.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(p)}))
	if _, err := io.Copy(w, contents); err != nil {
		panic(http.ErrAbortHandler) // A part must not look like the whole.
	}
	return nil
}

// A written describes a file that has been uploaded.
type written struct {
	Name     string            `json:"name"`
	Path     string            `json:"path"`
	Type     string            `json:"type"`
	Metadata map[string]string `json:"metadata,omitempty"`
}

func (b sandbox) upload(w http.ResponseWriter, r *http.Request) error {
	metadata, files := map[string]string{}, []written{}
	for name, values := range r.Header {
		if key, ok := strings.CutPrefix(strings.ToLower(name), metadataHeader); ok {
			metadata[key] = values[0]
		}
	}
	pending := &batch{sandbox: b, metadata: metadata}
	err := eachUpload(r, func(name string, contents io.Reader) error {
		if name == "" {
			return errNoPath
		}
		p, err := b.absolute(r.Context(), name)
		if err != nil {
			return err
		}
		files = append(files, written{path.Base(p), p, "file", metadata})
		return pending.add(r.Context(), p, contents)
	})
	if err = cmp.Or(pending.flush(r.Context()), err); err == nil {
		reply{status: http.StatusOK, body: files}.ServeHTTP(w, r)
	}
	return err
}

// batchBytes is how much of an upload is gathered for one call. That is also the limit for one of its files.
const batchBytes = 3 << 20

// A batch gathers the small files of an upload, since each call waits for a checkpoint.
type batch struct {
	sandbox
	metadata map[string]string
	files    []client.File
	size     int
}

// add writes a file after those before it, at the next flush if not now.
func (b *batch) add(ctx context.Context, p string, contents io.Reader) error {
	const framing = 8
	head, err := io.ReadAll(io.LimitReader(contents, batchBytes))
	if err != nil {
		return invalid("the contents are cut off: %v", err)
	} else if len(head) == batchBytes {
		if err := b.flush(ctx); err != nil {
			return err
		}
		return b.writeFile(ctx, p, io.MultiReader(bytes.NewReader(head), contents), b.metadata)
	}
	b.files = append(b.files, client.File{Path: p, Contents: head})
	if b.size += framing + len(p) + len(head); b.size < batchBytes {
		return nil
	}
	return b.flush(ctx)
}

func (b *batch) flush(ctx context.Context) error {
	files, asRoot := b.files, b.sandbox.files()
	b.files, b.size, asRoot.InPlace = nil, 0, true
	if len(files) > 1 {
		if err := asRoot.WriteMany(ctx, files, b.user, b.metadata); connect.CodeOf(err) != connect.CodeUnimplemented { // A worker of version 6 takes one at a time.
			return err
		}
	}
	for _, f := range files {
		if err := b.writeFile(ctx, f.Path, bytes.NewReader(f.Contents), b.metadata); err != nil {
			return err
		}
	}
	return nil
}

// writeFile takes one call if the user may write there, and otherwise three more. Only a small file can be sent twice, so a large one takes those at once.
func (b sandbox) writeFile(ctx context.Context, p string, contents io.Reader, metadata map[string]string) error {
	const small = 1 << 20
	head, err := io.ReadAll(io.LimitReader(contents, small))
	if err != nil {
		return invalid("the contents are cut off: %v", err)
	}
	asUser, asRoot := b.filesOf(b.user), b.files()
	asUser.InPlace, asRoot.InPlace = true, true
	if len(head) < small {
		if err := asUser.Upload(ctx, p, bytes.NewReader(head), metadata); !isDenied(err) {
			return err
		}
	}
	if err := b.script(ctx, giveDirs, b.user, printfFormat(path.Dir(p))); err != nil {
		return err
	}
	if err := asRoot.Upload(ctx, p, io.MultiReader(bytes.NewReader(head), contents), metadata); err != nil {
		return err
	}
	return b.script(ctx, giveFile, b.user, printfFormat(p))
}

// eachUpload calls write for the body, or for each file in its form. A path in the query wins, since only that is signed.
func eachUpload(r *http.Request, write func(path string, contents io.Reader) error) (err error) {
	var body io.Reader = r.Body
	if encoding := r.Header.Get("Content-Encoding"); encoding == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return invalid("the body is not in gzip format: %v", err)
		}
	} else if encoding != "" && encoding != "identity" {
		return invalid("invalid Content-Encoding %.40q: use gzip or none", encoding)
	}
	named := r.URL.Query().Get("path")
	kind, options, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // The kind is empty then.
	if kind == "application/octet-stream" {
		return write(named, body)
	} else if kind != "multipart/form-data" {
		return invalid("invalid Content-Type %.40q: use application/octet-stream or multipart/form-data", kind)
	}
	for form, count := multipart.NewReader(body, options["boundary"]), 0; ; {
		part, err := form.NextPart()
		if count > 0 && errors.Is(err, io.EOF) && errors.Unwrap(err) == nil { // A form that is cut off gives a wrapped one.
			return nil
		} else if err != nil {
			return invalid("the form is cut off, or has no field named file: %.200v", err)
		}
		field, filename, err := parseDisposition(part.Header.Get("Content-Disposition"), options["boundary"])
		if err != nil {
			return err
		} else if field != "file" {
			continue
		}
		if count++; count > 1 && named != "" {
			return invalid("the form has several files for the one path %.80q: only the first was written", named)
		}
		if named == "" && isAmbiguous(filename, options["boundary"]) {
			return invalid("a form cannot tell whether the name %.200q has an escape or a percent sign: write that file by itself", filename)
		}
		if err := write(cmp.Or(named, filename), part); err != nil {
			return err
		}
	}
}
