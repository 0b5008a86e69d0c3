package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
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

func TestAControllersKeyEndsWithIt(t *testing.T) {
	issue := pkitest.Issuer(t)
	keys := pki.WorkerKeys{Key: pki.NewStoreKey(), Identity: issue(pki.Store, "s")}
	controller, namesake := keys.Key.ForController("n"), keys.Key.ForWorker("n")
	if secret, _ := keys.Secret(controller.Access); secret != controller.Secret || strings.Contains(secret, keys.Key.Secret) {
		t.Fatalf("its secret is %q, and the store takes %q", controller.Secret, secret)
	}
	if !mayDoAll(keys, controller) || mayDoAll(keys, namesake) {
		t.Error("only a controller's key may do more than a worker's")
	}
	joiner := issue(pki.Worker, "w")
	if want := joiner.JoinKey(keys.Key.Secret); joiner.JoinKey(controller.Secret) != want || joiner.JoinKey(namesake.Secret) == want {
		t.Error("a controller's key, and no worker's, must open tokens")
	}
	_, list := pki.Revocation(pki.Controller, "n")
	keys.Identity.Revoke(list)
	_, revoked := keys.Secret(controller.Access)
	if _, other := keys.Secret(namesake.Access); revoked || !other {
		t.Errorf("after the controller's revocation, its key is valid: %v; and the worker's: %v", revoked, other)
	}
	if old := (pki.StoreKey{Access: keys.Key.Access, Secret: "OFTHELASTRELEASE"}); old.ForController("n") != old {
		t.Error("the controllers of the last release would not open the same tokens")
	}
}

func TestTheStoresKeyCanBeChangedWhileTheOldOneIsInUse(t *testing.T) {
	keys := pki.WorkerKeys{Key: pki.NewStoreKey(), Previous: pki.NewStoreKey(), Identity: pkitest.Issuer(t)(pki.Store, "s")}
	after := pki.WorkerKeys{Key: keys.Key, Identity: keys.Identity}
	for k, trusted := range map[pki.StoreKey]bool{keys.Previous: true, keys.Previous.ForController("c"): true, keys.Previous.ForWorker("w"): false} {
		if secret, _ := keys.Secret(k.Access); secret != k.Secret || mayDoAll(keys, k) != trusted {
			t.Errorf("%s is not taken as before", k.Access)
		}
		if _, valid := after.Secret(k.Access); valid {
			t.Errorf("%s is valid after the change", k.Access)
		}
	}
	if _, valid := after.Secret(""); valid {
		t.Error("the empty key is valid")
	}
}

func mayDoAll(keys pki.WorkerKeys, k pki.StoreKey) bool {
	worker, err := keys.Worker(k.Access, nil)
	return worker == "" && err == nil
}

func TestAnExposedKeyIsWorthOnlyTheCertificateBesideIt(t *testing.T) {
	issue := pkitest.Issuer(t)
	keys := pki.WorkerKeys{Key: pki.NewStoreKey(), Previous: pki.NewStoreKey(), Identity: issue(pki.Store, "s")}
	list := pki.RevocationList{}
	list.Expose(keys.Previous.ForController("c").Access)
	keys.Identity.Revoke(list)
	if !mayDoAll(keys, keys.Key) {
		t.Error("the next key needs a certificate")
	}
	for _, k := range []pki.StoreKey{keys.Previous, keys.Previous.ForController("other")} {
		for _, role := range append([]pki.Role{""}, pki.Roles...) {
			state := &tls.ConnectionState{}
			if role != "" {
				state.VerifiedChains = [][]*x509.Certificate{{issue(role, "holder").PublicTLS().Certificates[0].Leaf}}
			}
			admitted := slices.Contains([]pki.Role{pki.Admin, pki.Controller, pki.Store, pki.Worker}, role)
			if worker, err := keys.Worker(k.Access, state); errors.Is(err, pki.ErrExposed) == admitted || (worker == "holder") != (role == pki.Worker) {
				t.Errorf("%s with the certificate of a %q has the rights of %q: %v", k.Access, role, worker, err)
			}
		}
	}
}
