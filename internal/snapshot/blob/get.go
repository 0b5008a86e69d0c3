package blob

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// emptySHA256 is the checksum of a request without a body.
const emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// AnyAge is the Cache-Control of a request that any version of its object will satisfy. Stet's own store then
// answers from one replica, which is quicker, and works while the others elect a leader.
const AnyAge = "max-stale"

type immutableKey struct{}

// Immutable marks calls for objects that are never replaced. Such a read may still find one that has been deleted,
// and such a put may land again after it has returned.
func Immutable(ctx context.Context) context.Context {
	return context.WithValue(ctx, immutableKey{}, true)
}

// request asks the server about an object, and does not keep body. The caller closes the answer's.
//
// It passes by the SDK's client, whose middleware takes more processor time than the transfer of a frame. A restore makes thousands of these.
func (e *endpoint) request(ctx context.Context, method, key, query string, header http.Header, body []byte) (*http.Response, error) {
	url := strings.TrimSuffix(e.url, "/") + httpbinding.EscapePath("/"+*e.router.bucket.name+"/"+key, false)
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.URL.RawQuery = query
	maps.Copy(req.Header, header)
	if err := e.sign(req); err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // So net/http repeats it if an idle connection turns out to be dead.
	if ctx.Value(immutableKey{}) != nil {
		req.Header.Set("Cache-Control", AnyAge)
	}
	client := &e.router.client
	if e.router.bucket.groups() > 0 || body != nil {
		client = &e.router.own
	}
	resp, err := e.router.do(client, req)
	if err != nil || resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent {
		return resp, err
	}
	defer resp.Body.Close()
	return nil, e.refusal(resp)
}

// sign signs a request, but not its body.
func (e *endpoint) sign(req *http.Request) error {
	payload := emptySHA256
	if req.ContentLength > 0 {
		payload = "UNSIGNED-PAYLOAD"
	}
	req.Header.Set("X-Amz-Content-Sha256", payload)
	options := e.client.Options()
	keys, err := options.Credentials.Retrieve(req.Context())
	if err != nil {
		return err
	}
	now := time.Now().Add(time.Duration(e.clockAhead.Load()))
	return options.HTTPSignerV4.SignHTTP(req.Context(), keys, req, payload, "s3", options.Region, now, func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

// refusal returns the error in an answer. If that blames this host's clock, later requests go by the server's.
func (e *endpoint) refusal(resp *http.Response) error {
	const longest = 64 << 10
	var refusal smithy.GenericAPIError
	body, err := io.ReadAll(io.LimitReader(resp.Body, longest))
	if err != nil {
		return fmt.Errorf("read the store's answer: %w", err)
	}
	if xml.Unmarshal(body, &refusal) != nil || refusal.Code == "" {
		refusal.Code, refusal.Message = strings.ReplaceAll(http.StatusText(resp.StatusCode), " ", ""), resp.Status
	}
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil && refusal.Code == "RequestTimeTooSkewed" {
		e.clockAhead.Store(int64(time.Until(date)))
	}
	return &refusal
}
