package e2b

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestABodyOfManyEmptyEntriesIsRefusedUndecoded(t *testing.T) {
	body := `{"steps":[` + strings.Repeat("{},", 300_000) + "{}]}"
	var options struct{ Steps []struct{} }
	err := decode(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)), &options)
	if err == nil || !strings.Contains(err.Error(), "too many entries") || options.Steps != nil {
		t.Errorf("%d steps are decoded, and the error is %v", len(options.Steps), err)
	}
}
