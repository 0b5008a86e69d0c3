package gateway

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// How long an upload that the reply has overtaken may stand still.
const (
	// endHold is how long the end of the reply is kept back for it. The client may be waiting for that.
	endHold = time.Second
	// streamHold is for a client of HTTP/2 that is in no two-way stream. Some stop sending at the end of the reply.
	streamHold = 30 * time.Second
	maxStall   = 10 * time.Minute
)

// An upload is a request on its way to the actor.
type upload struct {
	body io.Reader
	// moved gets a signal for each piece of the body.
	moved chan struct{}
	// read says that the client has sent all, and broken that it never will.
	read, broken atomic.Bool
	done         chan struct{}
	err          error // Set before done is closed.
	ending       sync.Once
}

// newUpload takes the client's own body. The one that the proxy gave r ends with the reply.
func newUpload(r *http.Request, body io.Reader) *upload {
	u := &upload{body: body, moved: make(chan struct{}, 1), done: make(chan struct{})}
	u.read.Store(r.Body == nil)
	return u
}

// end says that all has been written, or why it never will be. Only its first call counts.
func (u *upload) end(err error) {
	u.ending.Do(func() {
		u.err = err
		close(u.done)
	})
}

// startUpload sends r in HTTP/1.
func startUpload(l *line, r *http.Request, body io.Reader) *upload {
	u, out := newUpload(r, body), *r
	if r.Body != nil {
		out.Body = io.NopCloser(u)
	}
	go func() {
		err := l.send(&out)
		if u.broken.Load() { // If the actor has only stopped reading, its reply may still come.
			tunnel.Abort(l.Pipe)
		}
		u.end(err)
	}()
	return u
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.body.Read(p)
	if err == io.EOF {
		u.read.Store(true)
	} else if err != nil {
		u.broken.Store(true)
	}
	select {
	case u.moved <- struct{}{}:
	default:
	}
	return n, err
}

func (u *upload) delivered() bool { return chans.IsClosed(u.done) && u.err == nil }

// await reports whether the upload ends before it has stood still for so long.
func (u *upload) await(patience time.Duration) bool {
	for {
		select {
		case <-u.done:
			return true
		case <-u.moved:
		case <-time.After(patience):
			return false
		}
	}
}

// unread reports whether some of the request's body has yet to be read. A connection of HTTP/1 must not go back
// to the server in that state: after a failed read, the server takes the rest for the next request.
func (x *exchange) unread() bool {
	return x.r.ContentLength != 0 && (x.upload == nil || !x.upload.read.Load())
}

// editEarlyReply makes a reply that has overtaken its request tell the client truly whether to send on.
func (x *exchange) editEarlyReply(res *http.Response) {
	switch {
	case res.StatusCode >= http.StatusMultipleChoices:
		if res.Close || x.stream != nil { // In HTTP/2 a refusal ends the upload.
			x.announceClose()
		}
	case x.r.ProtoMajor != 1:
		res.Header.Del("Content-Length") // Curl's upload stalls once it has so many bytes.
		if frames := socketOf(clientOf(x.r).conn).frames.Load(); frames != nil {
			x.endStream = frames.follow(x.r.Context(), x.w)
		}
	case x.expects():
		// The server adds "Connection: close" if it finds its own kind of body unread, and curl then stops sending.
		x.r.Body = struct{ io.ReadCloser }{x.r.Body}
	}
}

// announceClose keeps a client from sending its next request on a connection that it is about to lose.
func (x *exchange) announceClose() {
	if x.r.ProtoMajor == 1 {
		x.w.Header().Set("Connection", "close")
	}
}

// finish follows a whole reply. It passes on the rest of the request, since a server may answer first and read on.
// A client whose bytes are dropped has had a refusal, or loses its connection.
func (x *exchange) finish() {
	if x.upload == nil {
		return
	}
	if x.reply == nil || x.line != nil && !x.heed() || x.stream != nil && endsCall(x.reply) {
		x.drop()
		x.dismiss(false, false)
		return
	}
	if x.line != nil {
		x.line.listen()
	}
	ended := !x.upload.delivered() && x.awaitUpload()
	delivered, wanted := x.upload.delivered(), x.wanted()
	x.release(delivered)
	if !delivered {
		x.dismiss(wanted, ended)
	} else if ended {
		panic(http.ErrAbortHandler)
	}
}

// release ends the use of the stream or the line. An actor that lacks some of the request sees a reset.
func (x *exchange) release(delivered bool) {
	if x.stream != nil {
		if delivered && x.r.ContentLength != 0 {
			x.stream.conn.unread.Store(true)
		}
		x.stream.close()
		return
	}
	if !delivered {
		tunnel.Abort(x.line.Pipe)
		return
	}
	if x.r.ContentLength != 0 {
		x.gateway.outlast(x.line)
	}
	if x.inStep() {
		x.place.idle.keep(x.line)
	} else {
		x.line.Close()
	}
}

// inStep reports whether the line may carry another request.
// Simple servers send a body where none may be, and take a body that they have refused for their next request.
func (x *exchange) inStep() bool {
	switch res := x.reply; {
	case res.Close, x.r.Method == http.MethodHead, x.certain.Err() != nil:
		return false
	case bodiless(res.StatusCode) && (res.TransferEncoding != nil || cmp.Or(res.Header.Get("Content-Length"), "0") != "0"):
		return false
	default:
		return x.r.ContentLength == 0 || res.StatusCode < http.StatusMultipleChoices
	}
}

func bodiless(status int) bool {
	return status == http.StatusNoContent || status == http.StatusNotModified
}

// awaitUpload reports whether it has ended the reply behind the server's back.
func (x *exchange) awaitUpload() (ended bool) {
	_ = http.NewResponseController(x.w).Flush() // If the client has left, the upload fails.
	switch twoWay := x.stream != nil && x.r.ContentLength < 0; {
	case x.upload.await(endHold):
	case x.r.ProtoMajor == 1:
		ended = x.endReply()
		x.upload.await(maxStall)
	case x.reply.StatusCode >= http.StatusMultipleChoices:
	case !twoWay && x.upload.await(streamHold):
	case x.wanted():
		if ended = x.endStream != nil && x.endStream(x.replied, x.reply.Trailer); ended {
			x.upload.await(maxStall)
		} else if twoWay {
			x.upload.await(streamHold)
		}
	}
	return ended
}

// wanted reports whether the client could take the reply to mean that the actor reads its upload.
// An HTTP/2 client is told to stop sending if the actor has closed its connection or its stream.
func (x *exchange) wanted() bool {
	switch {
	case x.reply.StatusCode >= http.StatusMultipleChoices:
		return false
	case x.stream != nil:
		return !chans.IsClosed(x.upload.done) || x.stream.conn.Err() != nil
	default:
		return x.r.ProtoMajor == 1 || x.upload.read.Load() || !x.line.hasSpoken()
	}
}

// endReply marks the end of an HTTP/1 reply of unknown length, which the server does only once it has given up the request.
// It reports whether the reply was such. The server must then write no more on that connection.
func (x *exchange) endReply() bool {
	status, trailer := http.StatusBadGateway, http.Header(nil)
	if x.reply != nil {
		status, trailer = x.reply.StatusCode, x.reply.Trailer
	}
	if x.w.Header()["Content-Length"] != nil || x.r.Method == http.MethodHead || bodiless(status) {
		return false
	}
	client := clientOf(x.r).conn.(tunnel.Conn)
	if !x.r.ProtoAtLeast(1, 1) {
		_ = client.CloseWrite() // If the client has left, the upload fails.
		return true
	}
	var fields strings.Builder
	_ = trailer.Write(&fields)                                    // A builder takes all.
	_, _ = io.WriteString(client, "0\r\n"+fields.String()+"\r\n") // If the client has left, the upload fails.
	return true
}

// dismiss deals with a client whose upload has not reached the actor. Unless the reply says as much, it loses its connection or stream.
func (x *exchange) dismiss(wanted, ended bool) {
	if !wanted && !ended && (x.upload.read.Load() || x.r.ProtoMajor != 1) {
		return
	}
	if x.r.ProtoMajor == 1 {
		control := http.NewResponseController(x.w)
		_ = control.Flush() // It is being dismissed anyway.
		ended = ended || x.endReply()
		if !wanted { // A client that sends all before it reads gets a moment to come to the refusal.
			_ = control.SetReadDeadline(time.Now().Add(endHold))
			if _, err := io.Copy(io.Discard, x.upload); err == nil && !ended && control.SetReadDeadline(time.Time{}) == nil {
				return // The body has ended, so the next byte begins a request.
			}
		}
		clientOf(x.r).conn.Close() // The server would first read on.
	}
	panic(http.ErrAbortHandler)
}
