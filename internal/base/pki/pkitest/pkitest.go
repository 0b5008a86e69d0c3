// Package pkitest issues identities for tests.
package pkitest

import (
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

// Issuer creates an authority and returns a function that issues its
// identities, each also valid for 127.0.0.1.
func Issuer(t testing.TB) func(role pki.Role, node string) *pki.Identity {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return func(role pki.Role, node string) *pki.Identity {
		t.Helper()
		id, err := authority.Issue(role, node, "127.0.0.1")
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
}
