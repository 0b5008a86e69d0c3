package gateway

import (
	"context"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestADomainNeedsACertificateThatNamesIt(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	err := Run(ended, Config{Name: "g", Identity: pkitest.Issuer(t)(pki.Gateway, "g"), Dir: t.TempDir(), URL: "https://127.0.0.1", OwnCert: true, Domain: "stet"})
	if err == nil || !strings.Contains(err.Error(), "*.stet: set tls-cert") {
		t.Errorf("got %v", err)
	}
}
