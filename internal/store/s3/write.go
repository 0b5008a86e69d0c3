package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/store/catalog"
)

// maxHashed is the size up to which an object's tag is its MD5. Hashing would halve the
// speed of larger ones, which get a random tag in the form of a multipart upload's.
const maxHashed = 1 << 20

// opaque ends a tag that is no MD5, as a multipart upload's is none.
const opaque = "-1"

const metaPrefix = "X-Amz-Meta-"

var keptHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

func (q *request) putObject() error {
	c := catalog.Command{Op: catalog.Put, Key: q.objectKey()}
	var err error
	if c.Condition, err = q.condition(); err != nil {
		return err
	}
	if c.Object.Header, err = q.objectHeader(); err != nil {
		return err
	}
	spare, err := q.checkRoom(max(0, q.r.ContentLength))
	if err != nil {
		return err
	}
	return q.put(c, spare)
}

// checkRoom refuses a put that would not leave as much room as it asks to, and otherwise returns that.
func (q *request) checkRoom(size int64) (int64, error) {
	asked := q.r.Header.Get(blob.LeaveHeader)
	if asked == "" {
		return 0, nil
	}
	leave, err := strconv.ParseInt(asked, 10, 64)
	if err != nil {
		return 0, invalid(blob.LeaveHeader + " is not a number")
	}
	if free, known := q.backend.Free(); known && free-size < leave {
		return 0, catalog.ErrSpokenFor
	}
	return leave, nil
}

func (q *request) put(c catalog.Command, spare int64) error {
	b, err := q.openBody(maxPut)
	if err != nil {
		return err
	}
	var r io.Reader = b
	hostFile := q.worker != "" && c.Upload == "" && format.IsOfHostFile(q.name)
	if !hostFile {
		err = q.permitSwap(q.name, c.Condition, "", func() ([]byte, error) {
			start := make([]byte, min(b.size, heads.TitleSize))
			_, err := io.ReadFull(b, start)
			r = io.MultiReader(bytes.NewReader(start), b)
			return start, err
		})
	} else {
		err = q.permitUnfinished(q.name)
	}
	if err != nil {
		return err
	}
	if c.Condition == (catalog.Condition{}) {
		leave, err := q.requestTurns.enter(q.ctx, requestWait)
		if err != nil {
			return err
		}
		defer leave()
	}
	if hostFile {
		if r, err = q.proveHostFile(r, c.Object.Header); err != nil {
			return err
		}
	}
	sum := b.sums["Content-Md5"]
	if sum == nil && b.size <= maxHashed {
		sum = md5.New()
		r = io.TeeReader(r, sum)
	}
	if err := q.backend.Stage(q.ctx, &c, r, b.size, spare); err != nil {
		return err
	}
	if sum != nil {
		c.Object.ETag = hex.EncodeToString(sum.Sum(nil))
	} else {
		c.Object.ETag = randomID() + opaque
	}
	c.Object.Modified = time.Now().UnixMilli()
	if err := q.backend.Do(q.ctx, c); err != nil {
		return err
	}
	b.echo(q.w.Header())
	q.w.Header().Set("ETag", quote(c.Object.ETag))
	return nil
}

func randomID() string {
	var id [16]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// condition refuses what it cannot honour: an ignored condition would break a caller's fence.
func (q *request) condition() (c catalog.Condition, err error) {
	for name, tag := range map[string]*string{"If-Match": &c.ETag, "If-None-Match": &c.NotETag} {
		if tags := q.r.Header.Values(name); len(tags) > 0 {
			if *tag = unquote(tags[0]); len(tags) > 1 || *tag == "" || strings.Contains(*tag, ",") {
				return c, invalid("on a write, " + name + " takes one tag")
			}
		}
	}
	if c.NotETag == "*" {
		c.Absent, c.NotETag = true, ""
	}
	if q.r.Header.Get("If-Unmodified-Since") != "" {
		return c, unsupported("on a write, If-Unmodified-Since")
	}
	return c, nil
}

// objectHeader returns the headers that are kept with an object.
func (q *request) objectHeader() (map[string]string, error) {
	kept, size := map[string]string{}, 0
	for name, values := range q.r.Header {
		if !strings.HasPrefix(name, metaPrefix) && !slices.Contains(keptHeaders, name) {
			continue
		}
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			codings := slices.DeleteFunc(strings.Split(value, ","), func(c string) bool { return strings.TrimSpace(c) == "aws-chunked" })
			if value = strings.TrimSpace(strings.Join(codings, ",")); value == "" {
				continue
			}
		}
		kept[name] = value
		size += len(name) + len(value)
	}
	if size > maxHeaders {
		return nil, &apiError{http.StatusBadRequest, "MetadataTooLarge", "an object's headers take 4 KiB at most"}
	}
	return kept, nil
}

func (q *request) deleteObject() error {
	cond, err := q.condition()
	if err != nil {
		return err
	}
	if err := q.delete(q.name, cond); err != nil {
		return err
	}
	q.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (q *request) delete(name string, cond catalog.Condition) error {
	err := q.backend.Do(q.ctx, catalog.Command{Op: catalog.Delete, Key: catalog.ObjectKey(q.bucket, name), Condition: cond})
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}

func (q *request) permitDeletion(name string) error {
	if err := cmp.Or(checkName(name), q.permit(name, remove)); err != nil {
		return err
	}
	return q.permitChange(name, remove)
}

func (q *request) deleteObjects() error {
	var in struct {
		Quiet  bool
		Object []struct{ Key, ETag, VersionId, Size, LastModifiedTime string }
	}
	if err := q.readXML(&in); err != nil {
		return err
	}
	if len(in.Object) == 0 || len(in.Object) > maxKeys {
		return errXML
	}
	results := make([]error, len(in.Object))
	var g errgroup.Group
	g.SetLimit(64)
	for i, o := range in.Object {
		g.Go(func() error {
			if cmp.Or(o.VersionId, "null") != "null" || o.Size != "" || o.LastModifiedTime != "" {
				results[i] = unsupported("deleting by version, size or time")
			} else if results[i] = q.permitDeletion(o.Key); results[i] == nil {
				results[i] = q.delete(o.Key, catalog.Condition{ETag: unquote(o.ETag)})
			}
			return nil
		})
	}
	_ = g.Wait()
	type deleted struct{ Key string }
	type failed struct{ Key, Code, Message string }
	var out struct {
		Deleted []deleted
		Error   []failed
	}
	for i, err := range results {
		if key := in.Object[i].Key; err != nil {
			api := q.translate(err)
			out.Error = append(out.Error, failed{key, api.Code, api.Message})
		} else if !in.Quiet {
			out.Deleted = append(out.Deleted, deleted{key})
		}
	}
	return q.reply("DeleteResult", out)
}
