package s3

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
)

func (q *request) getObject() error {
	if q.r.Header.Get("Cache-Control") == blob.AnyAge {
		if o, found := q.backend.Peek(q.objectKey()); found && q.sendObject(o) == nil {
			return nil
		}
	}
	o, err := q.backend.Get(q.ctx, q.objectKey())
	for err == nil {
		failure := q.sendObject(o)
		if !errors.Is(failure, catalog.ErrUnavailable) {
			return failure
		}
		// The data may be gone only because the object was replaced since.
		tried := o.Extents
		if o, err = q.backend.Get(q.ctx, q.objectKey()); err == nil && slices.Equal(o.Extents, tried) {
			q.log.Error("cannot read an object", "key", q.objectKey()[1:], "err", failure)
			return failure
		}
	}
	return err
}

// sendObject returns an error only if it has sent nothing.
func (q *request) sendObject(o catalog.Object) error {
	if q.redirect(o) {
		return nil
	}
	modified := time.UnixMilli(o.Modified).Truncate(time.Second)
	out := &lazyWriter{q: q, status: http.StatusOK, header: http.Header{
		"ETag":          {quote(o.ETag)},
		"Last-Modified": {modified.UTC().Format(http.TimeFormat)},
	}}
	in := q.r.Header
	switch {
	case !holds(in.Get("If-Match"), in.Get("If-Unmodified-Since"), o.ETag, modified, true):
		return catalog.ErrPrecondition
	case holds(in.Get("If-None-Match"), in.Get("If-Modified-Since"), o.ETag, modified, false):
		out.status = http.StatusNotModified
		out.begin()
		return nil
	}
	off, n := int64(0), o.Size
	if first, end, ok := parseRange(in.Get("Range"), o.Size); ok && holds(in.Get("If-Range"), "", o.ETag, modified, true) {
		if first >= end {
			q.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", o.Size))
			return &apiError{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the range is outside the object"}
		}
		off, n, out.status = first, end-first, http.StatusPartialContent
		out.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, end-1, o.Size))
	}
	out.header.Set("Content-Length", strconv.FormatInt(n, 10))
	out.header.Set("Accept-Ranges", "bytes")
	out.header.Set("Content-Type", "binary/octet-stream")
	for name, value := range o.Header {
		if strings.HasPrefix(name, metaPrefix) {
			name = strings.ToLower(name) // clients take the name as it is spelled
		}
		out.header[name] = []string{value}
	}
	for _, param := range readParams {
		if q.query.Has(param) {
			out.header.Set(strings.TrimPrefix(param, "response-"), q.query.Get(param))
		}
	}
	if q.r.Method == http.MethodHead || n == 0 {
		out.begin()
		return nil
	}
	err := q.backend.Read(q.ctx, q.objectKey(), o, off, n, out)
	if err != nil && out.w != nil {
		if errors.Is(err, catalog.ErrUnavailable) && q.ctx.Err() == nil {
			q.log.Error("cannot read all of an object", "key", q.objectKey()[1:], "err", err)
		}
		panic(http.ErrAbortHandler)
	}
	return err
}

// holds reports whether an object is the one that a list of tags names or, without tags,
// is unchanged since a date. Without either it returns otherwise.
func holds(tags, date, etag string, modified time.Time, otherwise bool) bool {
	if tags != "" {
		return slices.ContainsFunc(strings.Split(tags, ","), func(tag string) bool {
			return unquote(tag) == etag || unquote(tag) == "*"
		})
	}
	if since, err := http.ParseTime(date); err == nil {
		return !modified.After(since)
	}
	return otherwise
}

// parseRange returns the bytes from first up to end that a Range header asks for, which
// may be none. Like S3, it ignores a header that is malformed or has several ranges.
func parseRange(header string, size int64) (first, end int64, ok bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, isRange := strings.Cut(spec, "-")
	first, hasFirst := position(from)
	last, hasLast := position(to)
	switch {
	case !isBytes || !isRange:
	case from == "" && hasLast:
		return max(size-last, 0), size, true
	case hasFirst && to == "":
		return first, size, true
	case hasFirst && hasLast && first <= last:
		return first, min(last, size-1) + 1, true
	}
	return 0, 0, false
}

func position(digits string) (int64, bool) {
	n, err := strconv.ParseUint(digits, 10, 63)
	return int64(n), err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(digits, "0123456789") == ""
}

// A lazyWriter holds back the header until there is data, so that a read that fails at once
// can still be answered with an error.
type lazyWriter struct {
	q      *request
	status int
	header http.Header
	w      io.Writer
}

func (l *lazyWriter) begin() {
	maps.Copy(l.q.w.Header(), l.header)
	l.q.w.WriteHeader(l.status)
	l.w = l.q.output()
}

func (l *lazyWriter) Write(p []byte) (int, error) {
	if l.w == nil {
		l.begin()
	}
	return l.w.Write(p)
}
