package image

import "testing"

func TestAShortIDIsNoReference(t *testing.T) {
	for reference, valid := range map[string]bool{"sha256:c7cc6ac4938c": false, "a b": false, "tool:sha256": true, "http://registry.test/sha256:1": true} {
		if _, err := parseReference(reference); (err == nil) != valid {
			t.Errorf("%s: %v", reference, err)
		}
	}
}
