package pki_test

import (
	"errors"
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
		first := issue(pki.Controller, "c")
		first.RememberRevocations(dir)
		first.Revoke(list)
		files, err := filepath.Glob(filepath.Join(dir, "*"))
		if len(files) != 1 {
			t.Fatal(files, err)
		}
		file := files[0]
		if content == "unwritable" {
			err = errors.Join(os.Remove(file), os.Mkdir(file, 0o700))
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

// Two clusters' gateways on one machine have the same directory, unless they are told otherwise.
func TestAnotherClustersRevocationsAreNotTakenUp(t *testing.T) {
	dir := t.TempDir()
	_, list := pki.Revocation(pki.Worker, "worker-1")
	for range 2 {
		id := pkitest.Issuer(t)(pki.Gateway, "gateway-1")
		if id.RememberRevocations(dir); len(id.Revoked()) > 0 {
			t.Errorf("a new cluster refuses %v", id.Revoked())
		}
		id.Revoke(list)
	}
}
