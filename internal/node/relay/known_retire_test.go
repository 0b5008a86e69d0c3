//go:build known

package relay

import (
	"io"
	"net/http"
	"testing"
	"time"
)

// The upload has paused while another stream was answered. Its next record has the size and the time of a further request.
func TestKnownARetiringNodeTakesTheRestOfAnUploadForARequest(t *testing.T) {
	c := callHTTP2(t, "https", 1<<20, readAndReply)
	body, done := c.upload(t)
	_, err := body.Write(make([]byte, 2000))
	check(t, err)
	other, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url, nil)
	res, err := c.RoundTrip(other)
	check(t, err)
	defer res.Body.Close()
	_, err = io.Copy(io.Discard, res.Body)
	check(t, err)
	c.egress.retiring.Store(new(100 * time.Millisecond))
	_, _ = body.Write(make([]byte, 2000))
	body.Close()
	check(t, <-done)
}
