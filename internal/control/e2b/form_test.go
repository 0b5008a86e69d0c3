package e2b

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestEachFileOfAFormGetsItsOwnNameOrIsRefused(t *testing.T) {
	const node, httpx, refused = "----formdata-undici-012345678901", "0123456789abcdef0123456789abcdef", ""
	for _, try := range []struct{ boundary, options, want string }{
		{node, `filename="d/ends\"`, `d/ends\`},
		{node, `filename="a\(1\).txt"`, `a\(1\).txt`},
		{node, `filename="two\\slashes"`, `two\\slashes`},
		{node, `filename="a; b=c 100%10%20ü"`, `a; b=c 100%10%20ü`},
		{node, `filename="report %22final%22"`, refused},
		{node, `filename="two%0Alines"`, refused},
		{node, `filename="open`, refused},
		{httpx, `filename="d/ends\\"`, `d/ends\`},
		{httpx, `filename="a\(1\).txt"`, `a\(1\).txt`},
		{httpx, `filename="by \"Go\""`, `by "Go"`},
		{httpx, `filename*=utf-8''%C3%BC`, `ü`},
		{httpx, `filename="a%09tab"`, refused},
	} {
		part := func(options string) string {
			return "--" + try.boundary + "\r\nContent-Disposition: form-data; name=\"file\"; " + options + "\r\n\r\nx\r\n"
		}
		body := part(`filename="plain"`) + part(try.options) + "--" + try.boundary + "--\r\n"
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/files", strings.NewReader(body))
		r.Header.Set("Content-Type", "multipart/form-data; boundary="+try.boundary)
		var names []string
		err := eachUpload(r, func(name string, _ io.Reader) error { names = append(names, name); return nil })
		if try.want == refused && (err == nil || len(names) > 1) || try.want != refused && (err != nil || !slices.Equal(names, []string{"plain", try.want})) {
			t.Errorf("%s gives %q, %v", try.options, names, err)
		}
	}
}
