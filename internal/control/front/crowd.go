package front

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request"
)

const (
	// Tenants share usualCalls on a controller with usualMemory or less, and more on a larger one. Of each callsPerHeavy, one may be heavy.
	usualCalls, usualMemory, callsPerHeavy = 32768, 4 << 30, 32
	// Of each memoryPerBulk bytes, one may be in a [bulky] request, and half of one in such an answer. Copies take up to twice as much again.
	memoryPerBulk = 8
	// A call holds buffers while it waits for its reader or for room, or if it has brought heavyInput bytes: before its first answer,
	// or since it was last answered at a time when it had passed on all its input.
	// It is heavy once heavyAfter more looks have found it so than not, and until as many have not.
	heavyInput, heavyAfter, lookEvery = 256 << 10, 4, 250 * time.Millisecond
	// A call that is cut off has lastWords to say why, and loses its connection if it still writes after stuckAfter looks.
	lastWords, stuckAfter = time.Second, 12
)

var (
	errTooManyCalls = connect.NewError(connect.CodeResourceExhausted, errors.New("this tenant has too many calls under way: wait for some to end"))
	errTooHeavy     = connect.NewError(connect.CodeResourceExhausted, errors.New("this tenant has too many uploads and unread streams: wait for some to end"))
)

// A crowd bounds the memory that tenants' calls take of a controller. Goroutines may share it.
type crowd struct {
	calls, heavy fair.Places
	// requests and answers have a place for each byte of the [bulky] messages.
	requests, answers fair.Places
}

// crowdFor returns the crowd of a controller with so much memory.
func crowdFor(memory int) *crowd {
	calls := max(usualCalls, memory/(usualMemory/usualCalls))
	return newCrowd(calls, calls/callsPerHeavy, max(usualMemory, memory)/memoryPerBulk)
}

// NewShares returns what holds the calls of a handler outside the front to the same bounds, with places of their own.
func NewShares() func(w http.ResponseWriter, r *http.Request, tenant string, h http.Handler) {
	return crowdFor(fair.Memory()).serve
}

func newCrowd(calls, heavy, bytes int) *crowd {
	return &crowd{fair.Places{Total: calls}, fair.Places{Total: heavy}, fair.Places{Total: bytes}, fair.Places{Total: bytes / 2}}
}

// serve has h serve a tenant's call. It refuses that, or later cuts it off, if the tenant has its share.
func (c *crowd) serve(w http.ResponseWriter, r *http.Request, tenant string, h http.Handler) {
	free := c.calls.Try(tenant)
	if free == nil {
		rpc.Refuse(w, r, errTooManyCalls)
		return
	}
	defer free()
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	r = r.WithContext(ctx)
	call, over, watched := &weighedCall{ResponseWriter: w, request: r, answers: &c.answers, tenant: tenant}, make(chan struct{}), make(chan struct{})
	call.ReadCloser = bulkBodyOf(r, &c.requests, tenant, &call.waiting)
	go func() {
		defer close(watched)
		if !c.watch(call, tenant, over) {
			cancel(errTooHeavy)
			call.cutOff(request.Conn(ctx), over)
		}
	}()
	defer func() { close(over); <-watched }() // The writer must not be used once the handler has returned.
	if r.ContentLength != 0 {
		r.Body = call
	}
	h.ServeHTTP(call, r)
}

// watch holds a place while the call is heavy. It returns true once that is over, and false if there is no place.
func (c *crowd) watch(call *weighedCall, tenant string, over <-chan struct{}) bool {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	var free func()
	for weight := 0; ; {
		select {
		case <-over:
			if free != nil {
				free()
			}
			return true
		case <-looks.C:
		}
		if call.writing.Load() || call.waiting.Load() || max(call.unanswered.Load(), call.opening.Load()) > heavyInput {
			weight = min(weight+1, heavyAfter)
		} else {
			weight = max(weight-1, 0)
		}
		if weight == heavyAfter && free == nil {
			if free = c.heavy.Try(tenant); free == nil {
				return false
			}
		} else if weight == 0 && free != nil {
			free()
			free = nil
		}
	}
}

// A weighedCall is the writer and the body of a call.
type weighedCall struct {
	http.ResponseWriter
	io.ReadCloser
	request *http.Request
	answers *fair.Places
	tenant  string
	// digesting says that the handler has neither asked for more of the body nor had all of it.
	writing, waiting, digesting, answered atomic.Bool
	// headed says that the status is settled.
	headed  atomic.Bool
	written atomic.Int64
	// opening is what had been read at the first answer. A handler keeps its first message.
	unanswered, opening atomic.Int64
}

func (c *weighedCall) Read(p []byte) (int, error) {
	c.digesting.Store(false)
	n, err := c.ReadCloser.Read(p)
	c.digesting.Store(err == nil)
	c.unanswered.Add(int64(n))
	return n, err
}

func (c *weighedCall) WriteHeader(status int) {
	c.headed.Store(true)
	c.ResponseWriter.WriteHeader(status)
}

// Write takes room for an answer's first message. A stream's further ones are small, or have places of their own.
func (c *weighedCall) Write(p []byte) (int, error) {
	if before := c.written.Add(int64(len(p))) - int64(len(p)); before <= headSize && len(p) > bulky {
		free := c.answers.TryMany(fair.Lone(c.tenant), len(p))
		if free == nil {
			c.putOff()
			return 0, errAnswerLater
		}
		defer free()
	}
	c.headed.Store(true)
	if !c.answered.Swap(true) {
		c.opening.Store(c.unanswered.Load())
	}
	if !c.digesting.Load() {
		c.unanswered.Store(0)
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	return c.ResponseWriter.Write(p)
}

// putOff has the client ask again. If it is too late to say why, it breaks the stream.
func (c *weighedCall) putOff() {
	if c.headed.Load() {
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // It fails only on a connection that is closed.
		return
	}
	c.Header().Del("Content-Length")
	rpc.Refuse(c.ResponseWriter, c.request, errAnswerLater)
}

// FlushError is for [http.ResponseController].
func (c *weighedCall) FlushError() error {
	c.headed.Store(true)
	c.writing.Store(true)
	defer c.writing.Store(false)
	return http.NewResponseController(c.ResponseWriter).Flush()
}

// Flush implements [http.Flusher], which Connect's streams need.
func (c *weighedCall) Flush() { _ = c.FlushError() } // The next write fails too.

// Unwrap is for [http.ResponseController].
func (c *weighedCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// cutOff ends the call's reads and writes. A stream of HTTP/2 cannot end on a connection that takes no byte, so that is closed.
func (c *weighedCall) cutOff(conn net.Conn, over <-chan struct{}) {
	stream := http.NewResponseController(c.ResponseWriter)
	_ = stream.SetReadDeadline(time.Now()) // Both fail only on a connection that is closed.
	_ = stream.SetWriteDeadline(time.Now().Add(lastWords))
	for looks := 0; ; looks++ {
		select {
		case <-over:
			return
		case <-time.After(lookEvery):
			if looks >= stuckAfter && c.writing.Load() {
				conn.Close()
			}
		}
	}
}
