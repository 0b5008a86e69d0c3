package spec

import (
	"slices"
	"strings"
	"testing"
)

func TestOutboundRulesAreRangesOrHosts(t *testing.T) {
	o, err := ParseOutbound([]string{"API.Example.com.", "203.0.113.7/24", "*.example.org"})
	if err != nil || !slices.Equal(o.Rules(), []string{"203.0.113.0/24", "api.example.com", "*.example.org"}) {
		t.Errorf("got %v, %v", o, err)
	}
	for _, bad := range []string{
		"", ".", "*", "*.", "none", "a..com", "a.com..", "*a.com", "a.*.com", "a.com:443", "https://a.com", "a.com/24", "203.0.113", "203.0.113.256",
		"::1", "bücher.example", "a.com\n", strings.Repeat("a", 64) + ".com", strings.Repeat("a.", 126) + "com",
	} {
		if _, err := ParseOutbound([]string{bad}); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
