package pki_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestRevocationsAreKeptAgainAfterTroubleWithTheirFile(t *testing.T) {
	issue := pkitest.Issuer(t)
	_, list := pki.Revocation(pki.Admin, "gone")
	for _, content := range []string{"", "null", "[]", `{"admin/gone":`, `{"admin/gone":"x"}`, "\x00\x00", "unwritable"} {
		dir := t.TempDir()
		file := filepath.Join(dir, "revoked.json")
		var err error
		if content == "unwritable" {
			err = os.Mkdir(file, 0o700)
		} else {
			err = os.WriteFile(file, []byte(content), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		id := issue(pki.Controller, "c")
		id.RememberRevocations(dir)
		id.Revoke(list)
		if content == "unwritable" {
			if err := os.Remove(file); err != nil {
				t.Fatal(err)
			}
			id.Revoke(list)
		}
		next := issue(pki.Controller, "c")
		if next.RememberRevocations(dir); !maps.Equal(next.Revoked(), list) {
			t.Errorf("after a file of %q, the next process knows %v", content, next.Revoked())
		}
	}
}
