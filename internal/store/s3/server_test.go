package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// A recorder is a backend in which every key holds the ten digits.
type recorder struct{ done chan catalog.Command }

func (recorder) Peek(string) (catalog.Object, bool) { return catalog.Object{}, false }

func (recorder) Get(context.Context, string) (catalog.Object, error) {
	return catalog.Object{Size: 10, ETag: "tag", Inline: []byte("0123456789"), Modified: 1e12}, nil
}

func (recorder) List(context.Context, catalog.Query) (catalog.Page, error) {
	return catalog.Page{}, nil
}

func (recorder) Stage(_ context.Context, put *catalog.Command, body io.Reader, size, _ int64) error {
	var b bytes.Buffer
	_, err := io.CopyN(&b, body, size)
	put.Object.Inline = b.Bytes()
	return err
}

func (r recorder) Do(_ context.Context, c catalog.Command) error {
	r.done <- c
	return nil
}

func (recorder) Read(_ context.Context, _ string, o catalog.Object, off, n int64, w io.Writer) error {
	_, err := w.Write(o.Inline[off : off+n])
	return err
}

func newServer() (*Server, recorder) {
	backend := recorder{make(chan catalog.Command, maxKeys)}
	return NewServer(backend, sigv4.Key{Access: "a", Secret: "s"}, noWorker, "stet", slog.New(slog.DiscardHandler)), backend
}

// exchange signs a request and serves it. It returns nil if net/http would not have passed it on.
func exchange(s *Server, line, headers, body string) *httptest.ResponseRecorder {
	text := fmt.Sprintf("%s HTTP/1.1\nHost: store\nContent-Length: %d\n%s\n\n", line, len(body), headers)
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
	if err != nil {
		return nil
	}
	r.Body = io.NopCloser(strings.NewReader(body))
	payload := cmp.Or(r.Header.Get("X-Amz-Content-Sha256"), sigv4.Unsigned)
	r.Header.Set("X-Amz-Content-Sha256", payload)
	r.URL.RawPath = sigv4.EscapePath(r.URL.Path)
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	if signer.SignHTTP(r.Context(), aws.Credentials{AccessKeyID: "a", SecretAccessKey: "s"}, r, payload, "s3", "here", time.Now()) != nil {
		return nil
	}
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w
}

const chunked = "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\nX-Amz-Trailer: x-amz-checksum-crc32\nX-Amz-Decoded-Content-Length: "

var exchanges = []struct {
	line, headers, body string
	status              int
	want                string // in the answer, or the bytes that were put
}{
	{"GET /stet/k", "Range: bytes=2-4", "", 206, "234"},
	{"GET /stet/k", "Range: bytes=-30", "", 206, "0123456789"},
	{"GET /stet/k", "Range: bytes=8-99999999999999999999", "", 206, "89"},
	{"GET /stet/k", "Range: bytes=-0", "", 416, "InvalidRange"},
	{"GET /stet/k", "Range: bytes=10-", "", 416, "InvalidRange"},
	{"GET /stet/k", "Range: bytes=4-2", "", 200, "0123456789"},
	{"GET /stet/k", "Range: bytes=1-2,4-5", "", 200, "0123456789"},
	{"GET /stet/k", "Range: bytes=1-2\nIf-Range: \"old\"", "", 200, "0123456789"},
	{"GET /stet/k", `If-Match: "old"`, "", 412, "PreconditionFailed"},
	{"GET /stet/k", `If-None-Match: "old", "tag"`, "", 304, ""},
	{"GET /stet/k", "If-Unmodified-Since: Sat, 29 Oct 1994 19:43:31 GMT", "", 412, "PreconditionFailed"},
	{"GET /stet?list-type=2&max-keys=-1", "", "", 400, "InvalidArgument"},
	{"GET /stet?list-type=2&continuation-token=!", "", "", 400, "InvalidArgument"},
	{"GET /stet?versions", "", "", 501, "versions"},
	{"PUT /stet/k", fmt.Sprintf("X-Amz-Content-Sha256: %x", sha256.Sum256([]byte("hello"))), "hello", 200, "hello"},
	{"PUT /stet/k", fmt.Sprintf("X-Amz-Content-Sha256: %x", sha256.Sum256([]byte("hello"))), "jello", 400, "SHA256Mismatch"},
	{"PUT /stet/k", "X-Amz-Content-Sha256: STREAMING-OTHER", "5\r\nhello", 400, "InvalidArgument"},
	{"PUT /stet/k", "Content-MD5: XUFAKrxLKna5cZ2REBfFkg==", "jello", 400, "BadDigest"},
	{"PUT /stet/k", chunked + "5", "2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", 200, "hello"},
	{"PUT /stet/k", chunked + "5", "5\r\njello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", 400, "BadDigest"},
	{"PUT /stet/k", chunked + "5", "5\r\nhello\r\n0\r\n\r\n", 400, "InvalidDigest"},
	{"PUT /stet/k", chunked + "5", "5\r\nhello\r\n", 400, "IncompleteBody"},
	{"PUT /stet/k", chunked + "4", "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", 400, "IncompleteBody"},
	{"PUT /stet/k", chunked + "6", "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", 400, "IncompleteBody"},
	{"PUT /stet/k", chunked + "6000000000", "", 400, "EntityTooLarge"},
	{"PUT /stet/k", "If-Match:", "hello", 400, "InvalidArgument"},
	{"PUT /stet/k", `If-None-Match: "tag", "other"`, "hello", 400, "InvalidArgument"},
	{"PUT /stet/k", "X-Amz-Server-Side-Encryption: AES256", "hello", 501, "NotImplemented"},
	{"PUT /stet/k", "X-Amz-Meta-Big: " + strings.Repeat("x", maxHeaders), "hello", 400, "MetadataTooLarge"},
	{"PUT /stet/k?acl", "", "hello", 501, "NotImplemented"},
	{"PUT /stet/a%00b", "", "hello", 400, "InvalidArgument"},
	{"PUT /stet/k?partNumber=0&uploadId=" + strings.Repeat("0", 32), "", "hello", 400, "InvalidArgument"},
	{"PUT /Bad_Name", "", "", 400, "InvalidBucketName"},
	{"POST /stet?delete", "", "<Delete><Object><Key>k</Key></Object></Delete>", 200, ""},
	{"POST /stet?delete", "", "<Delete><Object>", 400, "MalformedXML"},
	{"POST /stet/k?uploadId=" + strings.Repeat("0", 32), "", "<C><Part><PartNumber>1</PartNumber><ETag>x</ETag></Part></C>", 400, "InvalidPart"},
}

func TestExchanges(t *testing.T) {
	for _, e := range exchanges {
		s, backend := newServer()
		w := exchange(s, e.line, e.headers, e.body)
		got := w.Body.String()
		if len(backend.done) > 0 {
			got = string((<-backend.done).Object.Inline)
		}
		if w.Code != e.status || e.status < 400 && got != e.want || !strings.Contains(got, e.want) {
			t.Errorf("%s with %.80q: got %d %q, want %d %q", e.line, e.headers, w.Code, got, e.status, e.want)
		}
	}
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	s, _ := newServer()
	for range maxRequests {
		s.slots <- struct{}{}
	}
	if w := exchange(s, "GET /stet/k", "", ""); w.Code != 503 || !strings.Contains(w.Body.String(), "SlowDown") {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
	<-s.slots
	if w := exchange(s, "GET /stet/k", "", ""); w.Code != 200 {
		t.Errorf("with a free slot: %d %s", w.Code, w.Body)
	}
}

// No request is the server's fault, a refusal is well-formed, and a refused request writes nothing.
func FuzzRequest(f *testing.F) {
	for _, e := range exchanges {
		f.Add(e.line, e.headers, e.body)
	}
	f.Fuzz(func(t *testing.T, line, headers, body string) {
		s, backend := newServer()
		w := exchange(s, line, headers, body)
		if w == nil || w.Code < 400 {
			return
		}
		var refusal apiError
		if err := xml.Unmarshal(w.Body.Bytes(), &refusal); err != nil || refusal.Code == "" || w.Code == 500 || len(backend.done) > 0 {
			t.Errorf("got %d %s (%v) after %d writes", w.Code, w.Body, err, len(backend.done))
		}
	})
}

func (recorder) Free() (int64, bool) { return 1000, true }

func (recorder) Lag() time.Duration { return 0 }

func (recorder) Alerts() uint64 { return 0 }

func (recorder) Hints() (string, blob.Room) { return "L", blob.Short }

func (r recorder) Land(ctx context.Context, c catalog.Command, _ []byte) error { return r.Do(ctx, c) }

func TestAPutLeavesTheRoomThatItAsksTo(t *testing.T) {
	for leave, want := range map[string]int{"996": 200, "997": 507, "-1": 200, "much": 400} {
		s, backend := newServer()
		if w := exchange(s, "PUT /stet/k", blob.LeaveHeader+": "+leave, "four"); w.Code != want || (len(backend.done) > 0) != (want == 200) {
			t.Errorf("to leave %s of 1000 bytes: %d %s after %d writes", leave, w.Code, w.Body, len(backend.done))
		}
	}
}
