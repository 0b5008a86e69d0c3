package s3

import (
	"encoding/base64"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// CheckBucket returns an error unless name may be a bucket's.
func CheckBucket(name string) error {
	if !bucketName.MatchString(name) {
		return &apiError{http.StatusBadRequest, "InvalidBucketName", "a bucket's name has 3 to 63 lower-case letters, digits, dots and hyphens"}
	}
	return nil
}

func (q *request) findBucket() error {
	if _, known := q.buckets.Load(q.bucket); known {
		return nil
	}
	if err := CheckBucket(q.bucket); err != nil {
		return err
	}
	_, err := q.backend.Get(q.ctx, catalog.BucketPrefix+q.bucket)
	if errors.Is(err, catalog.ErrNotFound) {
		return &apiError{http.StatusNotFound, "NoSuchBucket", "no such bucket"}
	} else if err == nil {
		q.buckets.Store(q.bucket, true)
	}
	return err
}

// createBucket succeeds for a bucket that exists, as S3 does in us-east-1.
func (q *request) createBucket() error {
	if err := CheckBucket(q.bucket); err != nil {
		return err
	}
	err := q.backend.Do(q.ctx, catalog.Command{
		Op: catalog.Put, Key: catalog.BucketPrefix + q.bucket,
		Condition: catalog.Condition{Absent: true}, Object: catalog.Object{Modified: time.Now().UnixMilli()},
	})
	if errors.Is(err, catalog.ErrPrecondition) {
		return nil
	}
	return err
}

func (q *request) bucketLocation() error { return q.reply("LocationConstraint", "") }

func (q *request) listBuckets() error {
	type entry struct{ Name, CreationDate string }
	var out struct {
		Buckets []entry `xml:"Buckets>Bucket"`
	}
	out.Buckets = []entry{{q.Server.bucket, isoTime(0)}}
	query := catalog.Query{Prefix: catalog.BucketPrefix, Limit: maxKeys}
	for more := true; more; {
		page, err := q.backend.List(q.ctx, query)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if name := e.Key[len(query.Prefix):]; name != q.Server.bucket {
				out.Buckets = append(out.Buckets, entry{name, isoTime(e.Modified)})
			}
			query.After = e.Key
		}
		more = page.More
	}
	slices.SortFunc(out.Buckets, func(a, b entry) int { return strings.Compare(a.Name, b.Name) })
	return q.reply("ListAllMyBucketsResult", out)
}

type listing struct {
	Name, Prefix string
	Delimiter    string `xml:",omitempty"`
	EncodingType string `xml:",omitempty"`
	MaxKeys      int
	IsTruncated  bool

	Marker     *string // version 1
	NextMarker string  `xml:",omitempty"`

	KeyCount              *int // version 2
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`
	StartAfter            string `xml:",omitempty"`

	Contents       []listedObject
	CommonPrefixes []listedPrefix
}

type listedObject struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type listedPrefix struct{ Prefix string }

func (q *request) listObjects() error {
	leave, err := q.admitListing()
	if err != nil {
		return err
	}
	defer leave()
	out := listing{Name: q.bucket, MaxKeys: maxKeys, EncodingType: q.query.Get("encoding-type")}
	carried := true
	encode := func(s string) string {
		carried = carried && fitsXML(s)
		return s
	}
	if out.EncodingType == "url" {
		encode = sigv4.EscapePath
	} else if out.EncodingType != "" {
		return invalid("encoding-type must be url")
	}
	if q.query.Has("max-keys") {
		if out.MaxKeys, err = strconv.Atoi(q.query.Get("max-keys")); err != nil || out.MaxKeys < 0 {
			return invalid("max-keys must be a number, zero or more")
		}
	}
	v2, after := q.query.Has("list-type"), q.query.Get("marker")
	if v2 {
		after = q.query.Get("start-after")
		out.StartAfter = encode(after)
	} else {
		out.Marker = new(encode(after))
	}
	if token := q.query.Get("continuation-token"); v2 && q.query.Has("continuation-token") {
		key, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return invalid("unknown continuation token")
		}
		out.ContinuationToken, after = &token, max(after, string(key))
	}
	prefix, delimiter, root := q.query.Get("prefix"), q.query.Get("delimiter"), catalog.ObjectKey(q.bucket, "")
	out.Prefix, out.Delimiter = encode(prefix), encode(delimiter)

	var page catalog.Page
	if out.MaxKeys > 0 {
		query := catalog.Query{Prefix: root + prefix, After: root + after, Delimiter: delimiter, Limit: min(out.MaxKeys, maxKeys)}
		if page, err = q.backend.List(q.ctx, query); err != nil {
			return err
		}
	}
	for _, e := range page.Entries {
		if after = e.Key[len(root):]; e.Common {
			out.CommonPrefixes = append(out.CommonPrefixes, listedPrefix{encode(after)})
		} else {
			out.Contents = append(out.Contents, listedObject{encode(after), isoTime(e.Modified), quote(e.ETag), e.Size, "STANDARD"})
		}
	}
	if v2 {
		out.KeyCount = new(len(page.Entries))
	}
	if out.IsTruncated = page.More; page.More && v2 {
		out.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(after))
	} else if page.More {
		out.NextMarker = encode(after)
	}
	if !carried {
		return invalid("this listing has a character that XML cannot carry: ask with encoding-type=url")
	}
	return q.reply("ListBucketResult", out)
}

// fitsXML reports whether s has only characters of XML 1.0. Package xml puts U+FFFD for any other.
func fitsXML(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool {
		return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff
	})
}
