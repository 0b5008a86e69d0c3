// Package s3 serves a subset of the S3 API, in path style, over a [Backend].
//
// A request for anything outside the subset is refused by name, never half done.
package s3

import (
	"context"
	"encoding/xml"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// Limits of the service.
const (
	maxRequests = 2048
	maxKey      = 1024
	maxPut      = 5 << 30
	maxHeaders  = 4 << 10 // bytes of the headers that are kept with an object
	maxParts    = 10000
	maxKeys     = 1000
	maxXML      = 4 << 20
	// stallTime is how long a client may leave a body without progress.
	stallTime = 30 * time.Second
)

// A Backend is a linearizable store of catalog keys. Its errors wrap a [catalog.Code] where one fits.
type Backend interface {
	Get(ctx context.Context, key string) (catalog.Object, error)
	// Peek asks no other node, so the object that it finds may have been replaced or deleted.
	Peek(key string) (_ catalog.Object, found bool)
	List(ctx context.Context, q catalog.Query) (catalog.Page, error)
	// Stage reads size bytes of body into a put's object. If it succeeds, Do must follow.
	// With a positive leave it fails unless so much room stays, whatever else is being staged.
	Stage(ctx context.Context, put *catalog.Command, body io.Reader, size, leave int64) error
	Do(ctx context.Context, c catalog.Command) error
	// Land stores a pack, if it is not empty, as the object of a [catalog.Commit], and then runs that.
	Land(ctx context.Context, c catalog.Command, pack []byte) error
	// Read writes n bytes of an object that Get returned, from off on.
	Read(ctx context.Context, key string, o catalog.Object, off, n int64, w io.Writer) error
	// Hints returns what [blob.GroupsHeader] and [blob.RoomHeader] tell.
	Hints() (seats string, room blob.Room)
	// Alerts counts the times that the node has heard of a lost object.
	Alerts() uint64
	// Free returns how many more bytes of large objects the store takes now, if that is known.
	Free() (bytes int64, known bool)
	// Lag returns how long goroutines have had to wait for a processor of late.
	Lag() time.Duration
}

// A Server is the HTTP handler.
type Server struct {
	// Committed hears of each commit of a stream: the status that a request would have had, and its time.
	Committed func(status int, took time.Duration)

	backend  Backend
	direct   Direct
	sign     Signer
	key      sigv4.Key
	keys     Keys
	bucket   string
	log      *slog.Logger
	slots    chan struct{}
	buckets  sync.Map    // names known to exist; a bucket is never deleted
	confined atomic.Bool // [heads.ConfinedKey] is known to exist

	// Packs and listings wait for admission. Reads, and swaps of heads and leases, do not.
	commitTurns, requestTurns *admission
	// These count the groups that listings ask. Workers' sweeps have their own, so that they hold up no controller.
	listings, sweeps       *semaphore.Weighted
	packMemory, headMemory *semaphore.Weighted
}

// NewServer returns a server in which the given bucket always exists.
func NewServer(backend Backend, key sigv4.Key, keys Keys, bucket string, log *slog.Logger) *Server {
	s := &Server{
		Committed: func(int, time.Duration) {}, backend: backend, key: key, keys: keys, bucket: bucket, log: log,
		slots:       make(chan struct{}, maxRequests),
		commitTurns: newAdmission(commitsPerCore, true, backend.Lag), requestTurns: newAdmission(requestsPerCore, false, backend.Lag),
		listings: semaphore.NewWeighted(mostListed), sweeps: semaphore.NewWeighted(mostSwept),
		packMemory: semaphore.NewWeighted(packMemory), headMemory: semaphore.NewWeighted(headMemory),
	}
	s.buckets.Store(bucket, true)
	return s
}

// A request is one call in progress.
type request struct {
	*Server
	ctx          context.Context
	w            http.ResponseWriter
	r            *http.Request
	query        url.Values
	sig          *sigv4.Signature
	worker       string // whose rights it has, if they are limited
	bucket, name string
	reading      bool      // the body has been asked for
	renewed      time.Time // when its deadline was last set
	leave        func()    // frees its slot
}

func (q *request) objectKey() string { return catalog.ObjectKey(q.bucket, q.name) }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q := &request{Server: s, ctx: r.Context(), w: w, r: r}
	if err := q.serve(); err != nil {
		q.fail(err)
	}
}

func (q *request) serve() (err error) {
	if q.query, err = url.ParseQuery(q.r.URL.RawQuery); err != nil {
		return invalid("malformed query")
	}
	if q.sig, err = q.key.Verify(q.r, q.query, time.Now()); err != nil {
		return err
	}
	if q.worker, err = q.caller(); err != nil {
		return err
	}
	select {
	case q.slots <- struct{}{}:
		q.leave = sync.OnceFunc(func() { <-q.slots })
		defer q.leave()
	default:
		return catalog.ErrBusy
	}
	q.bucket, q.name, _ = strings.Cut(strings.TrimPrefix(q.r.URL.Path, "/"), "/")
	if err := checkName(q.name); err != nil {
		return err
	}
	if err := q.permit(q.name, q.action()); err != nil {
		return err
	}
	op, err := q.route()
	if err != nil {
		return err
	}
	if op.needsBucket() {
		if err := q.findBucket(); err != nil {
			return err
		}
	}
	if op.level == object && q.action() != read && !op.judgesItself() {
		if err := q.permitChange(q.name, q.action()); err != nil {
			return err
		}
	}
	return op.serve(q)
}

func checkName(name string) error {
	switch {
	case len(name) > maxKey:
		return &apiError{http.StatusBadRequest, "KeyTooLongError", "a key has 1,024 bytes at most"}
	case !utf8.ValidString(name) || strings.Contains(name, "\x00"):
		return invalid("a key must be UTF-8 without NUL")
	}
	return nil
}

// A level is what a path names.
type level int

const (
	service level = iota
	bucket
	object
)

// An operation is chosen by its level, its method and a query parameter, and accepts some more.
type operation struct {
	level    level
	method   string
	selector string
	params   []string
	serve    func(*request) error
}

// judgesItself reports whether a change is judged later than its request: a put may be a swap, and a direct upload changes nothing until its finish.
func (op operation) judgesItself() bool {
	return op.method == http.MethodPut && op.selector == "" || slices.Contains([]string{blob.PlanParam, blob.ShardParam, blob.WholeParam, blob.FinishParam}, op.selector)
}

func (op operation) needsBucket() bool {
	return op.level == object || op.level == bucket && op.method != http.MethodPut
}

var (
	readParams = []string{
		"response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
	listParams = []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker", "start-after", "continuation-token", "fetch-owner"}

	operations = []operation{
		{object, http.MethodPut, blob.ShardParam, []string{blob.SlotParam}, (*request).putShard},
		{object, http.MethodPut, blob.WholeParam, nil, (*request).putWhole},
		{object, http.MethodGet, blob.ShardParam, nil, (*request).getShard},
		{object, http.MethodPost, blob.PlanParam, nil, (*request).planUpload},
		{object, http.MethodPost, blob.FinishParam, nil, (*request).finishUpload},
		{object, http.MethodGet, "", readParams, (*request).getObject},
		{object, http.MethodHead, "", readParams, (*request).getObject},
		{object, http.MethodPut, "uploadId", []string{"partNumber"}, (*request).putPart},
		{object, http.MethodPut, "", nil, (*request).putObject},
		{object, http.MethodDelete, "uploadId", nil, (*request).abortUpload},
		{object, http.MethodDelete, "", nil, (*request).deleteObject},
		{object, http.MethodPost, "uploads", nil, (*request).createUpload},
		{object, http.MethodPost, "uploadId", nil, (*request).completeUpload},
		{bucket, http.MethodGet, "location", nil, (*request).bucketLocation},
		{bucket, http.MethodGet, "list-type", listParams, (*request).listObjects},
		{bucket, http.MethodGet, "", listParams, (*request).listObjects},
		{bucket, http.MethodHead, "", nil, func(*request) error { return nil }},
		{bucket, http.MethodPut, "", nil, (*request).createBucket},
		{bucket, http.MethodPost, "delete", nil, (*request).deleteObjects},
		{bucket, http.MethodPost, "commit", nil, (*request).streamCommits},
		{service, http.MethodGet, "", nil, (*request).listBuckets},
	}

	// Headers that start with these ask for something that we would not do.
	unsupportedHeaders = []string{
		"X-Amz-Copy-Source", "X-Amz-Server-Side-Encryption", "X-Amz-Tagging", "X-Amz-Object-Lock", "X-Amz-Grant",
		"X-Amz-Bucket-Object-Lock", "X-Amz-Website", "X-Amz-Write-Offset", "X-Amz-If-Match", "X-Amz-Rename",
	}
)

func (q *request) route() (operation, error) {
	at := object
	if q.name == "" {
		if at = bucket; q.bucket == "" {
			at = service
		}
	}
	i := slices.IndexFunc(operations, func(op operation) bool {
		return op.level == at && op.method == q.r.Method && (op.selector == "" || q.query.Has(op.selector))
	})
	if i < 0 {
		return operation{}, unsupported("this operation")
	}
	op := operations[i]
	for name := range q.query {
		if name != op.selector && name != "x-id" && !strings.HasPrefix(name, "X-Amz-") && !slices.Contains(op.params, name) {
			return op, unsupported("the parameter " + name)
		}
	}
	for name := range q.r.Header {
		if slices.ContainsFunc(unsupportedHeaders, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return op, unsupported("the header " + name)
		}
	}
	if acl := q.r.Header.Get("X-Amz-Acl"); acl != "" && acl != "private" {
		return op, unsupported("any ACL but private")
	}
	return op, nil
}

const namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// reply sends v as an XML document with the given root.
func (q *request) reply(root string, v any) error {
	q.send(http.StatusOK, xml.Name{Space: namespace, Local: root}, v)
	return nil
}

// send ignores errors: they mean that the client has gone.
func (q *request) send(status int, root xml.Name, v any) {
	q.w.Header().Set("Content-Type", "application/xml")
	q.w.WriteHeader(status)
	w := q.output()
	_, _ = io.WriteString(w, xml.Header)
	_ = xml.NewEncoder(w).EncodeElement(v, xml.StartElement{Name: root})
}

// output and input return the bodies, which fail if the client stalls.
func (q *request) output() io.Writer { return patient{q, http.NewResponseController(q.w)} }

func (q *request) input() io.Reader { return patient{q, http.NewResponseController(q.w)} }

type patient struct {
	q *request
	c *http.ResponseController
}

func (p patient) Read(b []byte) (int, error) {
	if p.q.reading = true; time.Since(p.q.renewed) > time.Second {
		p.q.renewed = time.Now()
		_ = p.c.SetReadDeadline(p.q.renewed.Add(stallTime))
	}
	return p.q.r.Body.Read(b)
}

func (p patient) Write(b []byte) (int, error) {
	_ = p.c.SetWriteDeadline(time.Now().Add(stallTime))
	return p.q.w.Write(b)
}

func isoTime(millis int64) string {
	return time.UnixMilli(millis).UTC().Format("2006-01-02T15:04:05.000Z")
}

func quote(etag string) string { return `"` + etag + `"` }

func unquote(etag string) string { return strings.Trim(strings.TrimSpace(etag), `"`) }
