package s3

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

func (q *request) uploadKey() (string, error) {
	id := q.query.Get("uploadId")
	if raw, err := hex.DecodeString(id); err != nil || len(raw) != 16 {
		return "", catalog.ErrNoUpload
	}
	return catalog.UploadKey(q.objectKey(), id), nil
}

func (q *request) createUpload() error {
	header, err := q.objectHeader()
	if err != nil {
		return err
	}
	id := randomID()
	upload := catalog.Object{Header: header, Modified: time.Now().UnixMilli()}
	if err := q.backend.Do(q.ctx, catalog.Command{Op: catalog.Put, Key: catalog.UploadKey(q.objectKey(), id), Object: upload}); err != nil {
		return err
	}
	return q.reply("InitiateMultipartUploadResult", struct{ Bucket, Key, UploadId string }{q.bucket, q.name, id})
}

func (q *request) putPart() error {
	upload, err := q.uploadKey()
	if err != nil {
		return err
	}
	number, err := strconv.Atoi(q.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxParts {
		return invalid("a part's number is from 1 to 10,000")
	}
	return q.put(catalog.Command{Op: catalog.Put, Key: catalog.PartKey(upload, number), Upload: upload}, 0)
}

func (q *request) completeUpload() (err error) {
	c := catalog.Command{Op: catalog.Complete, Key: q.objectKey()}
	if c.Upload, err = q.uploadKey(); err != nil {
		return err
	}
	if c.Condition, err = q.condition(); err != nil {
		return err
	}
	for name := range q.r.Header {
		if strings.HasPrefix(name, checksumPrefix) && checksums[name] != nil {
			return unsupported("a checksum of a whole multipart object")
		}
	}
	var in struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if err := q.readXML(&in); err != nil {
		return err
	}
	if len(in.Part) == 0 || len(in.Part) > maxParts {
		return errXML
	}
	sum := md5.New()
	for i, p := range in.Part {
		if i > 0 && p.PartNumber <= in.Part[i-1].PartNumber {
			return &apiError{http.StatusBadRequest, "InvalidPartOrder", "parts must be listed in ascending order"}
		}
		tag := unquote(p.ETag)
		raw, err := hex.DecodeString(strings.TrimSuffix(tag, "-1"))
		if err != nil || len(raw) != md5.Size {
			return catalog.ErrInvalidPart
		}
		sum.Write(raw)
		c.Parts = append(c.Parts, catalog.Part{Number: p.PartNumber, ETag: tag})
	}
	c.Object = catalog.Object{ETag: fmt.Sprintf("%x-%d", sum.Sum(nil), len(c.Parts)), Modified: time.Now().UnixMilli()}
	err = q.backend.Do(q.ctx, c)
	if errors.Is(err, catalog.ErrNoUpload) { // a client that lost the answer asks again
		if o, getErr := q.backend.Get(q.ctx, c.Key); getErr == nil && o.ETag == c.Object.ETag {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return q.reply("CompleteMultipartUploadResult", struct{ Bucket, Key, ETag string }{q.bucket, q.name, quote(c.Object.ETag)})
}

func (q *request) abortUpload() error {
	upload, err := q.uploadKey()
	if err != nil {
		return err
	}
	if err := q.backend.Do(q.ctx, catalog.Command{Op: catalog.Abort, Key: upload, Upload: upload}); err != nil {
		return err
	}
	q.w.WriteHeader(http.StatusNoContent)
	return nil
}
