package pki_test

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestAWorkersKeyIsItsOwnUntilItIsRevoked(t *testing.T) {
	keys := pki.WorkerKeys{Key: pki.NewStoreKey(), Identity: pkitest.Issuer(t)(pki.Store, "s")}
	valid := func(k pki.StoreKey) bool {
		secret, known := keys.Secret(k.Access)
		return known && secret == k.Secret
	}
	removed, other := keys.Key.ForWorker("w.1"), keys.Key.ForWorker("w.2")
	if !valid(removed) || !valid(other) || removed.Secret == other.Secret {
		t.Fatalf("the keys are %v and %v", removed, other)
	}
	_, list := pki.Revocation(pki.Worker, "w.1")
	keys.Identity.Revoke(list)
	for name, k := range map[string]pki.StoreKey{
		"revoked":         removed,
		"dated later":     {Access: removed.Access + "0", Secret: removed.Secret},
		"renamed":         {Access: strings.Replace(removed.Access, "w.1", "w.2", 1), Secret: removed.Secret},
		"derived again":   removed.ForWorker("w.3"),
		"another store's": pki.NewStoreKey().ForWorker("w.2"),
		"cut short":       {Access: keys.Key.Access + ".", Secret: removed.Secret},
	} {
		if valid(k) {
			t.Errorf("a key that is %s is valid", name)
		}
	}
	if !valid(other) {
		t.Error("another worker's key is revoked too")
	}
	if old := (pki.StoreKey{Access: "OFTHELASTRELEASE", Secret: "s"}); old.ForWorker("w") != old {
		t.Error("a store of the last release would not know the key")
	}
}
