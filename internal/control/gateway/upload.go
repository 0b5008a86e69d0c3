package gateway

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// How long an upload that the reply has overtaken may stand still.
const (
	// endHold is how long the end of the reply is kept back for it. The client may be waiting for that.
	endHold = time.Second
	// streamHold is for HTTP/2, in which the end of the reply would end the upload too.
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
}

// startUpload sends r with the client's own body. The one that the proxy gave it ends with the reply.
func startUpload(l *line, r *http.Request, body io.Reader) *upload {
	u := &upload{body: body, moved: make(chan struct{}, 1), done: make(chan struct{})}
	out := *r
	if r.Body == nil {
		u.read.Store(true)
	} else {
		out.Body = io.NopCloser(u)
	}
	go func() {
		defer close(u.done)
		// If the actor has only stopped reading, its reply may still come.
		if u.err = l.send(&out); u.broken.Load() {
			tunnel.Abort(l.Pipe)
		}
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

func (u *upload) delivered() bool {
	select {
	case <-u.done:
		return u.err == nil
	default:
		return false
	}
}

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

// editEarlyReply makes a reply that has overtaken its request tell the client truly whether to send on.
func (x *exchange) editEarlyReply(res *http.Response) {
	switch {
	case res.StatusCode >= http.StatusMultipleChoices:
		if res.Close {
			x.announceClose()
		}
	case x.r.ProtoMajor != 1:
		res.Header.Del("Content-Length") // Curl's upload stalls once it has so many bytes.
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
	if x.line == nil {
		return
	}
	if x.reply == nil || !x.heed() {
		x.drop()
		x.dismiss(false, false)
		return
	}
	x.line.listen()
	ended := !x.upload.delivered() && x.awaitUpload()
	delivered, wanted := x.upload.delivered(), x.wanted()
	if delivered && x.r.ContentLength != 0 {
		x.gateway.flush(x.line.Pipe)
	}
	if !delivered {
		tunnel.Abort(x.line.Pipe)
	}
	if delivered && x.inStep() {
		x.place.idle.keep(x.line)
	} else {
		x.line.Close()
	}
	if !delivered {
		x.dismiss(wanted, ended)
	} else if ended {
		panic(http.ErrAbortHandler)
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

// flush keeps a gateway that is stopping until the worker has what was written to pipe.
func (g *gateway) flush(pipe *tunnel.Pipe) {
	g.busy.Add(1)
	go func() {
		defer g.busy.Add(-1)
		pipe.Flush()
	}()
}

// awaitUpload reports whether it has ended the reply behind the server's back.
func (x *exchange) awaitUpload() (ended bool) {
	_ = http.NewResponseController(x.w).Flush() // If the client has left, the upload fails.
	switch {
	case x.upload.await(endHold):
	case x.r.ProtoMajor == 1:
		ended = x.endReply()
		x.upload.await(maxStall)
	case x.wanted():
		x.upload.await(streamHold)
	}
	return ended
}

// wanted reports whether the client could take the reply to mean that the actor reads its upload.
// An HTTP/2 client is told to stop sending if the actor has closed its connection.
func (x *exchange) wanted() bool {
	return x.reply.StatusCode < http.StatusMultipleChoices && (x.r.ProtoMajor == 1 || x.upload.read.Load() || !x.line.hasSpoken())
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
		if !ended {
			x.endReply()
		}
		if !wanted { // A client that sends all before it reads gets a moment to come to the refusal.
			_ = control.SetReadDeadline(time.Now().Add(endHold))
			_, _ = io.Copy(io.Discard, x.r.Body)
		}
		clientOf(x.r).conn.Close() // The server would first read on.
	}
	panic(http.ErrAbortHandler)
}
