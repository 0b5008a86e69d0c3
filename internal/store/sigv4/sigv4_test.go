package sigv4

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// The key, the time and all signatures are those of the examples in S3's API reference.
var (
	exampleKey  = Key{Access: "AKIAIOSFODNN7EXAMPLE", Secret: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}
	exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
)

func example(trailed bool) (*http.Request, string) {
	r := httptest.NewRequest(http.MethodPut, "https://s3.amazonaws.com/examplebucket/chunkObject.txt", nil)
	r.Header = http.Header{
		"Content-Encoding": {"aws-chunked"}, "Content-Length": {"66824"}, "X-Amz-Date": {"20130524T000000Z"},
		"X-Amz-Decoded-Content-Length": {"66560"}, "X-Amz-Storage-Class": {"REDUCED_REDUNDANCY"},
		"X-Amz-Content-Sha256": {"STREAMING-AWS4-HMAC-SHA256-PAYLOAD"},
	}
	const common = "host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class"
	signed, trailer := "content-encoding;content-length;"+common, ""
	sigs := []string{
		"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497", "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
	}
	if trailed {
		r.Header.Set("X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER")
		r.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32c")
		signed = "content-encoding;" + common + ";x-amz-trailer"
		trailer = "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n"
		sigs = []string{
			"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7", "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
		}
	}
	r.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s/20130524/us-east-1/s3/aws4_request,SignedHeaders=%s,Signature=%s", algorithm, exampleKey.Access, signed, sigs[0]))
	return r, fmt.Sprintf("10000;chunk-signature=%s\r\n%s\r\n400;chunk-signature=%s\r\n%s\r\n0;chunk-signature=%s\r\n%s\r\n",
		sigs[1], strings.Repeat("a", 65536), sigs[2], strings.Repeat("a", 1024), sigs[3], trailer)
}

func decode(r *http.Request, body io.Reader) ([]byte, http.Header, error) {
	sig, err := exampleKey.Verify(r, r.URL.Query(), exampleTime)
	if err != nil {
		return nil, nil, err
	}
	chunks := sig.Chunks(body)
	data, err := io.ReadAll(chunks)
	return data, chunks.Trailer, err
}

func TestSignedChunks(t *testing.T) {
	for _, trailed := range []bool{false, true} {
		r, body := example(trailed)
		data, trailer, err := decode(r, iotest.OneByteReader(strings.NewReader(body)))
		if err != nil || string(data) != strings.Repeat("a", 66560) || trailed != (trailer.Get("X-Amz-Checksum-Crc32c") == "sOO8/Q==") {
			t.Errorf("got %d bytes, %v, %v", len(data), trailer, err)
		}
		for _, bad := range []string{
			strings.Replace(body, "aaa", "aba", 1),
			body[:strings.LastIndex(body, "0;chunk")],
			body[:70],
			strings.TrimSuffix(body, "\r\n") + "x-amz-checksum-crc32:AAAAAA==\r\n\r\n",
		} {
			if _, _, err := decode(r, strings.NewReader(bad)); err == nil {
				t.Errorf("accepted a changed body that ends %q", bad[len(bad)-60:])
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	for _, test := range []struct {
		change func(*http.Request)
		key    Key
		skew   time.Duration
		want   error
	}{
		{change: func(r *http.Request) { r.Header.Del("Authorization") }, want: ErrAnonymous},
		{change: func(r *http.Request) { r.Header.Set("Authorization", "AWS key:signature") }, want: ErrMalformed},
		{change: func(r *http.Request) { r.Header.Set("X-Amz-Meta-Added", "later") }, want: ErrUnsigned},
		{change: func(r *http.Request) { r.Method = http.MethodDelete }, want: ErrSignature},
		{change: func(r *http.Request) { r.URL.RawQuery = "uploads" }, want: ErrSignature},
		{change: func(r *http.Request) { r.Host = "other" }, want: ErrSignature},
		{key: Key{Access: "other", Secret: exampleKey.Secret}, want: ErrKey},
		{key: Key{Access: exampleKey.Access, Secret: "other"}, want: ErrSignature},
		{skew: 16 * time.Minute, want: ErrSkew},
		{skew: -16 * time.Minute, want: ErrSkew},
	} {
		r, _ := example(false)
		if test.change != nil {
			test.change(r)
		}
		if _, err := cmp.Or(test.key, exampleKey).Verify(r, r.URL.Query(), exampleTime.Add(test.skew)); !errors.Is(err, test.want) {
			t.Errorf("got %v, want %v", err, test.want)
		}
	}
}

func TestPresignedURLExpires(t *testing.T) {
	r := httptest.NewRequest(http.MethodGet, "https://examplebucket.s3.amazonaws.com/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256"+
		"&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400"+
		"&X-Amz-SignedHeaders=host&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404", nil)
	for age, want := range map[time.Duration]error{23 * time.Hour: nil, 25 * time.Hour: ErrExpired} {
		if _, err := exampleKey.Verify(r, r.URL.Query(), exampleTime.Add(age)); !errors.Is(err, want) {
			t.Errorf("after %v: got %v, want %v", age, err, want)
		}
	}
}

// Whatever is done to a signed request, it is refused or yields the bytes that were signed.
func FuzzSignedRequest(f *testing.F) {
	r, body := example(true)
	f.Add(r.Header.Get("Authorization"), r.Header.Get("X-Amz-Date"), "", body[:90], body[len(body)-300:])
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=1&X-Amz-Date=20130524T000000Z&X-Amz-Credential=a/b/c/d/e", "", "")
	f.Fuzz(func(t *testing.T, auth, date, query, head, tail string) {
		r, body := example(true)
		r.Header["Authorization"], r.Header["X-Amz-Date"], r.URL.RawQuery = []string{auth}, []string{date}, query
		data, _, err := decode(r, strings.NewReader(head+body[90:len(body)-300]+tail))
		if err == nil && !bytes.Equal(data, bytes.Repeat([]byte("a"), 66560)) {
			t.Errorf("accepted %d other bytes", len(data))
		}
	})
}
