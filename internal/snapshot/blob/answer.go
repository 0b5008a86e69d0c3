package blob

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A balancer or a proxy in front of a service may answer for it, with a redirect or with a page whose status is 200.
// This file tells those from the service's own answers. The outcome of such a call is unknown.

// errForeign marks an answer that no S3 service gives.
var errForeign = errors.New("the answer is not an S3 service's: check s3-endpoints, and any proxy on the way")

// followNoRedirect is for [http.Client], which would repeat a write as a GET.
func followNoRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// checkAnswer refuses a redirect, a page in place of an object, and a write's success that has a body.
func checkAnswer(method string, resp *http.Response) error {
	const success, redirection = 2, 3
	switch class := resp.StatusCode / 100; {
	case class == redirection && resp.Header.Get("Location") != "": // Amazon names another region in the body alone.
		return fmt.Errorf("%s to %.200q: %w", resp.Status, resp.Header.Get("Location"), errForeign)
	case class != success:
		return nil
	case method == http.MethodGet:
		// SeaweedFS gives an object the type of its key's extension, and a store node gives a shard's range that of its first bytes.
		own := resp.Header.Get("X-Amz-Request-Id") != "" || resp.StatusCode == http.StatusPartialContent
		if !own && strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html") {
			return fmt.Errorf("a web page: %w", errForeign)
		}
	case resp.ContentLength != 0:
		if _, err := io.ReadFull(resp.Body, make([]byte, 1)); !errors.Is(err, io.EOF) {
			return fmt.Errorf("%s with a body: %w", resp.Status, errForeign)
		}
	}
	return nil
}

// checkTag refuses the answer to a put or a get that has no tag.
func checkTag(etag string) error {
	if etag == "" {
		return fmt.Errorf("no ETag: %w", errForeign)
	}
	return nil
}

// checkPage refuses a page of a listing that does not say how it goes on. The SDK reads any document as an empty last page.
func checkPage(out *s3.ListObjectsV2Output) error {
	if out.IsTruncated == nil || *out.IsTruncated && aws.ToString(out.NextContinuationToken) == "" {
		return fmt.Errorf("not a listing: %w", errForeign)
	}
	return nil
}
