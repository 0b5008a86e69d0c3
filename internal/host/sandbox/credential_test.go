package sandbox

import "testing"

func TestOnlyALineThatIsNoCommentHoldsACredential(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]bool{
		"deb https://me:word@example.test/ stable":       true,
		"a http://example.test/ b ftp://me@example.test": true,
		"\t//example.test/:_authToken=x":                 true,
		"X-API-Key: x":                                   true,
		"PASSWORD=x":                                     true,
		"  # password = x":                               false,
		"; https://me@example.test":                      false,
		"registry=https://example.test/@scope/":          false,
		"https://example.test me@example.test":           false,
		"":                                               false,
	} {
		if isCredential(line) != want {
			t.Errorf("%q is not judged as %v", line, want)
		}
	}
}
